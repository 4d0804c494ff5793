# A file in Latin-1 got no cause

**Found by.** A model tester of 0.7.0.

**How it showed.** The whole message was `Input length = 1`.

**Cause.** The decoder's exception was passed on.

**Fix.** `TextFiles.read` names the file and the encoding. A certificate that is not PEM text is named too.

**Test.** `faults/clients/file-in-latin-1-gets-no-cause`.

**Cost.** None.
