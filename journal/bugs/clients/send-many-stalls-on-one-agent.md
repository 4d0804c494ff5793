# One agent stalled all of `send_many`

**Found by.** A model tester of 0.7.0.

**How it showed.** With one depot stalled, the mail for five other agents failed too.

**Cause.** A server answered only once its slowest lane had ended, and the client gave up first. All openings also came before any mail.

**Fix.** The client says with `Prefer: wait` how long the server may wait. Open lanes are posted while others still wait, and a lane that times out alone fails no other.

**Test.** `faults/clients/send-many-stalls-on-one-agent`.

**Cost.** One header. A server of 0.7.0 ignores it.
