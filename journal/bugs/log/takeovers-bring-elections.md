# Elections never ended if each takeover silenced its leader

**Found by** a model, by reading, after [a fleet's run](../../fleet-runs.md#the-second-run) and [a very large depot](../../agent-directory.md#what-still-walks) had elected leader after leader. Neither was repeated, so it is not proved to be their cause.

**How it showed.** In a unit test, each new leader stood still for 3 s. Every one was replaced.

**Cause.** Followers wait for a leader for at most 1.6 s. Only a term without a commit lengthened any wait, and a takeover's work begins after its first commit.

**Fix.** Once two leaders in a row have fallen silent in their first 10 s, followers double their wait for each next one, up to three times. A leader that has lasted 10 s is judged as ever.

**Test.** `SlowVotersTest.electionsEndThoughEveryTakeoverSilencesItsLeaderForSeconds`.

**Cost.** A third leader in a row that hangs just after its election is replaced some seconds later.

**What is left.** A link that stays unanswered for 4 s closes, which still brings an election.
