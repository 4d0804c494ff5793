# The simulator

## Problem

The promises fail only in rare interleavings, and only lanes, parcels and restarts had been model-checked. A failure on
real processes cannot be replayed.

## Choices

**What the checkers see.** They could read depots' state after each event, or only what agents and clients see. Reading
state finds a fault sooner, but ties every checker to the depot's classes. Each turn instead attaches an account of itself,
which is seen only if it commits, and no two runs of a handler use the same ids. The depot's storage was then rewritten and
a two-commit path added without a change to any checker.

**Blocking handlers.** The first version delayed a handler's result instead of blocking it. The host watches the running
step, so it would never have seen a hang. Handlers that may block now get a virtual thread that takes strict turns with the
world. The others run inline.

**Some faults for each seed**, not all, and likewise the agents' habits, so that one kind does not hide another.

## What it found

The expectation was many failing seeds. Random seeds found no fault in the core; those that failed were the harness's own
errors:

- It retried for ever a drain of every host, which the roster rightly refuses.
- It left a replacement server's clock two hours behind, so lanes rightly stayed.
- Its last audit closed a lane while a client was opening it, and then expected the old number (4 seeds of 4,000).
- That audit also took a read refused by a late pause for a failure (1 seed of about 14,000).

Scripted scenarios and reading found four faults, all at sizes that a seed's small load never reaches:

- An outbox capped at 20,000 messages reached 46,080, since a host runs 256 turns ahead of its word of a backlog.
- A mailbox overshot its cap by the mail that was proposed and not yet applied.
- Sixteen letters for a name that did not exist kept the same sender's later creation of it from being transmitted.
- A full mailbox answered "full" even after retiring, so nothing but new code ended two flooding agents' deadlock.

## Passing seeds proved less than they seemed to

In the first run of `scripts/mutants`, seven removals went unnoticed or were "caught" only by the audit's error above:
acknowledging before the sync, both confirmations of leadership, three clauses of the restart rule, and the spread over
regions. Syncs were too quick for a blackout to catch every member with an unsynced write, and a deposed leader was seldom
reachable by a client. Two aimed faults, `BLACKOUT_WHILE_SYNCING` and `LEADER_CUT_OFF`, closed two of the gaps, and
direct tests closed the rest. Voiding a vouching was caught by seed 22 in one run and by none of 300 in the next, so it has
a direct test too.

## Twenty thousand seeds, for 0.2.0

On commit `5e8346b`, `./hopmail sim --seeds 1-20000 --paths` passed every seed: 104 simulated hours, in about an hour of CPU time.
The counts below are of that run. Commit `2cda82b` passed them all too.

| Path | Seeds that took it | Times |
|---|---|---|
| Messages applied | 20,000 | 28,241,938 |
| Saved by their own turn (two commits) | 19,465 | 6,564,354 |
| Handed to a host, then saved by themselves | 18,349 | 849,809 |
| Outside mail shown to a host before it was saved | 19,999 | 5,018,757 |
| Repeats recognised | 17,833 | 1,756,404 |
| Mail in doubt | 11,823 | 141,343 |
| Lanes forgotten | 19,498 | 6,036,351 |
| Mail returned | 17,357 | 1,468,860 |
| Hops between depots | 17,513 | 2,546,277 |
| Pointers followed | 17,422 | 3,107,026 |
| Pointers expired | 17,516 | 1,627,319 |
| Turns fenced | 19,749 | 5,902,499 |
| Agents recovered from a failed host | 8,927 | 66,749 |
| A kill with a parcel committed and unacknowledged | 1,668 | 2,056 |
| A breaker fenced an old incarnation | 2,941 | 4,647 |
| An effect's outcome was unknown | 10,192 | 26,293 |
| Old disks | 6,263 | 14,117 |
| Empty disks | 6,141 | 14,166 |
| Damaged disks | 6,363 | 14,604 |
| Servers added | 3,677 | 5,076 |
| Servers replaced | 6,546 | 9,643 |

## Twenty thousand seeds, for 0.3.0

