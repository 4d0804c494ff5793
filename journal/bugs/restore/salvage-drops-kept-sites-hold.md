# A salvage dropped a hold that only the dropped site had released

**Found by** a model tester of 0.7.0.

**How it showed.** The hold was gone after the salvage, and its tie acted.

**Cause.** Releases were taken from every server.

**Fix.** Holds come from both sides, and releases only from servers that have no dropped copy.

**Test.** The script.

**Cost.** A hold that was released at the dropped site must be released again.
