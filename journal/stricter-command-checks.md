# The outside check had become looser about commands

**Found by** a model, as tester of the checkers. It planted five wrong records, and `hopmail verify` passed them all. The check of 0.3.0 caught three.

**Cause.** Any command for a host that its agent was not on could be given up. Any later failure of a hop let in every move before it, and a move that timed out never ended. An unknown outcome after a refusal needed only Hopmail's own count of attempts.

**Fix.** `Excuses` and `Places`, as [its README](../hopmail-verify/README.md#what-is-judged) describes. `CommandVerdictTest` has the five, four more, and ten right records that resemble them.

Three tighter rules were proposed and dropped, since by the code each would raise false alarms:

- *A hop has not failed unless that is heard before the next arrival there.* An arrival runs ahead of an older notice. Notices are heard in order, though, so an outcome that is heard first dates the failure.
- *Any answer to a later order ends a move that timed out.* That move may have been obeyed, and still wait. Only a later move that is done replaces it.
- *An attempt can be lost only during a fault.* An election needs none, and a run on separate machines does not know its faults. So the check notes the groups' terms.

**What it still cannot see.** A wrong unknown outcome after a refusal passes if it is slow or near an election. So does a command that is refused because its own turn heads elsewhere, which is right if that turn had been put off.