On commit `d06e631`, after depots came to keep agents as bytes, every seed passed at the first try: 103 simulated hours. Four machines of
8 cores took 5,000 seeds each, in 251 to 389 s. All 84 rule removals were caught. Commit `78a1798` passed both checks too.

| Path | Seeds that took it | Times |
|---|---|---|
| Messages applied | 20,000 | 27,976,818 |
| Saved by their own turn (two commits) | 19,373 | 6,669,002 |
| Handed to a host, then saved by themselves | 18,297 | 852,435 |
| Outside mail shown to a host before it was saved | 19,996 | 4,856,979 |
| Repeats recognised | 19,378 | 2,088,178 |
| Mail in doubt | 10,040 | 87,599 |
| Mail probed for | 15,370 | 261,077 |
| Lanes forgotten | 19,455 | 6,109,344 |
| Hops between depots | 17,470 | 2,616,144 |
| Pointers followed | 17,254 | 2,043,936 |
| Pointers expired | 17,470 | 1,629,215 |
| Turns fenced | 19,940 | 5,775,452 |
| Agents recovered from a failed host | 8,210 | 51,860 |

A fleet of 5,000 hosts now sends 27.3 frames between servers for each host and second, where `c3f212e` sent 33.1. At 50,000 hosts it is 29.8 against 35.3.

## A large fleet, before the two-commit path

`./hopmail sim --hosts N` on commit `e6d068b`:

| | 5,000 hosts | 50,000 hosts |
|---|---|---|
| Servers, groups | 20, 41 | 200, 401 |
| Messages applied, for each host and second | 5.8 | 5.7 |
| Frames on a host's links, each second | 30.8 | 30.6 |
| Bytes on a host's links, each second | 1,856 | 1,885 |
| Most links of a host | 3 | 3 |
| Frames between servers, for each host and second | 29.8 | 32.0 |
| Leaders' announcements, for each host and second | 0.3 | 3.2 |
| Most links of a server | 1,158 | 2,497 |
| CPU time to simulate | 1 min | 13 min, with `HOPMAIL_JAVA_OPTS=-Xmx10g` |

## Rule removals, for 0.2.0

Before 0.5.0, 160 of the 312 removals were run, on a machine with little time to spare, and 157 were caught. Of the others, `level-outlasts-its-era` now names a test that catches it, and `CreationTest` was
strengthened for `creation-carries-recalled-mail`. `leaving-forgets-log` still survives, probably because the later rule against bad disks prevents its test's election too. Not run were 56 of the 62 that need seeds, and most of those
for feeds, sources, broadcasts, restores and canaries.

On commit `2cda82b` all 39 removals of that time were caught. The rows that were added later give what caught each when it was written.

