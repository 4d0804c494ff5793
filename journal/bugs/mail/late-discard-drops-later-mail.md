# A late `recall --discard` dropped later mail

**Found by.** A model, as a later tester of the core.

**How it showed.** A held copy of the discard was obeyed after later orders had been answered.

**Cause.** That of [late-purge-drops-later-mail](late-purge-drops-later-mail.md).

**Fix.** The same, which covers every verb.

**Test.** `LateOrderTest`. The first script buried the discard under 39 others, which now wait for homes beyond the cut. Its replacement uses refused withdrawals, and fails on the old code as well.

**Cost.** The same.
