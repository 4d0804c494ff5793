# A standby went on without a gap

**Found by** a model tester of 0.8.0, as a lead.

**How it showed.** A host acknowledged an event during a cut, and died. Its standby brought the next with no gap, which came only once the host returned or was removed.

**Cause.** The depot took a standby for one that gets every event. A station may serve one host at a time.

**Fix.** If a device has a standby, a gap precedes a connection's first event, and any event of a host that has not brought the others' last. An event that another host has brought too needs none.

**Test.** The script, and `SpoolTakeoverTest`.

**Cost.** A device that has a standby may give a gap at each new connection.
