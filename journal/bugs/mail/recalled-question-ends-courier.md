# A recall of a courier's question dropped its broadcast

**Found by** a model that read the code.

**How it showed.** In the simulator, a slow caller saved a broadcast after that recall. It was done at once, and had reached nobody.

**Cause.** A courier that has waited a minute asks whether it is wanted. It took a recall of that question for a no.

**Fix.** It asks again a minute later. Only its coordinator, or `hopmail retire`, ends it.

**Test.** `BroadcastTest.aRecallOfItsQuestionLeavesASlowCallersCourierReady`.

**Cost.** Dropping a dead caller's courier takes `retire` before the `recall`.
