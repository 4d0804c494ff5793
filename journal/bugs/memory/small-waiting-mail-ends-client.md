# Small waiting messages filled a client's heap

**Found by.** A model, as tester of the fix for waiting mail.

**How it showed.** 880,000 messages of 30 bytes ended a client of 256 MiB, with no refusal.

**Cause.** [The bound](../mail/waiting-mail-ends-client.md) counted only their bytes.

**Fix.** Each counts for 512 more.

**Test.** `SenderTest.manySmallMessagesCountForMoreThanTheirBytes`. The limit in the earlier test rose by those 512 for each of its two messages.

**Cost.** None.
