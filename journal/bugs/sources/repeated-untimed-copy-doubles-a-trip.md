# A repeated copy doubled a trip

**Found by** a model tester of 0.8.0, with the fault script of this name.

**How it showed.** A station sent each change with its time and then without. After a lost connection it repeated such a copy, which acted.

**Cause.** A copy that is left out never reaches the spool, and `Echoes` forgot it at the point's next change.

**Fix.** `Echoes` keeps what it has left out until the station has heard the acknowledgment. An equal report on a later connection is a gap.

**Test.** The script, and `EchoesTest`.

**Cost.** Up to 16,384 reports in the host's memory.
