# Python waited out a frozen server behind a balancer

**Found by.** It was a known bug of 0.7.0 (K60).

**How it showed.** With `timeout=10`, an emergency stop failed on its first connection.

**Cause.** The handshake that tests a silent server reached another one, or was dropped, and either passed for a sign of life.

**Fix.** Only a handshake with the same certificate counts. If eight bring none, the call leaves that connection. It does so once, so that a slow call still ends.

**Test.** `faults/clients/python-waits-out-frozen-server-behind-balancer`.

**Cost.** Behind a balancer, a slow answer costs up to eight handshakes every 2 s, and may be asked for twice.
