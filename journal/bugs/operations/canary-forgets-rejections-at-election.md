# A canary forgot its rejections at an election

**Found by.** A model tester of 0.5.0.

**How it showed.** A depot's leader was killed just after the candidate had rejected a message. The jar was promoted.

**Cause.** The count was in the leader's memory until the roster asked for it.

**Fix.** The host names the canary in the rejecting turn, and `CanaryHarm` counts it as that entry is applied. A host that has yet to hear of a step does not blame it for mail from that step's new share.

**Test.** `CanaryTest.aRejectionOutlastsItsDepotsLeader`.

**Cost.** Level 7: an action, a snapshot item, and a field each for an agent and the roster. Below that level a canary is refused, and one that 0.5.0 began is withdrawn, since its harm cannot be committed.
