# A server did not start if a spill file vanished meanwhile

**Found by** a model tester of 0.6.0, twice.

**How it showed.** The start was refused, and the next one worked.

**Cause.** By reading: a starting server deletes its spill folder, and took a file that had already gone for an error.

**Fix.** It no longer does.

**Test.** `PrivateFilesTest`.

**Cost.** None.
