# The simulator's checker missed a commit

**Found by** the simulator, and traced by a model.

**How it showed.** Seeds 1150, 4274, 5076, 7928 and 13349 of 0.5.0 applied a letter whose turn "never committed". Seed 10905 ended in the audit.

**Cause.** A damaged spill file stopped a leader in the middle of a committed turn, after its mail was queued and before the observer was told. The audit read such a file from outside the member's fuse. No promise was broken.

**Fix.** The observer is told before the turn's actions are performed, and the audit counts such damage as a path.

**Test.** Those seeds passed with this change on 0.5.0's code. Level 7 shifted them, so `FailingSeedsTest` showed nothing any more, and went. `leader-stops-in-mid-turn` makes the same stop on real processes.

**Cost.** None.
