# The tests that changed for 0.6.0

A model that wrote none of these changes read those from `eaa38bd3` to `d68a6816`, and asked what passes now that did not.
Nobody else has checked its repairs. With them, seeds 1-300 and the edited JUnit tests passed.

| Test | Verdict | What passes that did not |
|---|---|---|
| `EffectsOnce` | Weaker, narrowed | Any shared command could end unknown after a restore. Now a sent one may only if its outcome says that a lock withheld it |
| The simulator's audit | Was weaker, mended | Any unreadable spill file. Now only one on a server that the simulator has damaged |
| `RandomRestoresTest` | **Weaker** | A whole lock on any restarted host, as the new rule demands. A lock on a device commanded before the cut, in a session that the roster had not heard of. A final unlock of everything could also hide a stuck device, and now follows that check |
| The record check's restore | **Weaker** | A whole lock on a host that started after the last healing before the backup. If all are locked, the unused device is unlocked before it is tried |
| The record check's upgrade | Was weaker, mended but not run | It sought an error on the standard output, so an order that was obeyed too early passed |
| `FailingSeedsTest`, deleted | **Weaker** | Level 7 shifted its seeds. No quick test pins the observer's order or the audit's fix. Seed 3407 of `KnownIssuesTest` has a scenario in its place |
| Tests of level 5 | Were weaker, mended | No test forged an action of level 7, and level 5 is still read but had lost its listing. Both are back |
| `rolling-upgrade`, and the deleted `on-failure-is-deployed-before-finalising` | **Weaker** | No real process refuses a jar that is too new, as level 7 adds no API. `RollingUpgradeTest` and `ApiUseTest` each cover half. Limits and load are the same |
| Mutants | **Weaker** | Seven patches no longer applied, which stopped all. Three are mended, and one replaces four of dead rules. Nine were run and are caught, `source-replay-acts-again` only since its test takes the backup later and waits for a repeat. The canary's wait for a leaver has none |
| `faults/run-all` | Stricter, but for two cases | A turn never picks `long-outage-unchecks-hosts-clock`. Two scripts may say that the machine is too slow, which now fails no kind of run |
| `LeaseTest`, new in this release | **Weaker** | A first attempt on a long line has 5 s to start, not 3, since it now asks for its lease |
| `RestoredCommandsTest`, `CommandFileTest`, `restore-keeps-old-devices`, `WitnessTest`, `SenderTest`, `SourceTest`, `MqttBridgeTest`, `CanaryTest` | As strict | They expect the new rules' answers |
| The simulated topic | **Weaker** | Its records now have times, so no seed replays records without them |
| `MqttWireTest`, new in this release | As strict | It waits until the subscription is confirmed before it breaks the line |
| Scripts with new flags, moved tests, new signatures | As strict | Nothing. `old-cluster-serves-beside-restored-one` accepts a refusal, as before |
| `RaftSimulationTest`, `OneIncarnation`, `restore-after-growth-deletes-groups` | Stricter | Nothing. Only the 200 new, slow seeds have more time |

## From `ff399981` to `79573869`

This too is a model's reading, by one that wrote none of these changes. It ran only what the table says.

