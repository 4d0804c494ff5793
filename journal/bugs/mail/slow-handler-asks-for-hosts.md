# A handler that worked for 11 s before it asked for hosts ran again for ever

**Found by** a model, as tester of stress and limits.

**How it showed.** Ten runs in 100 s, none committed, and no alert.

**Cause.** The list that was fetched for the next run was over 10 s old by the time that run asked.

**Fix.** The host renews what an abandoned turn asked for every 5 s, also across reloads, until that turn ends (`Reruns`). So lists stay under 10 s old. The questions of its runs add up, and past 256 it fails, which ends a handler that asks something new each time.

**Test.** `StarvationTest.aHandlerMayWorkForLongerThanAListIsKeptBeforeItAsksForHosts` and `aHandlerThatAsksSomethingNewEachTimeIsPaused`.

**Cost.** A call to the roster every 5 s while such a turn is unfinished.
