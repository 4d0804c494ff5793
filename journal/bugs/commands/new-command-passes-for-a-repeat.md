# A new command passed for the repeat of a lost one

**Found by.** `RandomRestoresTest`, in 5 of 30 seeds.

**How it showed.** A trip was lost with a restore. An agent then sent the locked breaker some other command, and `hopmail unlock` was accepted without
`--write-off`. The old trip came again later, and acted a second time.

**Cause.** `unlock` compared only how many commands had been lost and withheld.

**Fix.** Each lost command needs a withheld one of its own, with the same agent, device and digest. A lock keeps those in its list however many others follow.

**Test.** `RestoredCommandsTest`: `otherCommandsDoNotPassForARepeatNorPushOneOutOfSight` and `oneRepeatDoesNotStandForTwoLostCommands`. The operator of
`RandomRestoresTest` unlocks as soon as the roster allows it.
