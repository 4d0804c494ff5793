# Late copies without a time acted twice

**Found by** an expected failure in `SpoolTest`, and by reading.

**How it showed.** An event without a time acted twice in three cases: a standby took it over 5 minutes late, a new spool took it over 10 s into a connection, or a new spool took it before its host had heard of the cluster.

**Cause.** Fixed spans stood for the end of a backlog. And a host that knows no level writes level 8, which has no kind for such an event.

**Fix.** The spans count only once the device has been seen idle. At level 8 the last digits of the record's time mark the kind. See [across hosts](../../repeats.md#across-hosts).

**Test.** `SpoolTest.aCopyWithoutATimeThatIsMinutesLateIsAGap`, and the three tests that follow it.

**Cost.** A standby whose connector never calls `stillUp`, or whose device is never idle for 2 s, gives a gap for as many such events as it has missed.
