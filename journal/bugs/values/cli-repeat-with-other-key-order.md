# The command line advised a new number for a repeat

**Found by.** A model, as tester of open leads.

**How it showed.** A repeat with its keys in another order was "other content", as was the same text sent by the command and then over HTTP.

**Cause.** The gateway sorted keys, and the command did not.

**Fix.** Both use `CanonicalJson`.

**Test.** `PayloadJsonTest.theOrderOfKeysDoesNotChangeAMessage`. `readsFilesAsEditorsSaveThem` now expects the keys in order.

**Cost.** The same step as for [numbers](negative-zero-changed.md).
