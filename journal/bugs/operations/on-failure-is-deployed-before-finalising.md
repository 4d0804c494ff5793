# A jar with a new handler was deployed before finalising

**Found by** a model that tested 0.5.0.

**How it showed.** An agent that overrides `onFailure` was deployed at level 5, where old hosts never call it.

**Cause.** Only what a class refers to was checked, and an override refers to nothing.

**Fix.** A class's methods are compared with the handlers that need a level.

**Test.** `ApiUseTest.aJarNeedsOnlyTheLevelOfWhatItNames`, with `RollingUpgradeTest` for the refusal. The script of this name shows the refusal in a real upgrade, with a call of level 8, since that level adds no handler.

**Cost.** None.
