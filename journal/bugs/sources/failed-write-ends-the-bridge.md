# A bridge ended when it could not write waiting records

**Found by** a model, reading the code.

**How it showed.** One failed write in `FILE.state` ended the process, though the broker still had those records.

**Cause.** Each error of that disk was fatal.

**Fix.** What is not written stays in memory, unacknowledged and within the bridge's bound. It is written again from the last synced byte, or delivered from memory. A dead letter that cannot be written still ends the bridge.

**Test.** `SidingsTest.recordsThatCannotBeWrittenWaitInMemory`.

**Cost.** While the disk fails, a stuck agent holds up the others. The log says so.
