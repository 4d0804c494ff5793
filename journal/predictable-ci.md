# Making a green run predict the next

CI refused three of four submissions before 0.7.0. Two of those were real bugs, so nothing is run again when it fails.

| What differed between two runs | Now |
|---|---|
| The commit's day chose the share of fault scripts | The file `faults/turn` does |
| Four rigs picked a port and let it go | `faults/lib/ports.py` holds its UDP twin, as Hopmail's own `Ports` does |
| Five scripts failed if leaders lay elsewhere than they needed | They arrange their leaders. One that cannot exits with 3, and is named. Over one such script in twenty fails the run |
| A test skipped itself if a tool was missing | `scripts/check-skips` fails CI |
| A failed script left nothing | It keeps its logs, and prints the seed of its choices |
| Each script built old releases for itself | Each release is built once |

## A short record check

`promises-outlast-ordinary-faults` plays five episodes once each, while hosts fail, and then restores a backup. It plants no violations, since a plant can lack its place in so short a record.
A wait that runs out fails it, unless its cores were under a tenth idle in the minute before. So a hang that also keeps all cores busy is only named.

Seeds 8 and 9102 to 9106 passed, each on the newest commit of its time, in 214 to 328 s on seven cores that other tests shared. Its control passed on four.
Two longer runs, with plants, broke no promise. One of them had wrong clocks. Each missed a plant through a fault of that plant, and both are mended.

## Failures that had no cause

| Failure | What is known |
|---|---|
| `parallel-roster-orders` took 19.3 s of 17 | The script's fault. Seventy orders take each other's tags, and it counted their random pauses before each repeat. In a crowded run the slowest order took 10.4 s, and the slowest call 1.4 s. It now times all of an order's calls together |
| `restart-during-waiting-move-stays-down`: "the move did not wait" | It did wait, as the status in that error shows, but its alert had not come in 40 s. The alert counts 1,000 ticks of 10 ms, and a starved thread drops ticks. That run's servers logged round trips of 1.7 s, so this is the likely cause, though its ticks were not counted. Its old depot had also passed to another leader, which the script now notices |
| `restore-killed-at-each-step` | It looked once for a standstill, which a slow server could begin later. It now keeps looking. That race was never seen |
| `rollback-twice-pauses-new-agents`: an upload got no answer in 20 s | Not proved, since its logs are gone. It passed one more crowded run. The upload only sets its scene |
| `BenchCommandTest.participantsShareOneRun…` | No cause was found. It passed three crowded runs |
| `timersSetOnAHostWhoseClockRanAheadFireWithNoHelp` | [A real bug was fixed](bugs/commands/split-answers-set-a-far-timer.md). The failed run's evidence is gone, so the link stays inferred |
| `slow-depot` changed its leader | Not traced. One run on `955fd7999`, on cores of its own, lost no leader and kept up with its load. CI leaves it out |
| One restore seed under suspensions | It [cannot be rebuilt](lost-time.md#suspensions-in-the-simulator). One of `RaftSimulationTest`'s later seeds is [only slow](unsettled-groups.md), and was not run again |

## What is still loose

| Check | Why |
|---|---|
| `Deadlines` | Two wrong clocks may make a duration late by as much as they were wrong |
| The judge of E29 | It checks that an unknown outcome was at that device, but not that it was still unresolved |
| The judge's `UNKNOWN` after a refusal, and its far timers | The first is a known issue. The second needs most servers' clocks to be wrong |
| The judge's move that no turn saw | The record cannot show its cause |
| `TwoSitesSimulation`'s 10 s | The simulator repeats frames that late, so a refusal before then is right |
| `HopCrashTest`, `deploy-spares-a-thin-line`, `slow-depot` | Their old bounds fail by chance on crowded cores. `SlowServerTest` and `ThinLineTest` hold the first two in the simulator |
| `WeakServerTest`, `LateLevelTest`, `SpoolTest`'s reboots, and sources before a host's first session | No case was added |
| The mutants | `other-input-clears-a-killer` is caught again. They have not all run on one commit |

## What is left

- The agents of `hopmail verify` still draw without a seed. Their nonces must differ between two runs of one handler, which is how a leak from an uncommitted turn is seen.
- Any change of the product shifts the simulator's stories. Opening level 9 alone failed two that had no margin. Both showed real faults: see [moves of members](member-moves.md).
- The twelve shares have not all run on one commit.
