# The manual said that a command queued behind one for the destination is refused

**Found by** a model, in an earlier review. The tester of devices could not show it.

**How it showed.** It did not. Only the sentence was wrong.

**Cause.** Queues had since been kept apart by host.

**Fix.** The sentence is gone.

**Test.** The script, which passes before and after. `EffectScenariosTest.anEffectThatNamesAHostActsThereOrNowhere` has such a queue.

**Cost.** None.