| Test | Verdict | What passes that did not |
|---|---|---|
| `LostFutureTest` | Was lost, mended | A new test of that name overwrote it. It is back as `DiskFromBeforeRestoreTest`, and passed. No other test's name has gone |
| `BlameTest`, and other deadly handlers | **Weaker**, with its promise | They now crash their host, which leaves evidence. An agent that gets its host killed is never paused, and `LostHostsTest` demands that it waits ever longer. Counts are the same, and one case runs only at level 6 |
| `SteadyClockTest` | **Weaker** in time | An expiry may be told after 61 s, not 42, since a command is held while clocks disagree. It must still never act |
| `RandomRestoresTest` | **Weaker** in one way, stricter in two | A whole lock on a process that the roster had not answered before the backup. Every changed process must now be locked, and all must work after the last unlock |
| `DiskQuotaTest`, returned mail | Replaced, as strict on the quota | The first sender may now finish, and must. Another must be held, but has until it rests, not 30 s. The new mutant `returned-mail-is-free` is caught |
| The alert for rejections in two districts | Narrower | It calls the merge itself, so a status that stopped merging would pass. It was an expected failure before |
| `SourceReceiptsTest`, `MqttBridgeTest` | As strict | Their positions moved past the records that an agent now compares. A missing agent's record must arrive |
| Scripts and tests that vouch for a command's path | As strict | Nothing. The word only takes away a refusal, which most of them count as a pass |
| `Progress`, `Rig.copies`, `MemoryBudgetTest` | As strict | They count the same residents as before, ended ones too |
| `RevocationTest` | As strict, in another setting | Its hosts are dead, so that the member with the old map leads. The assertions are the same |
| `RaftTest`, `WaitsEndTest`, `WebhookBytesTest`, `WholeCuts`, `damaged-end-passes-for-torn` | As strict | They are exact about the new answer or format. `WaitsEndTest` passed |
| `StolenHostKeyTest`, `full-mailbox-stops-the-bridge`, new in this range | Mended by their authors | The first ignores sessions that an election began. The second denies a creation, and no longer tries to fill a mailbox |
| First messages in both judges, take-overs from running servers, former expected failures | Stricter | Nothing. `python-reads-raw-state-as-number` was still excused though it passed, and is now unlisted |
| `overlapping-restart-strands-waiting-messages` | As strict, by another model | It also goes on once the new bridge says that it waits. Its verdict is the same |

## Checks that were made strict again

The same model made these changes, and nobody else has read them.

| Check | Change | What was seen |
|---|---|---|
| `Deadlines` | It counts from a turn's true start, less what some clock has been behind | Seeds 1-300 passed, and `turn-time-is-stale` is caught. With no excuse, a seed whose clocks were set back failed |
| `WitnessesHeard` | A lost entry is forgiven only once its receiver has synced it | Its 60 seeds passed |
| `DamageMeetsCheckersTest` | It replaces `FailingSeedsTest`, without seeds | Each case failed with its fix removed |
| `RaftTest`, `RestoreRulesTest` | One rejoining member beside two old disks. A stranded command ahead of a withheld one | `leaving-forgets-log` and `withheld-hides-stranded` are caught |
| `stranded-command-behind-withheld-one` | It counts the refusals | It and its control passed |
| The record check's canary | Poison stops only for its share, and only after the fault | Four episodes passed. Only two agents get poison, so some bundles have both in their share |
| `verify --overload` | Two agents of 2 MB must hop under the floods | One run with one power cut passed |
| `faulty-servers.toml` | p99 is bounded under slow disks, and in both gaps | On crowded cores every bound failed, old and new. At a third of the rate the gaps held, with 79 and 734 ms. Slow disks gave 1,509 ms against 900, and missed the old bounds too |

## Tests that failed now and then

| Test | Cause | Change |
|---|---|---|
| `broadcast-counts-discarded-mail-as-reached` | By reading: a slow receiver has room again after each turn, so its mailbox is full only for moments | The receiver waits at a gate. It and its control passed, and it failed on 0.5.0 |
| `checkpoints-scatter-agents` | On one core a thread waited up to 4.9 s for it in a round, so the `overloaded` alert was true | None. Excusing that alert when a thread had waited a second for a core was tried. A second reader undid it, since a server that wastes its cores would pass too. Give the script its four cores |
| `ConsoleTest` | The lost server is still unexplained. It passed on six crowded cores and on two | Its agent stored JSON as `byte[]`, which now reads as bytes and failed the tour. It stores typed values |

## From `ada0f6c9` to `5a36b44e`

A third model, which wrote none of these changes, read them. It ran what the tables say and the tests that it edited. Nobody else has read its repairs.

