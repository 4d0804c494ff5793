# A home that went back to before it met a depot created a name twice

**Found by** a model, by reading, and then in the simulator.

**How it showed.** A home's disks were imaged before a district first started. It created an agent there, and went back to the images while that district was down. It then created the name again elsewhere.

**Cause.** After a cold election a home waits for the depots that it has heard from. Only its own log had that list, so the list went back too.

**Fix.** The roster commits that a home has heard from a depot before any agent is sent there. After a cold election a home takes the roster's list, and waits until its map is as new.

**Test.** `SilentDepotTest.aHomeThatWentBackToBeforeItMetADepotCreatesNoNameTwice`, which was an expected failure.

**Cost.** Two frames and a record of level 7. A depot's first agent waits until the roster has a leader. After a power cut all creations wait for it, but for only 3 s if every depot answers.

**What is left.** If the roster goes back as far, [nothing that runs knows of that depot's start](../../undetectable-rollbacks.md). The same holds while the roster is silent, for a depot that no running server has in its map.
