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

Nobody has tested the planner's fixes afresh, or the fixes for the last four rows.

## The record check

| Commit | Run | Result |
|---|---|---|
| `4bd718da` | `swap_host` alone, seed 910001 | No promise broke. The judge missed two plants about deadlines, and caught all 111 once it was mended |
| `403f1cab` | `default`, seed 940001, 150 s | 54,730 acknowledged under 51 faults. D10 broke, since [the audit feed left out the planner's moves](bugs/operations/planner-leans-on-the-audit-trail.md). All else held |
| `449c7cb1` | The same, with that fixed | Passed: 88,077 acknowledged under 49 faults, and all 111 plants caught |

The other layouts have not run on this release.

## The fault scripts

On `449c7cb1`, or on `29b6fffe`, which lacks only the audit feed's fix, every script that is new since 0.7.0 passed, apart from the three in `faults/known.txt`. So did CI's share of the older ones, and 59 more on holds, devices, clocks and sites.
Most of the other older scripts have not run. Each fix's author ran its control, on the code of that time.

## Leads that nobody has followed

- An agent that asks once for each of over 10,000 waiting messages pauses at the limit on timers, and `retry` does not free it.
- `deploy --canary` says that a canary goes on when a restore has withdrawn it.
- The control of `boot-inherits-another-sources-mark` once failed to save its first records, on a machine with eight times too much work. Its logs were not kept.
