# A command that was refused at a turn's limit still acted

**Found by.** A model tester of 0.7.0.

**How it showed.** Every call threw, yet the device got the command. Later steps got each other's outcomes.

**Cause.** A command is two actions. The limit refused the second and left the first, which the host did not count.

**Fix.** `LiveTurn.allOrNothing` takes back all of a call that a limit refuses. It covers commands, reads, `reject`, `patch` and `then`. A new copy now also counts waiting readings as unfinished.

**Test.** `faults/commands/command-past-turn-limit-still-acts`.

**Cost.** A few small objects for each such call. The script first kept its count in the full turn, where that write was refused too. It now keeps it outside, and still fails on 0.7.0.
