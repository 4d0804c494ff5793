# A move that 0.4.0 left half done could elect without the only witness

**Found by** a model, reading the rule for [even groups](../../even-groups.md) beside 0.4.0's changes of voters. It was never released.

**How it showed.** In `EvenGroupTest`, 0.4.0 had removed D from A, B, C and D, and committed an entry on A and B. After the upgrade A came back on an old image and B was late. A, C and D elected a leader without the entry.

**Cause.** All but one are a quorum only where every change was joint. Each move under 0.4.0 passed through four or six voters, and those rolls were counted by the new rule.

**Fix.** Such a roll needs every voter for a cold quorum, as it did. Its next leader commits a change from those voters to the same ones, and only then do all but one suffice.

**Test.** `EvenGroupTest.aMoveThatRelease040LeftHalfDoneWaitsForEveryVoter`, and the one after it.

**Cost.** One more roll, in a group that was moving at the upgrade.
