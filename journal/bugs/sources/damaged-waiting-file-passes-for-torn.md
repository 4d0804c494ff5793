# A damaged file of waiting messages passed for a torn one

**Found by** a model, testing the bridges.

**How it showed.** With one file emptied and the end of another zeroed, an agent got 1,970 of 2,000 acknowledged messages, and nothing said so.

**Cause.** Nothing recorded what had been synced.

**Fix.** A file's name has its count of synced lines, and each line has a digest. Missing lines are a `gap`, and a bad one stops the bridge until it is mended or removed. A file that is missing altogether [came later](missing-waiting-file-is-no-gap.md).

**Test.** `SidingsTest`, from `aFileThatHasLostRecords…` on.

**Cost.** A rename for each sync of a file.
