# The tests that changed for 0.8.0

A model that wrote none of these changes read their diffs since `06001c99`, and asked what passes now that did not. The verdicts are model-labelled.
It read no test that was only added, except `EventsOnce`. It ran the station's seeds, the judge and some mutants, but no fault script. Nobody else has checked its repairs.

## Checkers and judges

| Test | Verdict | What passes that did not |
|---|---|---|
| `EventsOnce`, with a standby and a coarse clock | **Weaker**, and it hid a bug. Mostly mended | It checked neither order nor loss. On `c1bd4d73`, seed 153 delivers an event 8 s after later ones. Ticks must now come in order, and one that lacks events needs a gap beside it. Order within a tick is still unchecked. The bug [is still open](#what-the-stricter-check-finds) |
| `EventsOnce`, with a failing disk | **Weaker**, partly mended | An event that the disk refused may come late, as in seed 197 on that commit. Any later gap excused it. Now the gap must come before the next event that is in order |
| `EffectsOnce` | Stricter for holds and unknown outcomes, **weaker** for the new refusal | "Holds could not be checked" is accepted of any command that is 2.5 s old, or once a clock was set. It does not ask whether the roster was silent. `hopmail verify` does |
| `Deadlines` | Stricter for late commands, **weaker** for early ends, by design | Two servers' clocks may end a duration. The promise changed so |
| `SourceSimulation`, `StepSimulation` | Stricter | Nothing |
| `hopmail verify` | **Weaker**, by design | The new refusal, outside calm spells |
| The judge's line E23 | **Weaker**, by design | An end that most servers' clocks showed. Its case in `test_judge.py` was left failing. It now has one clock that shows the deadline |
| The judge's `UNKNOWN` for unchecked holds | **Weaker**, now mended | It was accepted at any time. Servers must now have been failing. No record has had such a case yet |
| The judge of spools and streams | Stricter | A gap for a removed host. That host's lost events now need one, and old jumps must be told |
| The record check's layout `upgrade` | Rightly obsolete in part | It no longer tries an order of the new level too early. The steps that went were level 8's |

## Tests, rigs and mutants

| Test | Verdict | What passes that did not |
|---|---|---|
| `HoldUpgradeTest`, `UndeclaredReceiptsTest`, three tests `theReleaseBefore…`, two of `RollingUpgradeTest`, level 7 in `CarriedBacklogTest`, and two mutants | Rightly obsolete | No cluster runs at level 7, and level 9 adds no action |
| `SourceUpgradeTest` | As strict for stored marks, in `OldMarksTest` and `SourceNamesTest`. The rest is obsolete | Nothing at a level that runs |
| `aRestoreThatLandsANewborn…` | **Weaker**, now mended | At levels 8 and 9 it told nothing, and `restore-lands-at-newest-level` survived. It now uses a rule in which they differ |
| `SteadyClockTest`, `DeclaredCommandsTest`, `aJumpOfEveryClockEndsACommand` | **Weaker**, by design | Most servers' clocks end a duration. Each demands the exact outcome |
| `aHostThatFreezesAfterItsLastCheck…` | Another claim | It was an expected failure, and now tests that the device is blocked. The late write is still a known issue, with no test |
| `LostTimeTest.aShorterPause…` | **Weaker** on serving and stricter on data, by design | A stall after a suspension of 1 to 10 s |
| `WitnessTest` | As strict | Nothing. The case that still fails is an expected failure |
| `LargeLoadTest` | **Weaker**, by design | A slower first load on a line, which is now probed |
| `SourceEpochsTest`, `RandomRestoresTest`, `HoldInForceTest`, `AgentLoaderTest`, `TailRulesTest`, `HeldGrid` | As strict | Nothing. Their scenes follow new rules |
| `HoldLoopholesTest`, `RightsTest`, `KitTest`, the console's tour | Stricter | Nothing. `KitTest` had demanded the bug |
| `WireTest`, `Iec104Test` | Stricter | Interrogations after a command, without which nothing is confirmed |
| `NeoScadaTest` | As strict | Nothing. Its count follows the new mock, and all events must come on one connection |
| The simulator's `Disaster` and `Administrator` | Slightly **weaker**, and on no author's list | A restore's last tries meet no damaged spill file and no restart for an upgrade. They claim a healed cluster, so that is right. An order to finalise may be refused as invalid |
| `SimSpoolDisk.full` | **Weaker** in `SpoolTest`'s seeds | They no longer leave part of a failed append. The station's seeds do |
| `SiteOperator`, `SplitSitesTest` | As strict | Nothing. A calm failover overrides the hosts only if some were lost |
| Mutants that follow the code | As strict | Nothing. All of the 16 other changed or new ones that were run are caught |

## Scripts

| Script | Verdict | What passes that did not |
|---|---|---|
| `both-sites-fail-over` | Stricter | Nothing. It demands the refusal, and the audit entry of `--without-hosts` |
| `salvage-keeps-dropped-sites-map`, `salvage-drops-kept-sites-hold` | As strict | Nothing. They need the flag to make their split, and their checks are the same |
| `other-masters-refusal-passes-for-ours`, `deploy-keeps-awaited-steps`, `old-token-outlasts-revocation` | Stricter | Nothing |
| Five that exit with 3 if leaders lie elsewhere | **Weaker** | One that never sets its scene no longer fails a run. `run-all` fails only if over one in twenty cannot |
| `upgrade-names-refused-formats` | Rightly obsolete in part | `upgrade` no longer scans a bundle, since 0.7.0's hosts refuse the same classes |
| `bridge-that-goes-back-strands-messages`, `finalising-stops-undeclared-source`, `restore-drops-limits-only-when-told` | Rightly obsolete | They need level 7. `old-backup-keeps-approvals-and-sites` replaces the last |
| `on-failure-is-deployed-before-finalising` | Rightly obsolete | Level 9 adds no API for agents. Put it back when a level does |
| `command-past-turn-limit-still-acts` | As strict | Nothing. It had stored its count in a turn with no room, which a right system refuses |
| Those that name another release or level | As strict | Nothing |

## What the stricter check finds

The changes were read up to `403f1cab`. There, 798 of the station's first 800 seeds pass, and so do the 40 that `StationSeedsTest` runs. Both failures have a standby, and [have since been fixed](bugs/sources/standby-reorders-a-ticks-events.md).

| Seed | What happens |
|---|---|
| 398 | An event comes after one of a later tick. The loosened check passed that |
| 648 | Two events never come, and gaps stand in their place. With sound disks the check allows that only for events that have an equal |

## Changes since `d2eb09bd`

Another model that wrote none of these read them. Nobody else has checked its repairs. It ran no fault script and no mutant.

| Test | Verdict | What passes that did not |
|---|---|---|
| `judge_spools.py` | **Weaker**, by design, and narrowed | A gap before an agent's first event, after an upgrade. The manual promises that only of a host that has run 0.7.0, so one that is added later has lost the excuse. The older excuse for a killed host covers nearly every host anyway |
| `SimHost` | **Weaker**, now mended | It never forgot a server. A real host saves only its depot's last ones, and so does this one now |
| `StationSimulation` | Stricter | Nothing. An event may be late only once a spool was emptied, and order within a tick is checked |
| `SpoolTest` | **Weaker**, now mended | The expected failure for a disk of which the roster never heard was deleted, though that issue is still known. It is back. Two others became tests with exact results |
| `GatheringTest`, `RelaysTest`, `WeakLeaderTest` | **Weaker**, partly mended | They turn short gaps off, which are on by default. With them on, each fails one check narrowly: 50.1% of the packets for under 50%, a delay of 76 ms where its scene needs 80, and a gap that ends shorter than it began. `WeakLeaderTest` now runs both ways |
| `UnevenProcessorsTest` | **Weaker**, by design | One stopover of under 3 s. It now also demands one depot on each server at the end |
| `PlacementPlannerTest`: a round's budget | **Weaker**, by design | 25 changes of which 12 are copies. A copy had counted twice. The manual says so |
| The same: slow processors | **Weaker**, by design | One keeps its depot until mail is late, and only its turns can bar it. No test asks any more whether an heir could carry a surge, since that rule went |
| The same: a shelter's own depot | **Weaker**, and its name does not say so | Its load fell from 90% to 80%. At 90% the shelter's own depot now moves during the copy, since that counts as late mail |
| The same: passing slowness, and starved members | Slightly **weaker** | Heirs may be put in another order, and homes may move in the same round. Still nothing is copied |
| The same, and `WithheldTimeTest`: stopovers | As strict, in scenes that follow the rule | They now make mail late first, and the old scene demands a copy. No test has many starved leaders without heirs whose mail is not late |
| `RandomSurveysTest`, `OneVerdictTest`, `WireTest`, `dead-restore-returns-through-emptied-server` | As strict or stricter | Nothing. The script's body has moved to `lib/`, and `WireTest`'s old scene to a test of its own |
| `WithheldTimeTest`, `PlannerTest`, `StepsTest`, `faults/known.txt` | Stricter | Nothing |
| Mutants | As strict | Nothing. One has moved to another test, and a new one has taken its place |
| The other rigs and tests | As strict | Nothing. They gained cases, arguments or another address range |

The record check failed on `18d3a575` with seed 84117, on three cores where it needs seven. Only progress was broken: after `handler_exits` an innocent agent had lost six hosts in a row, and rested for 135 s.
The run ended before its restore. On the same cores `d2eb09bd` was late after the same episode, and recovered after 168 s.

In the layout `upgrade`, seed 84118 on `bd2307a9` broke only I11, 60 times. Each was a replay that did not report a jump with 16 later ones, while a server still ran 0.7.0, which keeps no more.
The judge had lost that excuse for every release. It has it back for that time alone, which is **weaker**, and [right](#two-changes-that-lacked-a-second-reader). The same record then passes.

## Two changes that lacked a second reader

A model that wrote neither read them.

| Test | Verdict | Why |
|---|---|---|
| The judge's excuse for I11 during an upgrade | **Weaker**, and right | 0.7.0 keeps 16 gaps (`Progress.MOST_GAPS`), and no new code can change its answer. The excuse covers only a `duplicate` that names no jump, and ends with the last server's restart. `test_judge.py` has both sides. It does not ask which server led, and it counts later jumps when they are sent, not when they are saved |
| `ShortGapsTest`, from 0.7 to 0.75 | **Weaker** for one leader, and stricter for the rest | The change of the product did break the old bound: a half-busy leader's median is now 0.704 of the usual. That is a small cost, which the commit did not state, and a further loss of 0.045 would now pass. The new case has 0.485 against 0.55, and the bound on reported load went from 8 to 6. No promise rests on either |

## Changes since `584301ab5`

Another model that wrote none of these read them, and its verdicts are model-labelled. Nobody else has checked its three repairs.
It ran those three and one mutant, and nothing else. [What is still loose](predictable-ci.md#what-is-still-loose) has the rest.

| Test | Verdict | What passes that did not |
|---|---|---|
| `StationSeedsTest` | **Weaker**, now mended | A sixth story had given most seeds another story. The first 40 have their own again, and pass. Eight more tell the new one |
| `HopmailTest` | Its timing had changed, now mended | It gave a TLS handshake 5 s, which a crowded machine can miss. It has the default timeout again |
| `parallel-roster-orders` | **Weaker**, partly mended | The 17 s bounded each call alone, so an order could lose to others for minutes, [as it once did](late-http-orders.md). They now bound all its calls together, but not the script's random pauses. One run took 4.5 s, and 10.1 s with those |
| `restart-during-waiting-move-stays-down` | **Weaker** on its scene | An alert that takes 150 s, where it had 40. It also exits with 3 if a server that the host cannot reach took over its depot |
| `arrange_leaders` | **Weaker** | If eight restarts do not help, its script exits with 3, where it failed the run |
| The record check's `SLOW` | **Weaker** | A stall on cores that are under a tenth idle exits with 3, which `run-all` allows. A hang that spins looks the same |
| `restore-killed-at-each-step` | Slightly **weaker**, and right | A standstill that begins late. It must still say to run the restore again, and that must work |
| `SpoolTest`, four tests with a standby | **Weaker**, by design | A gap before a takeover's first event, though nothing was lost. The results are still exact |
| `SpoolTest`, a second report after a restart | Stricter on repeats, **weaker** on loss | It had demanded the bug. For five minutes a new change in the other form is now a gap. `SpoolTakeoverTest` has both sides |
| `caught-wait-limit-pauses-agent` | Another claim, and as strict on it | An earlier turn's questions [no longer count](bugs/mail/question-for-each-waiting-message-pauses-agent.md), so it asks all 10,001 in one turn |
| The control of `restore-onto-new-machines` | Rightly replaced | It demanded that old servers go on serving after a take-over, which 0.7.0 forbids. They must serve after the refused restore, and stop and keep their data after the other |
| `UnformedGroupTest.itIsNotMovedButGivenOtherFounders` | Rightly replaced | Its founder is stopped first. Replacing one that runs [was the bug](bugs/log/removal-races-a-depots-founding.md), and two new tests cover that |
| `BlocksTest` | As strict | A record whose preface is damaged, read as at level 8. The damage must still be reported |
| `WireTest`, three tests of reads | As strict | Nothing. A read in doubt now waits, and they check that same read's value |
| `KnownBlameIssuesTest`, `SuspensionTest`, `LongListsTest`, `ShortAlertsTest`, `ThinLineTest` | Stricter | Nothing. Eight expected failures must now pass, four of them in `SharedBlameTest` |
| `EventsOnce`, `EffectsOnce`, `Progress`, `SourceSimulation` | Stricter | Nothing. No event may come late after a spool was emptied, and the other excuses now need evidence |
| `RelaysTest`, `FleetFailoverTest`, `SupervisorCallerTest`, `host-without-code-is-called-healthy`, `grant-limits-every-route` | Stricter | Nothing. They have their full load, checks or trigger |
| The judges of deadlines and holds | Stricter | Nothing. A late call has 0.3 s, where it had 3 s, so a host that stalls that long before its write fails a run |
| `fast-leader-expires-at-restart`, `deposed-leader-calls-host-safe`, `recall-ends-broadcast-early`, `status-healthy-while-agents-are-stranded` | As strict | Nothing. They try harder to set their scenes |
| The plant `false receipt`, `RandomSurveysTest`, four mutants, and the other tests and rigs | As strict | Nothing. They follow the code, or gained cases |