| Test | Verdict | What passes that did not |
|---|---|---|
| `SimRestore`, `Administrator.resume`, `ops_site.try_restore` | **Weaker**, partly mended | They admit held hosts and servers, so a needless hold passes in seeds and scripts. `RestoreTest.nobodyIsHeldIfTheRosterServes` now covers a plain restore, a second one and a salvage, and fails if every restore holds |
| `RestoreTest.oneServerThatHears…` | Was weaker, mended | It surveyed the servers before its backup, which caused the hold. It admits nobody again |
| `RestoreTest.aHostThatWasRevokedSince…` | As strict | The host is held, and not revoked. Nothing is left that knows which host to revoke |
| `SourcesTest.devicesThatOnlyShareAName…` | **Weaker**, with the rule | A namesake's events with the numbers of the other's forgotten ones, and the same or slightly earlier times, are dead letters now. Saving them would double a standby's. The old case is back as `butEventsThatCouldBe…`, with that answer, and is listed as a limit |
| `StolenHostKeyTest`, moved to `HostFloodTest` | **Weaker**, partly mended | The rule that cut a host off is gone. The new test repeats one stale turn, so the 240 real turns are back, and must each act once. No test bounds edits that are heavy but short on the wire |
| `NetworkTest.norIsAHost…` | Stricter | It was an expected failure. Like its neighbour it watches for 3 s, so a very slow machine could hide the bug |
| `MemoryBudgetTest` | Was weaker, mended | It subtracted the roster's last count, which excused any leak there. It subtracts the first now |
| `LostFounderTest` | As strict | Two cases ask the depot itself, since the audit no longer waits for it |
| `faults/run-all` | **Weaker** in reach, stricter on a retry | A day's commits all run the same 34 to 60 of 594 scripts, and a day with no commit skips its share. A fix meets the script that failed only if it is made on the same day, in UTC |
| `blocked-agents-starve-neighbours`, `moves-back-elect-on-old-disk`, `proxied_site` | As strict | Only their setups changed. The rig drops a closed connection before a request, and repeats none. All three scripts passed. Two of them had first failed to set up, on a build whose new homes could wait for the roster for ever |
| `RaftTest`, snapshots | As strict | The counts are still exact, and leave out the trail's 62 pieces. These cases break no link within the trail |
| `BroadcastTest`, a dead caller | As strict, by the new rule | The courier must be retired too. A new case demands that a recall alone spares a slow caller's |
| `CountedSizesTest`, `UncountedMemoryTest` | Stricter | They excuse only `numberedAtMoves`. The home's case reads its count of living names, and not the total that the budget uses |
| `take-over-misses-a-later-server`, former expected failures, `every-commit.txt`, `known.txt` | Stricter | Nothing |
| `dead-letter-is-delivered-after-all --kill` | Could not run, mended | A paused agent's mailbox no longer fills, so its agent is slow instead. It and its control passed. It failed on `821cc87e`, which has that bug, once a home's wait for the roster was fixed there. `faults/run-all` never gives that flag |
| `MqttWireTest.aBrokenConnection…` | **Weaker**, with the rule | Its first answer now has no session. It no longer demands that a new bridge reports no gap when the broker has one already |
| `drill-spares-the-cluster-in-use`, `StrayServersTest`, `KitTest` | As strict | The take-over must name two more servers. No assertion was dropped |
| Five mutants, `BackpressureTest`, `IdleLinesTest`, `LostCreationTest`, the bridges' tests | As strict | They follow new names and signatures |

### Entries that became limits

| Entry | Its proof |
|---|---|
| A server that goes back in time | Sound, and so is that no bounded trail shows every fork. The figures of 8,192, 256 and one in a thousand are choices |
| A restore relies on your word | Sound: off and cut off give the same silence |
| Raw bytes can be misread | Sound: both runs leave the same snapshot |
| One device can pass for two | Sound only if two devices of one name must both be served. Refusing the second for good would double nothing. The case from before finalising has no failing test. It is a bug again |
| An agent can wait for room | It had none. [One is written now](bugs/memory/timer-waits-behind-held-timer.md) |
| A new depot needs its first servers | It had none, and a depot that holds nothing could be founded anew. It is a bug again, with an expected failure |

