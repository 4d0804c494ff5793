# The fault scripts, before 0.7.0

CI runs a twelfth of the [fault scripts](../faults/README.md), so a change can outdate one unnoticed. Nearly all were run before the release, on the code as it then stood.
They found no lost, doubled or misordered message or command, and no other bug in Hopmail.

The code was still changing, so this is no run of one commit. About 150 scripts ran on builds up to `11c30c85`, and the rest on `85174506`, `ce30fc4e` and `50e8e0fb`, after `hopmail prepare`.
The 87 of CI's turn, and `feeder-example-outlasts-kills`, then ran on `064ee72d` without start caches, and all passed.
Each script had four of nine cores, which five to eight scripts shared and kept over 90% busy.

| Folder | Scripts | Ran | Passed each time | Did not pass at first | Not run |
|---|---|---|---|---|---|
| `mail` | 55 | 55 | 55 | 0 | 0 |
| `commands` | 99 | 98 | 98 | 0 | 1 |
| `values` | 91 | 90 | 88 | 2 | 1 |
| `memory` | 73 | 73 | 72 | 1 | 0 |
| `restore` | 119 | 118 | 118 | 0 | 1 |
| `access` | 34 | 34 | 34 | 0 | 0 |
| `operations` | 112 | 110 | 104 | 6 | 2 |
| `log` | 25 | 25 | 25 | 0 | 0 |
| `sources` | 95 | 94 | 94 | 0 | 1 |
| `clients` | 14 | 14 | 14 | 0 | 0 |
| All | 717 | 711 | 702 | 9 | 6 |

`half-speed-server` and `slow-depot` were not run, since they need eight quiet cores. The others that were not run were written during this pass: `procedure-outlasts-kills`, `deploy-keeps-awaited-steps`, `restore-drops-limits-only-when-told`, `finalising-stops-undeclared-source`.

## Each that did not pass at first

| Script | What it showed | Cause | What was done |
|---|---|---|---|
| `set-keyed-by-id-is-called-reuse`, `set-keyed-by-int-is-called-reuse` | Could not run | Their program had gained `Receipt.of`, which 0.3.0 lacks | The run on 0.3.0 leaves it out. Each passed three times |
| `upgrade-changes-waiting-work` | Could not run | A shared class named `DeviceRead`, which 0.2.0 lacks | The class no longer does, and it passed |
| `generated-client-cannot-read-replies` | Could not run | The new `GET /v1/sign-on` answers 401 without a provider | That answer is read as a problem, and it passed |
| `bundled-log4j-loses-its-configuration` | Could not run | It had no network for Maven | It passed once its jars had been fetched |
| `checkpoints-scatter-agents` | An `overloaded` alert in four runs of four, and once `group-degraded`. No agent moved | Crowding. Beside it, 0.6.0 failed in the same way in two runs of two | It passed on cores of its own |
| `largest-turns-kill-servers` | 76 of 90 turns ran in time | Crowding, [as before](all-fault-scripts.md#two-scripts-on-crowded-cores) | It passed on cores of its own |
| `parallel-roster-orders` | The slowest order took 19.3 s, of 17 allowed. None acted late | Probably crowding. That time includes the caller's own random pauses between repeats | A second run, also crowded, took 8.6 s |
| `rollback-twice-pauses-new-agents` | An upload of 12 MiB got no answer, with a limit of 20 s | Probably crowding, at 98% busy. Its logs were not kept, so this is not proved | It passed once crowded, and once on cores of its own |

## Races found by reading CI's turn

None of these was seen to fail.

| Where | The race | Now |
|---|---|---|
| `try_restore` | It waited for one new server, and a restore takes a late one to be off | It waits for all |
| `restore-killed-at-each-step` | A kill that landed a step late was judged by the step at which it was sent | It is judged by the last step reported |
| `agent-info-log-is-dropped` | It read a log that another thread writes | It waits for the last line |
| `each-message-ends-one-host` | A host that was slow to finish crashing was never started again | It goes on until all hosts are up |
| `start-keeps-old-host-settings` | Any passing problem ended its wait for the outcome | Only the outcome does |
