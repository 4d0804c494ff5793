# A Python call waited out a frozen server

**Found by.** A model tester of 0.7.0.

**How it showed.** An emergency stop took 23 s, or failed with no other server tried.

**Cause.** One attempt on an open connection could take all of a call's time.

**Fix.** After 2 s of silence the client opens another connection to that server, and leaves it if the handshake times out. A fixed share of the time for each attempt would have failed slow calls that make progress.

**Test.** `faults/clients/python-call-waits-out-frozen-server`.

**Cost.** One handshake for each 2 s of a slow answer. [A later fix](python-waits-out-frozen-server-behind-balancer.md) covers balancers.