### A second reading of the checks that were made strict again

Each is stricter than what it replaced. They were read, and not run again.

- `Deadlines` excuses by the most that any machine's clock was ever behind. So one such clock blunts it for every host, for the rest of that seed.
- `DamageMeetsCheckersTest` finds its moment by methods' names, but fails if it never strikes.
- The record check copies `Canary.includes`, and no test compares the two.
- `faulty-servers.toml` has a bound of 900 ms that the runs above never met.

The deleted `on-failure-is-deployed-before-finalising` can have no exact equal. Level 7 adds no handler or call for agents, and this release does not run at level 5.
But a method that this release lacks takes the same path through the command and the roster. `jar-of-a-later-release-is-deployed` shows that refusal on real processes, and passed with its control.
Only `ApiUseTest` covers an overridden handler.

### New tests that nobody had seen fail

Twenty-one parts of fixes were taken out, one at a time. Nineteen were caught by `BridgeTest`, `SidingsTest`, `MqttWireTest`, `KafkaStartTest`, `OperatorTest`, `InitCommandTest`, `PassesTest` and `LostFounderTest`.
The other two are caught now. The new fault scripts were not tried in this way.

| Taken out | Why it passed | Now |
|---|---|---|
| A listing reads the map again if a parcel has gone to an unused depot | The server that it asked had the new map | In `aClientThatLastSaw…` that server has none |
| The bridge keeps a record new when it comes from disk | Only the files' half had a test | `BridgeTest.aNewRecordFromDisk…` |

## From `737afd97` to `d084a5ab`

A fourth model, which wrote none of these changes, read them. Nobody else has read its repairs.

| Test | Verdict | What passes that did not |
|---|---|---|
| The revert `e09c2fb5` | Was weaker, mended | It deleted a case of `HinderedMoveTest`, and made one of `ShortAlertsTest` an expected failure. Both are back unchanged, with their fixes |
| `delete_disk`, in the scripts' rigs | As strict | A new folder can no longer get the old inode by chance. `second-upgrade-in-place-waits` has that case on purpose |
| `delete_disk`, `SimServer.swapFolder`, `aGroupWhoseDisksWereAllEmptied…` | As strict, but narrow | They drop founding marks too, which keeps each old scenario. So no seed meets an emptied folder with its marks. Only `FoundingMarkTest`, the record check and a few scripts do |
| `KeptDataTest` | Stricter in its count, narrower in reach | Both pointers must exist, where an expired one counted too. Nothing now lets an archive's pointers expire |
| `SourcesTest.devicesThatOnlyShareAName…` | **Weaker**, with the rule | Its second device's clock was moved, since its events were the first's very own. The old input is back as `soAreTheOthersVeryEvents…`, with the new answer |
| `SourcesTest.devicesWithNoTimesThatHaveOnceDiffered…`, deleted | **Weaker**, with the rule | Of its 600 events 301 are saved. The same input is back as `ofTwoDevicesWithNoTimes…`, which is exact about each receipt |
| `StrayServersTest.soDoesOne…` | Stricter at level 7, was weaker at 6, mended | Nothing checked any more that the command names a cut-off majority. An expected failure in `RollingUpgradeTest` does so now, before its last assertion |
| `StrayServersTest.aMajorityThatIsOnlyCutOff…` | Was weaker, mended | Its expected assertion ran the simulator, so a checker's failure would have counted as the known one |
| `StrayServersTest.silentServersThatOnlyTheClusterFileKnows…`, `StraysTest` | Stricter, by the new rule | Nothing. Any two silent servers must now stop a restore, whatever their groups |
| `majority-misses-the-announcement`, new in this range | As strict | Its setup is shared now, and also waits until the command is held |
| `TwoLostFoundersTest`, deleted | As strict | The other expected failure adds no spare, but is refused for the same cause, that no running server has the depot's log |
| `LateNewcomerTest`, `load-keeps-new-member-out`, new in this range | **Weaker**, with the rule | The old server is now killed first. A sound one's replacement need not end under that load, and a new case demands that it does not |
| `StreamedParcelTest.soDoesOneWhoseSnapshot…`, new in this range | As strict | Its backlog went from 14 receivers to 12. It still shows the bug, with 76 MiB against 64 |
| `FirstMessageTest.nobodyWaitsForOneThatWasRecalled`, replaced | Stricter, by the new rule | Other mail must still arrive, and what comes back is now checked |
| `Disaster` | As strict | An announcement in doubt leads to the same wait and retry as an unheard one did |
| `faults/run-all` | As strict | A known symptom may follow another script's name, since some scripts run another |
| `added-hosts-miss-emptied-servers`, `restore-admits-revoked-host`, `full-disks-miss-the-level`, `RecalledCourierTest`, `RollingUpgradeTest`, former expected failures | Stricter | Nothing |
| `timed-out-messages…`, `restore-overlooks-silent-later-servers`, two mutants, the bridges' and the roster's fixtures | As strict | They have a new variant or signature, and their old load. `faults/run-all` never gives `--restored` |

