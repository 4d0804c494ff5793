# Two wrong answers that the record check found

## A counter's replay was answered `too-old`

An epoch kept four holes, and merged the oldest two when a fifth came. Every position in the merged hole was then in doubt, saved or not.
A more exact list hid this for the latest two boots, and only for about 100 jumps. The record check saw 57 to 1,043 such answers in a run.
The same doubt struck any source after four records that were given up. The simulator missed it, because it never replayed its device.

| Option | Verdict |
|---|---|
| Keep the exact list for old boots | It still fails after about 100 jumps in one boot |
| Call everything in a merged hole a duplicate | A late record from inside a jump would get a receipt, and never act |
| Keep every gap | No bound on memory |
| Keep a source's latest 4,096 gaps exactly, across all its boots | Chosen. It takes at most 64 KiB, and only a source with gaps pays |

Past that limit the answer is still `too-old`, which is true. `sim --sources` now replays the whole device at the end, and odd seeds jump at 60% of the records. Seed 1 failed before the fix.

## A command expired early

A command's age was too high for three reasons.

| Cause | Seen | Fix |
|---|---|---|
| The age counted from when its log entry was opened, rounded down to a millisecond | 6 ms in the record check, and 3 ms in `ExactDeadlinesTest` | An entry takes the time of its last record, rounded up |
| A member takes the latest steady time that an answer allows, so each failover added part of a round trip | 100 ms after three failovers over slow links | A new leader takes its wall clock's time if that lies within its doubt, and otherwise the earliest time |
| A turn read its monotonic clock before its wall clock | By reading only | The order is swapped |

Our first fix for failovers always took the earliest time. Seed 80 then found 1 ms after several quick failovers, since a member can be ahead of a leader that it has not yet asked.

An age may now be too low by as long as its entry stayed open. That makes no command late while a wall clock is right, because the host checks that too.
The simulator allowed 250 ms of early expiry. While no clock has been set, it now requires that no attempt is judged by a time ahead of the true one. Ten of the first 13 seeds failed that before the fix.
