# A recall of a coordinator's mail stranded its broadcast

**Found by** a model that read the code.

**How it showed.** In the simulator, a broadcast never began after its coordinator's waiting mail was recalled.

**Cause.** That mail starts the couriers, and nothing sent it again.

**Fix.** The coordinator sends a recalled start again. Answering a courier's later question would also cover a discard, but a courier of 0.5.0 that is started twice sends everything twice.

**Test.** `RecalledCourierTest.aRecallOfItsStartDoesNotStrandIt`.

**Cost.** None.
