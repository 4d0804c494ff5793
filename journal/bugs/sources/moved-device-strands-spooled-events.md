# A moved device's events stayed in its former host's spool

**Found by** a model tester of 0.7.0, with the fault script of this name.

**How it showed.** A spare acknowledged three events after its station had been assigned back. The agent heard of no gap, and got them after a later event when the spare next had the station.

**Cause.** The depot refused a former host's backlog, and the spool retried for good. Only a new spool told of a doubt.

**Fix.** A move is refused while the old host has a backlog of that device. The agent gets a gap when another host begins to feed it. An event that was taken before the last one of an earlier host becomes a dead letter. See [what follows a device](../../device-history.md).

**Test.** The script, and `SpoolMovesTest`.

**Cost.** Each change of host gives a gap. The order of two hosts' events rests on their clocks, to within a second.
