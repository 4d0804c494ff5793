# Every fault script, before 0.5.0

CI runs a twelfth of the [fault scripts](../faults/README.md), so a change can outdate one unnoticed. They were all run twice before the release: once to find such scripts, and once on the frozen code.

Both passes shared a 32-core virtual machine, and its one disk, with other tests. Heavy and timed scripts had four cores to themselves, and the rest ran two to each four cores, to save time.
The first pass counted ten scripts as heavy, and the second 56. The second ran after `hopmail prepare`, as did all but the first ten minutes of the first. CI gives each script four cores, and does not prepare.

| Commit | Scripts | Passed | Failed | Could not run |
|---|---|---|---|---|
| `89ad28da` | 386 | 382 | 2 | 2 |
| `8ece4f39`, the frozen code | 389 | 385 | 4 | 0 |

## Each that did not pass

| Script | First pass | Frozen code | Cause | What was done |
|---|---|---|---|---|
| `suspect-backlog-crawls` | Failed | Failed | A [known issue](../docs/known-issues.md#slowness) | Nothing |
| `half-speed-server` | Could not run: on four cores its steady p99.9 was 220 ms | Failed on eight, with [108 ms against 99](slow-server.md#beside-040) | Not known | It is listed as a known issue. `run-all` now gives it eight cores, since it asks for six |
| `upgrade-from-030`, `upgrade-from-040` | Passed | Failed | The list of bundles had gained an empty `canary` field | They expect that field, and both then passed on the frozen code |
| `expired-certificate-resumes` | Could not run | Passed | It sent the greeting from before levels | It sends the present one. With the server's check of expiry removed, it fails as it should |
| `checkpoints-scatter-agents` | Failed | Passed | An `overloaded` alert, while it shared its cores | Nothing |

`checkpoints-scatter-agents` allows no alert of any kind, and a depot raises `overloaded` once timers have been held for a second. Its burst of 60 MiB took 6.8 s in the failed run, and no agent was moved.
With four cores of its own it passed three runs of three, whose bursts took 0.9 to 2.7 s. On one core it failed in the same way in one run of two, and 0.4.0 passed both of its two. So it can fail on a starved machine.

## Two scripts on crowded cores

Both ran at `e09c2fb5`, with load averages of over 170. Neither showed a stall or a wrong move, so neither was changed. Both still fail on a starved machine.

| Script | Cores | What happened |
|---|---|---|
| `largest-turns-kill-servers`, allowed longer than its 90 s | Four, shared | 48 turns in 88 s, and all 90 in about 153. From the tenth second on, every sample, 3 to 7 s apart, had more, and no writer was over one turn ahead of another. There was no election, and no process ended. The leader's threads waited for a core about ten times as long as they ran |
| `checkpoints-scatter-agents` | Four, shared | Passed, with bursts of 3.2 to 4.6 s |
| The same | One, shared | Failed for an `overloaded` alert alone, which ended by itself. Its bursts took 3.5 to 5.7 s, and no agent was moved |

## Longer runs

Each is one run on that machine, before the freeze.

| Run | Outcome |
|---|---|
| `rolling-upgrade --control` | The longest wait was 791 ms, of 2,000 allowed |
| `second-reboot.toml` with four members, on twelve cores | The longest wait was 5,198 ms, of 8,000 allowed |
| A lost region, with two spares | Both stood in by themselves, and all 7,200 questions were answered |
| One receiver whose host is off | Its sender's other mail kept to about 100 a second while 1,274,000 messages waited. All 1,821,000 arrived in the end |
| 2,000,000 idle agents, on eight cores | They were created at 50,000 a second or more, with no refusal |
| Agents that retire at once, on heaps of 512 MiB | [4,819,000 names at a steady rate](retired-names.md#what-it-gave), after which memory was short |
| `dark-region --full MIB=1024` | **Failed:** it [drained at 35,500 a second](spill-file.md#runs), of 50,000 required. Its other limits held |
