# A restart between a change's two reports doubled it

**Found by** a model tester, with the fault script of this name.

**How it showed.** A station sent a trip without a time, the host restarted, and the timed copy was a second trip.

**Cause.** Only the connector's memory knew of the first report.

**Fix.** The connector hands in each change with `appendChange`, and the spool looks for its other form among what earlier processes kept. If the spool is lost too, the depot withholds a timed event from just before another spool's last event without a time. Either gives a gap.

**Test.** The script, `SpoolTest.aChangesSecondReportAfterARestartIsAGapUntilItsDeviceHasBeenHeard` and `SpoolTest.aTimedCopyIsAGapAfterItsSpoolWasLost`.

**Cost.** One method of the API. For about 30 s after a restart, a new change that equals such a report is a gap.

The cases that it left have [a fix of their own](second-report-acts-at-a-spare.md).
