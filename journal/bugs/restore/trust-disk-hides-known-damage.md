# `trust-disk` counted a log that was known to be damaged

**Found by** a model, as tester of the earlier testers' leads.

**How it showed.** A server logged that it might have lost data, but `trust-disk` asked only whether its disk had been restored. After it, 0 of 10 acknowledged messages were left.

**Cause.** `Raft.trustDisk` ignored what the member knew.

**Fix.** A member refuses `trust-disk`, and says why, if its log is damaged, is empty, or is older than its restart evidence. `--accept-loss` overrides that, since it may be the last disk, and the audit trail says so. The HTTP route has no override.

**Test.** `TrustDiskTest`, for each of the three.

**Cost.** A repaired member is refused too for as long as the damaged file remains. A damaged last batch looks like a torn write, and is still not known as damage.
