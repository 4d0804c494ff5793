# A used join token worked again after a restore

**Found by** a model, as tester of the operator's tools.

**How it showed.** A token was made before a backup and used after it. After the restore it fetched an admin's key a second time.

**Cause.** The restore took back its use.

**Fix.** The restore's step drops every token.

**Test.** `RosterTest.aRestoreEndsEarlierTokensButNotLaterOnes`.

**Cost.** Unused tokens must be made again.
