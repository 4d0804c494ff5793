# A reply that came in time

A question's time limit is a timer, which its host fires. The reply waits in a mailbox, at the depot. In 0.7.0 the timer won whenever the agent could not run until the limit had passed,
and its mail came a moment after its state. A model tester saw that for [every reply of 2 MB](bugs/mail/time-limit-passes-timely-reply.md) after a resume, and behind any long backlog.

## Options

Only the last was built. The others were judged by reading.

| Option | Against it |
|---|---|
| The host asks its depot before it fires a limit | A round trip for each time-out. The agent's other timers wait behind that one, and one of them may be what frees its mail |
| The depot fences a limit while older mail waits | Unrelated mail holds the limit, for ever if that mail waits for room |
| The depot searches the mailbox for the reply | Up to a whole mailbox is read for each time-out, and a tail is at another depot |
| **The depot stops the timer as it saves the reply** | Whatever drops that reply must start the timer again |

## The choice

`TimelyReplies` adds 2^62 to the timer's time. That needs no new field, and travels with the agent through hops, snapshots and backups. A new copy never fires the timer.
A copy that was loaded earlier may, and is fenced and loaded again. A skip, a purge and a salvage that loses a tail take the sum off, so those waits still time out.

Plain mail costs a look at the first byte of its kind. A late reply stops nothing, and may still win if its turn comes first.

`StepSimulation` looks into the mailboxes every 10 ms, and fails if a question times out whose answer it saw there before the limit.

## What tails still weaken

K57 listed four promises that 0.7.0 had weakened, three of them to fit [tails](../docs/internals/tails.md). One holds after all. The others were judged by reading, and no change was built.

| Weaker promise | Verdict |
|---|---|
| A repeat of a message in a tail is `too-old`, even among its lane's last 256 | It holds. Those 256 slots always travel (`TailsTest.eachOfALanesLastMessagesCanBeRepeatedWhileItLiesInATail`). Older numbers were never promised |
| Outcomes and returned mail can pass earlier messages after a hop | It stays. 0.6.0 promised order only among one sender's messages, and that holds. To keep more, either the whole mailbox travels, which [cost 16 times the bytes](mailbox-tails.md#figures), or an outcome waits for a depot that may have no majority. A procedure that has opened a breaker would then stop halfway |
| A salvage can lose a surviving agent's mail, and an outage can delay it | It stays. A message that is to outlast its old depot must be copied before the hop commits, which is the same square. An agent fetches its whole tail after 10 s in one depot, and a salvage names the loss before it asks |
| Every reboot gives an `EventGap` | It stays. A reboot [leaves no trace](spool.md#images-and-read-only-disks) of whether the disk went back, so the only other answer is silence about a real loss |
