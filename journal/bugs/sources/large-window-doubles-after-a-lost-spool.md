# Over 512 repeats acted twice after a spool was lost

**Found by** an expected failure in `SpoolTest`.

**How it showed.** A station repeated 3,000 events to an emptied disk, or to a spare an hour later. Those that had left the agent's tail acted again.

**Cause.** The depot took an old time for a clock that was set back, unless another host was reporting.

**Fix.** The spool marks the events at a connection's start. Such an event is a gap if its time lies among those that the tail has dropped, and another spool brought those.

**Test.** `SpoolTest.aLargeWindowOfRepeatsIsKnownAfterItsSpoolWasLost`, in three forms.

**Cost.** If a station's clock is set back that far as its host is replaced or reboots, the first events of each connection are gaps until the clock has caught up.