| Mutant | Caught by |
|---|---|
| `commit-on-minority` | seed 2: an invariant |
| `ack-before-sync` | seed 3: `Progress` |
| `saved-before-commit` | seed 1: `Progress` |
| `partial-turn` | seed 1: `Progress` |
| `unconfirmed-read` | seed 27: `OneIncarnation` |
| `unconfirmed-absence` | `MailScenariosTest` |
| `old-attachment-commits` | seed 1: `OneIncarnation` |
| `attachment-reused` | seed 4: an exception |
| `any-copy-kept` | `HopScenariosTest` |
| `clock-is-sequence` | seed 23: `Progress` |
| `frozen-agent-saves` | seed 1: `Progress` |
| `lane-forgotten-by-time` | seed 1: `AppliedOnce` |
| `no-floor` | seed 1: `AppliedOnce` |
| `vouching-never-expires` | `LaneRuleTest` |
| `value-not-read-back` | `RoundTripTest` |
| `no-gap-check` | seed 1: `NeverLost` |
| `shortcut-overtakes` | seed 3: `SenderOrder` |
| `express-leaves-no-lane` | seed 1: `AppliedOnce` |
| `number-reuse-saved` | seed 2: `Progress` |
| `two-clients-one-name` | seed 18: `NeverLost` |
| `unknown-name-returned` | seed 2: `NeverLost` |
| `buried-with-lanes` | seed 44: `NeverLost` |
| `parcel-lands-twice` | seed 1: an invariant |
| `pointer-expires-by-time` | `HopScenariosTest` |
| `coil-retried` | seed 9: `EffectsOnce` |
| `expired-after-release` | seed 1: `EffectsOnce` |
| `effect-follows-agent` | seed 1: `EffectsOnce` |
| `late-attempt` | seed 1: `EffectsOnce` |
| `restart-trusted` | seed 17: `NeverLost` |
| `unverified-majority` | seed 21: `NeverLost` |
| `unnamed-vote-counts` | `RestartRuleTest` |
| `match-survives-restart` | seed 1: `Progress` |
| `verified-by-any-commit` | `RestartRuleTest` |
| `vote-for-any-boot` | `RestartRuleTest` |
| `snapshot-sees-later-mail` | seed 12: `AppliedOnce` |
| `evidence-ignores-log` | `ResumptionTest` |
| `evidence-ignores-vote` | `ResumptionTest` |
| `witness-ignores-boots` | `ResumptionTest` |
| `witness-ignores-voters` | `ResumptionTest` |
| `witness-ignores-snapshot` | `ResumptionTest` |
| `members-share-a-machine` | `PlannerTest` |
| `members-share-a-region` | `PlacementRuleTest` |
| `fragile-depot-placed` | `PlannerTest` |
| `no-checksum` | `FileStorageTest` |
| `failed-sync-ignored` | `FileStorageTest` |
| `any-disk-format` | `FileStorageTest` |
| `any-wire-format` | `NetworkTest` |
| `preview-unchecked` | `MailScenariosTest` |

## A large fleet

`./hopmail sim --hosts 5000` runs a fleet without faults, with every checker, two agents to a host and 250 hosts to a
district. It counts over three simulated seconds. These counts are of commit `2fcaf0a3`, and `--json` gives them for each kind of frame.

| | 5,000 hosts | 20,000 hosts |
|---|---|---|
| Servers, groups | 20, 41 | 80, 161 |
| Messages applied, for each host and second | 5.7 | 5.7 |
| Frames on a host's links, each second | 25.2 | 25.0 |
| Bytes on a host's links, each second | 2,138 | 2,181 |
| Most links of a host | 3 | 3 |
| Frames between servers, for each host and second | 29.8 | 33.6 |
| Of those, bulletins | 1.1 | 3.7 |
| Leaders' announcements, for each host and second | 0.3 | 1.1 |
| Most links of a server | 1,099 | 1,216 |

A host's costs do not grow with the fleet. Announcements grow with the square of the number of groups, and so do bulletins, up to 2,000 a second
from each leader. Both wait to share other frames' packets. The larger run was made with `HOPMAIL_JAVA_OPTS=-Xmx9g`.

## A story that did not repeat

`SlowServerTest` failed once on a fresh machine, though its seed is fixed. The first guess was the order of `Set.of` or of a hash table of objects, which differs between JVMs. That was wrong.

| Experiment | Result |
|---|---|
| Search the simulator and its tests for clocks and unseeded numbers | One: the tests' large values came from `ThreadLocalRandom`. Eleven classes used them |
| Run every simulator test on a JDK whose collections log each pass over a `Set.of`, a `Map.of`, or a hash table whose keys are not strings or numbers | About 50 places. Each one's keys hash by value, or its result does not depend on the order |
| With seeded values, compare each test's fingerprint between two runs. They differed in collector, processor count, identity hashes, time zone and order of classes | All 1,952 were equal. The 300 random seeds ran only once |
| Run the failing story with 91 other seeds for its values | In 6, the depot stayed on its thin line for 35 to 255 s. That was [the planner's fault](placement.md#wrong-guesses) |

The test was right, and is unchanged. Pinning the JVM's hashes for tests was the other option. It would have hidden such faults instead of showing that there are none, and needs the JDK's internals.
