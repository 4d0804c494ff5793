# A fast leader expired commands at its election, or as a host restarted

**Found by** a model, as tester of [the fix for a fast host](fast-host-expires-every-command.md).

**How it showed.** With one server two minutes ahead, a command that had 100 s ended for its deadline within seconds.

**Cause.** The leader fell back on its own clock while the host's session had no link, or its new process had yet to check the time.

**Fix.** Each member keeps what a host last said of the time, across links and processes, and ignores beats from before the check. With no word at all,
only a command's age expires it. The host still judges each attempt.

**Test.** `WrongClockTest.aFastServerExpiresNothingAsItIsElected` and `aFastLeaderExpiresNothingAsAHostRestarts`.

**Cost.** A command whose host a restarted leader has never heard may be told late that it has expired, by its age at the restart. It is not sent.
