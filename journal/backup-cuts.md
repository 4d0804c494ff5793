# Backing up a running cluster

## The problem

A backup needed every server stopped, so a utility would take images of running disks instead. Those are of different moments, and
restoring them lost mail in silence. The goal was one consistent cut at full load, with no message waiting over 1 s and p99 at most half as high again.

## The options

| Option | Verdict |
|---|---|
| Pause all groups while each notes its position | One slow or leaderless group would hold up all mail |
| Find an even point afterwards, from the positions that 0.4.0 logged | It costs a frame for each entry and peer, for ever. `Have` carried no position, and the model then loses an agent |
| Chandy and Lamport's marker, as a number on entries and frames | Chosen. Senders keep mail and parcels until they are saved, so no channel has to be recorded. It costs a byte or two in each entry |

`models/cut.cpp` is safe in all 2,268,119 states, and each of six weakened rules fails.

## Smaller decisions

- **The number rides in the frame**, until its link's other end has acknowledged it. A separate frame ahead would rest on links' order, which no other promise does.
- **The roster has no number.** Its part of a cut ends at an entry that commits after all others have ended theirs. With a number, one backup could end it too early for another.
- **Logs are appended to, and a manifest names a prefix.** Files that are written once would be one for each group and second under `--follow`.
- **`latest` names the newest manifest.** Otherwise losing that would silently verify an older cut.
- **Single backups and earlier eras are never pruned.** A `--follow` that was pointed at a year of nightly cuts, or that went on after a restore, would delete them in ten seconds.
- **`verify` does not check mail between groups.** Checksums already tie each file to its cut, so only a bug could make lanes disagree, and the simulator checks every letter. A false alarm would block a restore.
- **A single backup cuts first.** On 80 servers whose logs grew by about 260 MB a second, a backup that could read 190 copied 23 GB for 2 GB of state, and ended only after the load, at 142 s. Copies that had caught up went on following their logs,
  which left the last groups no line, and added groups made it start again. Now each member keeps its snapshot, the cut is taken at once, and each copy ends there. That has run only in the simulator, with a line of a third of the logs' rate.
  Following stays as the fallback, since a state that takes longer to copy than members can keep their logs needs it.
- **A cut does not wait for a copy that is outrun.** At first members held nothing for a backup, and a cut waited until every copy had caught up. A log that grew faster than its copy then [prevented any cut](stuck-or-slow.md#the-checks-own-load-grew).
  Larger or overlapping reads only move that limit. Now such a cut is taken at once, which fixes how much is left to copy, and the member puts off its snapshots within the bound that it has for a lagging follower (`DistantBackupTest`).

## What went wrong

Each figure is one run of `chains.toml` at 270,000 messages a second, as described [below](#how-long-it-takes). Compare only within a row.

| Version | None: p99, worst | One backup | `--follow` |
|---|---|---|---|
| First | 13.9, 24 ms | 24.9, **1,063** | 32.2, **4,092** |
| With marked mail delivered | 13.9, 27 | **45.8**, 93, and unfinished after 20 s | 18.5, 36 |
| With the newest snapshot and a pace above the log's rate. A busier machine, and the backup in memory | 24.1, 52 | 28.3, 49 | 22.3, 40 |
| The same, on a quiet machine and the servers' disk | 14.8, 49 | 18.9, 53 | |

A depot's leader takes envelopes only as bytes, and dropped one that came decoded inside a marked frame. Its sender repeated it a second later, so 400 simulated
seeds saw nothing wrong. Only the bench did. `BackupTest.mailThatCarriesANumberNeedsNoRepeat` now covers it.

The first pace was 100 MB a second in all, which is just the rate at which that workload's logs grow. The likely result was a lost race with members' snapshots and then
an unpaced burst, though that was not traced. Now only what a read gains on the log is charged, and the follower with the newest snapshot is chosen. The two were not measured apart.

Four mutants outlived 150 seeds: a number that is told only once, an entry that stays open as the number rises, a cut at the lowest number, and a read of uncommitted entries. Each has a scripted test.

## How long it takes

These are single runs of `experiments/backup` on a shared 32-core virtual machine, which ran the servers, hosts, load and backup together. Each workload has 200,000 agents.

| Workload | Size | `backup` | `backup verify` |
|---|---|---|---|
| `steady.toml`, at a tenth of its rate | 2.9 GB | 35 s | 20 s |
| `chains.toml`, at 270,000 messages a second | 1.5 GB | 15 s | 12 s |

A restore of `steady.toml`'s agents alone, which are 1.5 GB with almost no log, took 38 and 46 s in two runs, the first with a heap of 1 GiB. Four servers, four
hosts and the command shared 4 cores and one disk of that machine. Of the 46 s, checking took 22, sending 18, and loading 6. A log adds the time to replay it three times.

Latency is over 20 s of `chains.toml` at that rate, with the backup's folder on the servers' disk. Each row compares two consecutive runs.

| Beside it | p99 without, ms | p99 with | Worst without | Worst with |
|---|---|---|---|---|
| One backup after another | 14.8 | 18.9 | 49 | 53 |
| `--follow` | 13.9 | 18.5 | 27 | 36 |

There `--follow` cut each second. On a busier machine its cuts drifted to 4 s apart. The `steady.toml` and `--follow` runs came before the [last change to the pace](#what-went-wrong).
