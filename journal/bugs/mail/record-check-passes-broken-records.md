# The record check's judge passed nine broken records

A fault of the checker. No product code changed.

**Found by** a model, as tester of the record check.

**How it showed.** Nine small made-up records each broke a promise, and each passed because of one unrelated event, such as a recall ten minutes after a letter was lost.

**Cause.** Excuses were wider than the documents. Any later recall excused a letter, and an order that timed out could act for 60 s. Any of a device's last 12 commands
excused a refusal if it had ever been unknown. A plain hop or any episode excused an `UNKNOWN`. The audit trail was counted by verb alone. Nothing judged `too-old`, or a skip
that was refused and done.

**Fix.** Each excuse now needs what [the README's table](../../../faults/record-check/README.md#what-it-excuses) says. For that the record also holds each cut, who won each
election, each attempt that timed out, an agent's outbox size and a `too-old` answer to a wait for a reply. Load, timing and seeds are as they were.

**Test.** `faults/record-check/test_judge.py` has the nine and eight more of their kinds. The old judge passes all 17 broken records. Each has a twin with a real excuse,
which must pass. In a kept record from before [`frozen-gateway-purges-later-mail`](frozen-gateway-purges-later-mail.md) was fixed, the new judge finds lanes closed by an order that
a frozen server had held.

The first try was too narrow. On busy cores a mock device answered 429 just after the host's 1 s limit, so the `UNKNOWN` was right, and the judge failed it. A timeout
of that very command in the host's log now excuses it.

**Cost.** None to the product.

## Stalls

Not mended, and no limit was changed. On four cores of a crowded machine, seed 1701 stalled in `district1`, `five`, `short` and `wide`, each time in the wait after an episode.
The load and the hosts' faults go on in that wait. Both have ended before the last wait, for rest.

The agent that was named first was not stuck. In those 120 s it ran 1,144 to 2,727 turns, with 599 to 1,559 messages left in its mailbox. It spent 44 to 71 s on turns that
came 50 to 160 ms apart, as [a suspect's](../../whom-to-blame.md#a-suspects-backlog-is-slow) do, and 41 to 69 s between hosts. It was rescued 6 to 10 times.

A stall's report had come back empty. It made one call of 1.5 s, on a connection that may have been left from before its server was killed. It now connects anew, asks each server for 10 s, and names
those that were silent.
