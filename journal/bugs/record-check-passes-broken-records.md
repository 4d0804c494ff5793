# The record check's judge passed nine broken records

A fault of the checker. No product code changed.

**Found by** a model, as tester of the record check.

**How it showed.** Nine small made-up records each broke a promise, and each passed because of one unrelated event, such as a recall ten minutes after a letter was lost.

**Cause.** Excuses were wider than the documents. Any later recall excused a letter, and an order that timed out could act for 60 s. Any of a device's last 12 commands
excused a refusal if it had ever been unknown. A plain hop or any episode excused an `UNKNOWN`. The audit trail was counted by verb alone. Nothing judged `too-old`, or a skip
that was refused and done.

**Fix.** Each excuse now needs what [the README's table](../../faults/record-check/README.md#what-it-excuses) says. For that the record also holds each cut, who won each
election, an agent's outbox size and a `too-old` answer to a wait for a reply. Load, timing and seeds are as they were.

**Test.** `faults/record-check/test_judge.py` has the nine and seven more of their kinds. The old judge passes all 16 broken records. Each has a twin with a real excuse,
which must pass. In a kept record from before [`frozen-gateway-purges-later-mail`](frozen-gateway-purges-later-mail.md) was fixed, the new judge finds lanes closed by an order that
a frozen server had held.

**Cost.** None to the product.
