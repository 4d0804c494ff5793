# After a restore, a frozen host sent a command that had been resolved as not acted

**Found by** a model, as tester of restore and upgrade.

**How it showed.** A command waited in the copy. Afterwards a host was given it, and froze before its write. After the restore `resolve --not-acted` passed, the host woke, and the breaker acted.

**Cause.** The record of who was given it was lost with the rest of that future.

**Fix.** Each command that a restore doubts or withholds gets a holder that stands for any host from before it. Nobody answers for that one, so `--not-acted` needs `--host-is-off`.
Asking the command's own host would spare the flag, but the copy cannot say which process had it, nor for a shared device which host.

**Test.** `faults/restore/restore-forgets-frozen-holder` and `UnfinishedCommandsTest`.

**Cost.** To resolve such a command as not acted, the operator must first restart the hosts that reach its device, or know them to be off. Speed was not measured.
