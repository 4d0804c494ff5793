# A discard of a coordinator's mail stranded its broadcast

**Found by** a model, on real processes.

**How it showed.** `hopmail recall broadcast/ID --discard` ran while a line was cut. The saved broadcast then reached nobody, and raised no alert.

**Cause.** The coordinator [sends a recalled start again](recall-of-coordinator-strands-broadcast.md), but never heard of a discarded one.

**Fix.** From level 7 a discard of its mail is a recall, as it is for a courier.

**Test.** `RecalledCourierTest.aRecallOfItsStartDoesNotStrandIt`, and `faults/mail/discard-strands-broadcast`.

**Cost.** None.
