# A deploy dropped a step that a late host could still wait for

**Found by.** It was a known bug of 0.7.0 (K41).

**How it showed.** A frozen host had version 1, which begins a wait. Version 2 began none, and version 3, which lacked the step, passed.

**Cause.** The check read only the active version.

**Fix.** A host's beat says which bundle it runs. No step is dropped while an agent of its type is on a host that is down or runs another. Before level 9 a late host is known only by its `code-late` alert. The first form of this fix sent the bundle at level 8 too, which ended the host. `RestoreTest` caught that.

**Test.** `faults/values/deploy-misses-host-with-older-code`, and `deploy-misses-host-that-cannot-fetch` for a host that is up.

**Cost.** A byte or two in each beat. A parked agent keeps its type's steps until its host returns, even if no version ever began such a wait.