### Fixes that were taken out

Forty-one parts of fixes were taken out, one at a time, and the tests of 38 failed. Among those are the alert `not-admitted`, and the mutants `emptied-servers-found-again` and `power-cut-forgets-depots`.
Fault scripts were not tried in this way.

| Not caught, or with no test on every commit | Now |
|---|---|
| Two devices must each have counted beside the other, and by their times | `SourcesTest.norOneThatGoesOnThere…` fails without either condition |
| A restore reads the maps again after the promises | `StrayServersTest.soDoesOneThatIsAddedJust…` fails without that |
| The level is written in place | `LevelFileTest`, which fails without that |
| A promise outlasts a real process | `PromiseFilesTest`, which fails without that |
| A real server is given its founding marks | `emptied-servers-wait-for-a-restore` runs on every commit. It passed three runs of three, in 63 to 114 s on crowded cores |
| A server that has missed the level shows no later landmark | Still only its script, which does not run on every commit. The bug was a crash |

### Entries that became limits in this range

| Entry | Its proof |
|---|---|
| A home that goes back to images | Sound only for a depot that was added after the images. In both tests the map lists the depot, and waiting for it would cost only time. Those are a bug again |
| A majority that misses the announcement at level 6 | It had none, and no test. It is a bug again, with an expected failure |
| A counter that starts again at a standby makes dead letters | Sound: a forgotten event and a new one can look the same, and one of them would be doubled |
| One device that passes for two after two restarts | Sound only if two devices of one name must both be served. It is a bug again, with a script |

Each entry under Bugs names a test that exists. All those in the simulator showed their bugs, as did eight of the nine scripts, in one run each.
`log-caches-of-many-depots-end-server` passed, and its entry now says that it fails only in some runs.

The leftovers that have no entry and no test are among [the open leads](leads-0.6.0.md).

## Two last changes

A model that wrote neither judged them by reading, and ran neither.

| Test | Verdict | What passes that did not |
|---|---|---|
| `backup-killed-or-damaged`, which now counts `.trail` files | As strict | A backup with a trail beside its snapshot, as the format has it. Any other extra file still fails. Each trail gets all four harms, so one that no manifest lists fails too, except with `--control`. Nothing makes a run have a trail, so a fast one tests none |
| `EnumLabelsTest`, without `ViaInterface` since `c85dabea` | **Weaker**, with a fix that was undone | An interface's reader that gives another constant after a change of labels. That is [a known issue](bugs/values/labels-change-enum-behind-interface.md) again. Its script is expected to fail, and CI's turn leaves it out. The two new cases are of converters, and do not replace it |
