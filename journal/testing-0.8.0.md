# What the testers of 0.8.0 found

Each tester was a model that had written none of the code, and worked on real processes for 20 to 55 minutes. Each find has a script, and a file in [bugs](bugs/README.md) once it is fixed.

| Code | Part | Finds | What held |
|---|---|---|---|
| 0.7.0 | The core, from a record | 2 | The record check with `kill_leader`, `kill_majority` and `power_cut`, at a third of its load. Nine runs of a checker of its own, with 570,826 acknowledged |
| 0.7.0 | Clients and bridges | 7, all in the bridges | The Python client under 36 faults, and Kafka through a restore |
| 0.7.0 | The operator's tools | 2, in the salvage of a lost roster | 577,000 messages through restores, salvages, failovers and an upgrade |
| The fixes | The spool | 7, of which 4 were new faults | Two rolling upgrades. lib60870's outstation, with 3,909 events and 15 commands |
| The fixes | Restores, sites and tails | 1, a new fault | Failovers and going back, in a cluster of both releases |
| The fixes | Commands and holds | 3, of which 1 was a new fault | Four loads of about 600 commands under faults. Only 8 holds could be checked |
| The fixes | Steps, rights and bridges | 4, of which 1 was a new fault | 15,300 turns that asked, with hops and kills |

These later testers each worked for 20 to 60 minutes, on crowded cores. The first four had `584301ab5`, and the others the fixes since.

| Part | Finds | What held |
|---|---|---|
| The core, from a record | 3, all in commands | The record check in `short` (880101), `four` (880102) and `sites` (880103), by both judges, with 7 to 10 episodes each. 1.3 million letters under 96 faults |
| Devices, connectors and clients | 6 | 14,368 commands and 136 holds under 91 faults. 62,610 records through the bridges and Python |
| The operator's tools | 5 | About 20 failovers across a cut line, 12 restores and 3 salvages |
| The speed work, and limits | 2, both with many unknown outcomes | Address books, briefings and the large cluster's planner under kills. No rehearsal ran to its end |
| The spool's fixes | 7, of which at least 4 were new faults | About 9,000 changes from lib60870 under 95 faults |
| The repairs of those | 7, of which 3 are open | A live standby with timed reports, under 6 faults |
| The fixes of commands | 4, of which 3 were new faults | 7,100 calls of devices, also through a rolling upgrade |
| The fixes of rights | 3, all new faults | 2,300 holds, and 900 reads as grants came and went |
| The fixes of the log and restores | 3, all in a salvage | Mixed releases, leaping clocks and stranded moves |
| The fixes of steps and blame | 3, all new faults | 60,000 open questions through hops and kills |

**Nobody has tested the repairs for the last five rows afresh.** Nor has anyone tried the planner's spreading, the bounds that the whole fleet's script brought, the alert for bridges, or the test kit's fix. Most new scripts ran once or twice, and some controls not at all.

## The record check

| Commit | Run | Result |
|---|---|---|
| `4bd718da` | `swap_host` alone, seed 910001 | No promise broke. The judge missed two plants about deadlines, and caught all 111 once it was mended |
| `403f1cab` | `default`, seed 940001, 150 s | 54,730 acknowledged under 51 faults. D10 broke, since [the audit feed left out the planner's moves](bugs/operations/planner-leans-on-the-audit-trail.md). All else held |
| `449c7cb1` | The same, with that fixed | Passed: 88,077 acknowledged under 49 faults, and all 111 plants caught |
| `34042a24d` | `upgrade`, seed 31012, 120 s, run by an author of the fixes | Passed: 72,770 acknowledged under 47 faults, and all 111 plants caught |

`wide`, `five` and `district1` have not run on this release.

## The fault scripts

On `449c7cb1`, or on `29b6fffe`, which lacks only the audit feed's fix, every script that is new since 0.7.0 passed, apart from the three in `faults/known.txt`. So did CI's share of the older ones, and 59 more on holds, devices, clocks and sites.
Most of the other older scripts have not run. Each fix's author ran its control, on the code of that time.

## Leads that nobody has followed

- A low-priority repeat without a time, behind over 46 urgent frames, may act twice at a spare. A repeated timed copy may pair with a later equal change (`Echoes.asTimedCopy`).
- With one redundancy group, a standby's STARTDT may leave the usual host connected and silent.
- An incomplete list of holds omits the attempts of agents that have left (`HoldReports.elsewhere`). The drain of a dead host with an attempt under way did not return in 120 s.
- Restoring a backup of level 8 clears the date of sign-on's settings, which may revive ended tokens.
- A host hands in its holds once for each depot, and not once in all. `LateHolds.narrowed` drops `confined`.
- A salvage may miss a depot that is founded between its survey and its freeze, and its report may omit holds just after a full restart.
- A removed founder that leads another group may still halt a depot that was founded again (K80).
- One entry that is always refused blocks the rest in `OwedAudits`. A larger `group-size` whose newcomer dies is never called off.
- 0.7.0's `backup` waits for ever at level 9, and its `drain` calls a host with a spool's backlog safe.
- Python gives up a sound slow call behind a balancer that hangs up on new connections. Java and Python only time out on an ended session.
- A Modbus unit that loses a third of its answers, beside six dead ones, answered one read in ten.
- A host whose clock is a day behind does not renew its certificate, and a connector's setting loses its outer spaces.
- On five crowded cores, `whole-fleet-at-its-limits` got 504 for 15 s while 200,000 commands were being recorded.
- The control of `boot-inherits-another-sources-mark` once failed to save its first records, on a machine with eight times too much work. Its logs were not kept.
