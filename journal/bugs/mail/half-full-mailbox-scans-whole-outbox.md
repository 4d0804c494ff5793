# Each message to a half-full mailbox walked its agent's whole outbox

**Found by** a model, as tester of mail.

**How it showed.** A coordinator had a letter waiting for each of 200,000 names, and its mailbox passed 10,000. A
bystander in its district waited 10 s, and leaders were deposed.

**Cause.** `Resident.fullFor` looked at every queue for a backlogged one, in the leader and again in every member.

**Fix.** An outbox counts its backlogged queues. The answers are the same, so old logs replay as they did.

**Test.** `QueueLimitsTest.anOutboxCountsItsBackloggedQueuesAlsoAmongListedLetters` checks the count. Only the script
shows the time.

**Cost.** One more field for each agent. Not measured.
