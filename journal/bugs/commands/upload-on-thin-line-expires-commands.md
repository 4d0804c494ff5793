# An upload on a thin line expired other agents' commands

**Found by** a model tester of the lease, which caused it, with the fault script of this name.

**How it showed.** While 2 MB left a host at 16 kB/s, another agent's command was put off until it expired.

**Cause.** The upload filled the line's buffer, where each beat waited for longer than the 2 s of the lease that it asked for.

**Fix.** Each time that a command is put off, its lease grows by 10 s, up to 32 s, and its depot waits as much longer before it gives that attempt up.
The depot counts from the committed attempts, so a new leader knows too. The host counts those that it put off itself, which are never more. So no format changes, and it works before an upgrade is finalised.

**Test.** `LeaseTest.aHostOnASlowLineWorksItsDevices`, `aSlowLineCostsACommandOnlyOneAttempt` and `aLongerLeaseIsOutlastedToo`.

**Cost.** Over a round trip of 1.5 s, a command takes 2 s and a round trip more than in 0.5.0: 12 s in the script, against 5 s.
If a host dies during a command that was put off, that agent is rescued after 13.5 to 36 s. No command starts over a round trip of more than 30 s.

**Not chosen.** Holding bulk frames back would help only where Hopmail itself fills the line. A long lease for all would delay every rescue in mid-command.
