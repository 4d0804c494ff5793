# The tests that changed for 0.7.0

A model that wrote none of these changes read their diffs, and asked what passes now that did not.
It covers commands, clients, levels and restores. Nobody else has checked its repairs, or the last row, which is its own.

| Test | Verdict | What passes that did not |
|---|---|---|
| Scenarios that changed `before` to `within` | As strict | Nothing. The lengths are the same |
| `SteadyClockTest`, `WrongClockTest` and the two ended issues of `KnownCommandIssuesTest` | As strict, under the declared rules | A duration is sent while some clocks are ahead, and a fast host ends an instant early |
| The simulator's check of deadlines | Stricter for instants, **weaker** for durations | A duration may be late by as much as clocks have differed, if the time passed before its commit. That hid a late command after a slow handler, which is [fixed](declared-commands.md#the-deadline) and has tests of its own. The check is still that lax |
| `EnumLabelsTest` and the three `labels-change-enum-*` scripts | As strict | A first write that is refused and names `@JsonValue`. Only `EnumLabelsTest` still reads a label that was stored earlier |
| Tests that read a failed send's receipt | As strict, in those sampled | Nothing. `Receipt::of` passes on any other exception |
| The console's tour, and its three scripts | As strict for a repeat | The scripts answer the question only if it is asked. The tour requires it |
| `BlameBeforeUpgradeTest`, and the canary's wait for level 7 | Rightly deleted | No cluster runs at level 6. `LostHostsTest` has the case of a backlog |
| The mutant `other-input-clears-a-killer` | **Weaker**, and still open | It survives. Its line matters only for stored logs of level 6. Aimed at the line for today's rule, `keeping` in `turnPassed`, it survives its test too |
| `aHostCannotGetANewActionIntoTheLogEarly` and its mutant | Deleted, and since put back for level 8 | Nothing |
| `aClientThatIsBehind…`, `RawStateTest`, `SilentDepotTest` | As strict | Nothing. One expected failure became a test |
| `LateLevelTest` | **Weaker** | It now goes from level 7 to 8, where fewer rules differ |
| `RestoreTest`, `StrayServersTest`, `majority-misses-the-announcement`, `restore-killed-at-each-step` | As strict on data, **weaker** on serving, by design | A cluster that stands still after the command is killed. It must say why, and a second run must restore it |
| `aRestoreThatOnlyALostServerHasBegun…` | **Weaker**, by design | Any era on the lost server, which is now revoked. It gains two cases |
| `take-over-misses-a-later-server` | Stricter | Nothing. A client must now refuse the running server |
| `forgotten-server-enters-restored-cluster` | As strict | Nothing. Only its control changed |
| Tests that read a refused record's receipt | Not checked independently | They keep their assertions, behind `ReceiptSource` or `Receipt::of`. `SourceTest` has a new test of the bare future |

The changes to the record check's judge, `NetworkTest`, `StraysTest`, `ClusterStatusTest`, `StoppedServerTest`, `CrashReportsTest`, `hopmail verify` and the scripts that await level 8 were not read.

## Sources and bridges

Another model, which wrote none of these changes, read their diffs. For the bridges' unit tests it read the names and assertions only. Nobody else has checked its repairs.

| Test | Verdict | What passes that did not |
|---|---|---|
| The test kit's 16 tests of two hosts that report one device | **Weaker**, now mended | Level 7 still follows those rules, and nothing tested them. All are back, as `Format7MarksTest` |
| `SourceReceiptsTest.aRestartIsNoticedThoughItMeetsNoneOfTheFirstPositions` | **Weaker**, and it hid a bug | It ran undeclared, where nothing uncomparable is a duplicate. Declared, it failed: level 8 had dropped the rule, and called new records duplicates. The rule is back, and the test is declared |
| `SourceReceiptsTest.aCounterAndAClockThatBothStartAgainGiveNoDuplicates` | **Weaker**, now mended | The same, but it passes declared |
| `newRecordsWithNoTimeAreNotTakenForOldOnes`, `oneFastClockHidesNoLaterRestart` and the two former expected failures | **Weaker**, by design | They run undeclared. A source that falsely declares that it never restarts gets `duplicate` there, which is a known issue with an expected failure |
| `SourceTest`, `HostFloodTest`, `StrangeHostTest`, `DeviceEventsTest` | As strict | Nothing |
| `RetiredAnswersTest` | Stricter | Nothing. It demands `DUPLICATE` in place of doubt |
| `SourceSimulation` | Stricter, but it had a hole | It never replayed its device, and so missed [a wrong answer](exact-gaps-and-deadlines.md). It now does. In upgrade seeds the device may be told `too-old` |
| Python's test of a replay's proof | Rightly deleted | That code is gone |
| The relay scripts, and those of replays | As strict, under the declared rules | A device that restarts without a boot id is no longer tried |
| `side-by-side-devices-pass-for-one` | As strict | A second device of one name waits, and must still deliver everything |
| `bridges-outlast-faults`, `moved-folder-is-a-gap`, `old-bridge-passes-waiting-files`, `bridge-upgraded-after-finalising-reports-a-gap`, `KafkaBridgeTest` | Stricter | Nothing |
| `bridge-that-goes-back-strands-messages`, `old-bridge-misses-restore-after-rewind` | As strict on data, **weaker** on serving, by design | A bridge that refuses to start. Its successor must deliver everything |
| `restarted-counter-on-disk-is-lost`, `MqttBridgeTest` and the deleted cases of `BridgeTest` | **Weaker**, by design | An equal message under a used position is only logged. With `--boot` they are stricter |
| `held-offset-hides-cut-kafka-log`, `kafka-oauth-login-ends-the-bridge`, `SidingsTest`, `KafkaStartTest` | As strict | Nothing. `MqttProgressTest` has the cases of a copied folder |
| Tests behind `ReceiptSource` or `Receipt::of` | As strict, in those sampled | Nothing. Only the way to the receipt changed |
| `LogMemoryTest` | Stricter | Its disk is now really slow, and it has a limit on time. Only its present form could be read |
| `StreamedParcelTest.soDoesOneThatWasDownMeanwhile` | As strict on memory and data | A large read that is refused before the server has spilled. Only its present form could be read |

The changes to `MqttWireTest` and to the record check's upgrade probe were not read.

## Founding and lost time, and the last changes to scripts

These were read by someone who had not changed them.

| Test | Verdict | What passes that did not |
|---|---|---|
| `FoundingTest`, for six tests of emptied servers in `WitnessTest` | Was **weaker**, and is mended | It took any failure of a creation, any answer to a lookup but one, and sent no mail. All three must now time out. It is stricter in having no host at all |
| `hostsOfAClusterThatIsFoundedAgain…` | **Weaker**, by design | A cluster that an operator founds again serves new callers, with an event in place of an alert. Its old hosts must still keep their landmarks and run nothing |
| `aHostThatLiesWhileItIsAlone…` | Stricter | Nothing |
| `aLeaderFromBeforeThatFreshStart…` | Rightly deleted | No leader counts hosts any more |
| `aResumedServerAndALaggard…` | As strict | Nothing. It has the same story under another name, and `LostTimeTest` adds longer rollbacks |
| `SilentDepotTest` | **Weaker** on serving, by design, and stricter on names | After a power cut, a depot that never started holds up all creations. The case of a roster that had never formed is gone |
| `UnformedGroupTest`, `LostFounderTest` | As strict | Removing a founder of a depot that never formed. One that has formed must still be refused |
| Five tests that call `cluster.found()` | As strict | Nothing. They keep the harder case, of emptied servers that begin another log |
| `emptied-after-restore-raises-no-alert` | Stricter | Nothing. No group may have a leader |
| `added-hosts-miss-emptied-servers` | Was **weaker**, and is mended | It no longer deployed the agent's type, so its creation would have failed on any cluster. The creation must now time out. Its retry repeats only a call that got no answer |
| `delete_disk`, which keeps the permit | As strict | Nothing. Scripts still meet emptied servers that begin again |
| The simulator's snapshots, which put the clock back | As strict | Nothing. A real snapshot does the same, and the checkers are unchanged |
| `rolling-upgrade` | **Weaker**, by design | The backup tool of 0.6.0 fails once the upgrade is finalised. The changelog has that step. A Java request has replaced the command that needed the new level, with the same three checks |
| `slow-depot` | Stricter than its prototype, but it did not check its own trigger | Nothing now. It must also see another group change its leader. That check has not been run |
| `upgrade-from-030` | As strict | Nothing. The old release gets the same calls as before |
| `InitCommandTest`, without its case of `devices` | Was **weaker**, and is mended | `init --like` dropped any devices in silence. `DrillTest` now demands a refusal of those that the first file lacked |

Two scripts were then changed by that reader, and nobody else has checked them. `salvage-misses-fork-without-election` now admits its host when the restore says that it is held.
`drill-spares-the-cluster-in-use` had forced a take-over past frozen servers and expected them to serve on, which they no longer do. It now has that take-over refused, and makes a real drill.

## Credit and the cadence

These were read by someone who had not changed them.

| Test | Verdict | What passes that did not |
|---|---|---|
| `GatheringTest`, for `SlowServerTest.framesGatherOnlyWhileABusyServersRoundTripsVary` | Rightly replaced, but it had holes | A wait on a calm line under load, and of up to 80 ms in place of 8, both by design. It moved only small agents, once each, and so missed [two waits](cadence.md#what-waited-that-should-not-have). It now has those cases |
| `SlowerPathTest.anOverloadThatFollowsGoesBackToItsSource` | Stricter on the backlog's size, and **weaker** below 1,000 messages | A backlog that grows but stays under 1,000, which is a seventh of a second's mail. A backlog of 10,000 or more that shrinks no longer passes |

## Holds, and the last changes to sources and bridges

A model that wrote none of these changes read their diffs.

| Test | Verdict | What passes that did not |
|---|---|---|
| `SourceReceiptsTest.aRecordThatWasGivenUpIsNeverADuplicate` | Stricter | An acknowledgment of a saved record between merged holes, which is the fix. The 6 that were given up must now be `number-reused` |
| `aRestartIsNoticed…` and `aCounterAndAClock…`, now declared | Stricter | Nothing. Undeclared, they could not fail |
| `KafkaClientsTest`, `MqttProgressTest` | Stricter | Nothing. Each demands the new refusal, and then all that it did before |
| `upgraded-bridges-lose-their-progress`, `bridge-upgraded-after-finalising-reports-a-gap` | As strict on data, **weaker** on serving, by design | A new bridge that refuses to start without `--source-prefix`. Only the two unit tests above see that refusal |
| The simulator's `Deadlines` | Stricter | Nothing. While no clock was set it allows 2 ms, where it allowed 250 |
| `try_restore`, `SimRestore.run`, `Disaster`, the record check's restore and three scripts that release the stop | As strict | A restored cluster that sends no command until the release, by design. The locks are still judged with no stop to hide them |
| `full-disks-miss-the-switch`, `ProcessesTest` | Stricter | Nothing. The stop must be there |
| `restore-killed-at-each-step` | As strict | Nothing. It releases a stop if there is one, so it does not show that each finished restore left one |
| The simulator's `EffectsOnce` | **Weaker**, a little | A command that is given up for a hold which has been released, or which covers only other hosts. It reads the hold's device from the outcome's own text. `HoldsTest` has both cases as scenarios |
| The record check's judge of effects, with E29 | **Weaker**, a little | The same, for a released hold or a resolved outcome: E29 checks that the cause existed at that device, but not when |
| `hopmail verify` | As strict | Nothing. Its agents no longer share devices, so it does not try one agent's unknown outcome against another. The record check does |
| `FrameQueueTest` | As strict | Nothing |

That reader then made `restore-of-a-trial` release the stop after each of its restores, with no change to its verdict. Nobody else has checked that.

## Placement, rescue and ticks

Another model, which wrote none of these changes, read their diffs. It did not run the mutants. Nobody else has checked its own new tests.

| Test | Verdict | What passes that did not |
|---|---|---|
| `leadersLeaveAServerThatWasAlwaysStarved…` | As strict | A reason that does not name the processor. It gains a check that no other server is called slow |
| `aLeaderLeavesALineThatCannotCarry…` | **Weaker**, by design | A leader that leaves after 12 s instead of 7. The changelog says that mild cases take longer |
| `leadersLeaveALongLine…`, `aDepotStaysWithItsHostsInAFarRegion` | As strict | Nothing. They were loosened, and are back as they were. The second had no slow processor, and so missed [a depot that left its hosts](placement.md#what-a-second-reader-found) |
| `WeakServerTest`, for a region that cannot spare a leader | **Weaker**, and still open | The rule that it tested is gone. Nothing shows that a neighbour with two depots is not called weak in turn |
| `WeakServersTest` | Stricter on the result, **weaker** on time | Moves that take six rounds instead of three, or that need a repeated report. No server may lead two depots now |
| `PlannerTest`, `ReshaperTest` | As strict, for the new layout | Servers that hold 4 to 7 members, where it was 2 to 4. Large layouts gain checks of heirs and homes |
| The five mutants of the deleted classes | The same rules | Nothing, as far as reading shows |
| `slow-depot` | **Weaker** | An election after the trouble has ended, if no leader logs the end of its term. Its known issue was closed on that change, and on runs of a smaller copy only |
| `DepotLinksTest` | As strict | Nothing. Only its stub changed |
| `EvacuationTest` | Stricter | Nothing. It had no agent with a command, and such an agent waited for all idle ones. `RescueOrderTest` has that case |
| The simulator's limit of 10 s on a queued handshake | Stricter, with a gap | Nothing. But a dial to a frozen server still fails after 2 s there, and after 10 s on real sockets |
| The changes for ticks | None | No assertion was changed or removed. The simulator's audits gained checks |

The same reader checked the last changes for founding, and the first reader's repairs.

| Test | Verdict | What passes that did not |
|---|---|---|
| `RaftSimulationTest` | As strict | Nothing in the first thousand seeds. Later seeds now cover every kind of run |
| `ResumedLeaderTest`, `cluster-is-founded-once` | Stricter | Nothing |
| `FoundingTest`, `added-hosts-miss-emptied-servers` | Stricter | Nothing. Each call must time out |
| `FrozenFormatsTest` | As strict | A new root that is marked for level 8. A released root that was so marked would still change its listing |
| `salvage-misses-fork-without-election` | As strict on data | A restore that holds the host, and says how to admit it |
| `drill-spares-the-cluster-in-use` | As strict for a drill | Old servers that stop after a forced take-over, which is by design. It gains a refusal |

## Mailbox tails, and the sources' restore

These were read by someone who had not changed them.

| Test | Verdict | What passes that did not |
|---|---|---|
| `CarriedBacklogTest`, on the cap of 625 | As strict at level 7, and rightly reversed at level 8 | A full mailbox of 625 takes more at level 8. `TailsTest` checks that the ordinary cap counts the tail |
| `CarriedBacklogTest`, on catching up | Stricter | Nothing. It has the same bounds at both levels |
| `WholeCuts` | As strict | Nothing. It counts only the unfetched letters of a segment that a tail names, so a missing segment shows as missing letters |
| `DepotsAgree`, `Progress` and the paths of `SimulationTest` | Stricter | Nothing |
| The mutants `mail-counts-as-rest` and `read-loses-its-place` | As strict | Nothing. They remove the same rules |
| `Ledger.owed` | **Weaker** on time alone | An agent's first turn that comes late, within the unchanged minute. One that never comes still fails |
| `SourceSimulation`, on a refused restore | **Weaker**, by design | One refusal that says a server was added. It does not check that one really was. Any other refusal, or a second, still fails, and the checks after the restore are unchanged |

That reader changed `TailsTest.piecesForManyAgentsStayWithinTheirDepotsGrant`, and nobody else has checked it. Requests are no longer repeated on a timer, so it counts all of them in 13 s against the same bound, in place of those in 0.9 s.

## Thin lines, the spool, IEC 104 and renewals

These were read by someone who had not changed them.

| Test | Verdict | What passes that did not |
|---|---|---|
| `RenewalTest` | Was **deleted** by mistake, and is back | A new test of the same name had replaced its four cases of links that end with their certificates. They pass unchanged. The new one is now `HostRenewalTest` |
| `BundleCodeTest` | As strict | Nothing. Only its stand-in source changed, and it gains a download that resumes |
| The simulator's `Relay` | **Weaker**, a little | It reads nothing until its host has had a first session, as before. So no seed has a source that is used before that session, which is now possible |
| `Rig`, `DepotLinksTest`, `MembershipScenariosTest`, `ConnectorsTest` | As strict | Nothing. They follow new signatures, and one message's new text |
| `faults/lib/substation_rig.py` | **Weaker** for `deploy-spares-a-thin-line` | Its servers now allow a host 10 s of silence, so a download that held up beats for less would not get the host declared down. `ThinLineTest` checks that at the usual limit |

That reader changed `NeoScadaTest`, and nobody else has checked it. Its station answered every interrogation with "open", even after it had closed the switch. It now gives the true position, since the connector
interrogates again when a report's time is old. No assertion changed.

## Holds' loopholes, silent servers and the planner's figures

A model that wrote none of these changes read their diffs.

| Test | Verdict | What passes that did not |
|---|---|---|
| `RestoredCommandsTest`, on a command that was under way at the cut | Stricter on safety, and rightly reversed | A command that ends as unknown where it was confirmed. It must now get no second attempt, and name the stop |
| `HoldLoopholesTest`'s two former expected failures | Stricter | Nothing. Each must also name what stopped it, and five cases are new |
| `SourceTest.soDoRecordsThatReachNoLeader` | Stricter | Nothing. The alert must also end |
| `TailsAfterUpgradeTest.soItIsIfTheSourceWasForgottenBefore` | Stricter, with a gap | Nothing, since it was expected to fail. It adds later letters, so a backlog that ends with the forgotten source's records is no longer tried |
| `SupervisorCallerTest` | **Weaker**, a little | A call that takes over 6 s because the roster's leader is one of the silent servers. That took 7.2 s, and nothing bounds it now. The limit and the seed are the same |
| `BalancingTest.noHostIsShedToAnotherRegionsNearQuorum` | As strict | Goodput over 2,300. That line only shows that the depot was overloaded, which a p99 over 2 s shows as well. Its two real assertions are the same |
| `PlacementPlannerTest`'s fixture | **Weaker**, by design | A depot that stays in another region, if that is near. The older cases also run with trouble that has lasted. No assertion changed, and eight cases are new |

That reader added three routes to those that need no tag in `everyChangeNeedsATagUnlessALateCopyIsHarmless`, and nobody else has checked that.
The two that sign on change nothing in the cluster. An approval names one command, and nothing takes it back, so a late copy can undo nothing.

## Two sites

A model that wrote none of these changes traced them. Nobody else has checked its repair.

| Test | Verdict | What passes that did not |
|---|---|---|
| `Deadlines`, which counts a failed-over site's pair as a depot's members | **Weaker** than it had to be, now mended | A command that loses its age when both members of a pair restart, as the manual says. The pair counted for the whole run, and now only until its depot has both sites again. None of 140 seeds needed this excuse, so it is untested |
| `TwoSitesSimulation`, which waits 10 s after healing | As strict on safety, **weaker** on time alone | Recovery has those seconds more. With 2 s, seed 414 had its calm failover refused: a stale `PollAnswer` from the lost site arrived 3 s into the cut. The simulator repeats frames up to 10 s late, so that refusal was right |
| `TwoSitesSimulation`, which rests again before it compares replicas | As strict | Nothing. The rest takes no time unless something is unfinished, and `Simulation` has the same one |

The author's two failing seeds were not recorded, so the failure was sought again. Without that rest, 2 of 140 seeds (1043 and 1085) failed. In both, one member of the roster had applied an entry that the other three held and had yet to apply.
A comparison that was forced at the next such moment failed in 51 seeds. In every seed, the members agreed once they had applied the same entries.

## Scripts that arrange their leaders, and the last changes

A model that wrote none of these changes read their diffs, and ran nothing. It also searched each commit of this work for deleted cases.
It found only those of `RenewalTest`, which are back, and the renamed one of `RestoredCommandsTest`.

| Test | Verdict | What passes that did not |
|---|---|---|
| `everyChangeNeedsATagUnlessALateCopyIsHarmless`, for the three routes of many lanes | **Weaker**, by accident, and since mended | Two routes in `openapi.json` had the id `closeLanes`, which OpenAPI forbids. So the exemption also covered `POST /v1/agents/{agent}/close-lanes`. The new route is now `closeManyLanes`. The three new routes are rightly exempt |
| The same test, for sign-on and approvals | As strict | Nothing. The three routes are new |
| `HopCrashTest` | As strict on mail and copies, **weaker** on leaders | A lead that never returns to its first member. Two of the three leaders may then be on one server, so a case may kill both. `SlowServerTest` has leads that return |
| `arrange_leaders`, and the scripts that use it | As strict on their verdicts | A cluster whose leaders do not settle where the script needs them. It now restarts a server, up to eight times, where it ended with an error. The conditions on the leaders are the same |
| `agent-parked-on-removed-host` | As strict | It always makes two rounds. It made one to three, as the leaders allowed |
| `leader_of`, `leaders` and `children` | As strict | A group with no leader for a moment, or a thread that ends while it is listed. No verdict rested on either |
| `full-disks-miss-the-switch` | As strict on the switch, **weaker** on the stop, and since mended | A restore that left no stop. `hold list` must now show the stop before it is released. `hold-outlasts-faults` demands the stop after an ordinary restore |
| `running-host-finds-restored-cluster` | **Weaker** on time alone | An old cluster that has a group with no leader for up to 10 s more. One that has stopped for good still fails |
| `hold-outlasts-faults` | Stricter | Nothing. It can no longer take the last command's outcome for this one's |
| `python-client-outlasts-servers`, `one-of-two-sites-is-lost`, `TwoSitesTest`, `DelegationTest`, `TokenReaderTest` | Stricter | Nothing. Each gains a step or a field that is compared |
| `ConnectorsTest`, `NeoScadaTest` | As strict | Nothing. Two messages list more, and the station tells the truth |
| `RaftSimulationTest` | Stricter | Nothing. The first thousand seeds are the same, and 143 more have leaders that await their successors |
| The repair of `Deadlines`, for a site's pair | Stricter than before the repair | Nothing at one site. It notes that both sites are back only when it next sees a command, so the excuse may end a little late |
| The simulator's `HoldsStop` and `Progress` | Stricter, and as strict | Nothing. A release may fire no command that waited. Only the run at two sites passes over a lost region |
| The record check's judge of holds | Stricter | Nothing. E28 is the same, and pending holds and releases are now judged too |
| `FleetFailoverTest` | **Weaker** | Hosts that are not ready within its 10 s. It now times only the failover command |
| `RelaysTest` | **Weaker**, a little | It runs at half the load, and so asks for half as many relayed frames. Its limit on delay is the same, and three cases are new |
| `UnevenProcessorsTest`, in its long form | **Weaker** on time, by design | A lead that goes back after ten minutes, as [placement](placement.md) decided |
| `LargeSnapshotTest`, `RestoreRulesTest`, `UnboundAgentsTest`, `CertificateDoorTest`, `RecordCheckerTest`, `KeptCluster`, `TestGroup`, `SiteRig` | As strict | Nothing. They follow new signatures |
| `FrozenFormatsTest` | As strict | Nothing. Only the listing of level 8 changed, which is unreleased |

## Declared sources, steps, downloads and the last races

A model that wrote none of these changes read every diff of an existing test since `85174506`, and the two repairs above that nobody had checked.
It traced two seeds and ran the judge's own tests. It ran no fault script and no mutant. It found no change that hides a fault in Hopmail.

| Test | Verdict | What passes that did not |
|---|---|---|
| The simulator's `Progress`, for seed 1128 | **Weaker** on time, and more than it had to be | An added server's share that takes up to ten minutes more. The test was wrong, as the trace below shows. But any move by the roster from the new depot earns the excuse, called off or not. A host that is not ready, and the administrator's later orders, get the same ten minutes. Mail still has one minute |
| `SourceSimulation`, for seed 260 | **Weaker**, a little, and rightly | One refusal that says a server was restarted, if some server's process did change. It need not be the server that was named. A second refusal still fails |
| `ThinLineTest`'s agent that brings a command | Stricter on code, **weaker** on time, by design | The visitor's next command, which had 2 s and now waits for the whole jar. The old test demanded the bug: a handler that ran the old code. The command that it brings still has 2 s |
| `deploy-spares-a-thin-line` | Stricter on code, **weaker** on time, by design | The visitor's outcome, which now comes after the download and must be heard by the new code. Any request at the device counts as its command, but that outcome must be confirmed |
| `SpoolTest`, and `Rig`'s line for a reboot | As strict on losses, **weaker** on false gaps, by design | A reboot's notice after each power cut, which the old cases leave out. It excuses no loss, and a new case counts the notices |
| `SourceReceiptsTest`, which lost three cases and half of a fourth | Stricter at level 8, **weaker** at level 7 | The cases judged an undeclared source, which level 8 refuses. That rule still runs until an upgrade is finalised, and has one plain case left there. Restarted counters, a fast clock and skipped positions are not tried at level 7 |
| The mutant `undeclared-source-gets-duplicates` | The same line | Nothing, as far as reading shows. It is now aimed at that one case of `SourceUpgradeTest` |
| `SourceUpgradeTest`, `SourceEpochsTest`, and all that gained `neverRestarts` | As strict | Nothing. The old cases that expect a conflict now declare, so the new refusal cannot satisfy them. One line that expected `TOO_OLD` of an undeclared source at level 8 is gone |
| `bridge-upgraded-after-finalising-reports-a-gap` | As strict on data, **weaker** on serving, by design | A bridge of 0.6.0 that is refused after finalising. Its message must still arrive in order |
| `client-renamed-in-upgrade-doubles-records`, `upgraded-bridges-lose-their-progress` | As strict | Nothing. The old bridge runs against the old cluster |
| `restarted-counter-answered-duplicate`, `spooled-events-outlast-a-cut-and-a-restart` | Stricter | Nothing. Every new record must act, and the spool has two more faults |
| `KnownCommandIssuesTest` | Stricter | Nothing. Two expected failures are tests in `SuspensionTest`, and two narrower ones take their place |
| The judge's `failed_then_asked_again` | **Weaker**, a little, and rightly | A second wording of the refusal after a failed hop, which the manual promises. Its other conditions stay. A move that no turn saw is taken for a crash or a drain, unchecked. The case was rebuilt, since its record was not kept |
| The judge of reads, for the three new askers | As strict for all other agents | An asker's count of turns that falls between two inspections, while it stays above all that its log shows |
| The judge of approvals, spools, declarations and waits | Stricter | Nothing. `--let-sources-wait` keeps the new refusal from satisfying the check that finalising waits for every node |
| The record check's `proxy.py` | As strict | Nothing. It drops held bytes only when nobody is left to read them |
| `procedure-outlasts-kills` | As strict on kills, **weaker** on reach | Its question comes back by a recall. Only the test kit and the simulator now try one that comes back from a retired agent. The race was found by reading, and never seen |
| The feeder example's `run` | **Weaker** on time alone | A history that lags after a server's kill, as the manual allows. It must now hold every command to the switch |
| `restore-killed-at-each-step` | The same rule | A standstill after a kill that was sent earlier and landed during sealing. One that lands after the announcement has lost its excuse |
| `generated-client-cannot-read-replies` | As strict, with a gap | Nothing. But the generated client never reads a successful answer of the new `GET /v1/sign-on` |
| `try_restore`, `agent-info-log-is-dropped`, `start-keeps-old-host-settings`, `each-message-ends-one-host` | As strict on their verdicts | A server that is slow to listen, and a log line that comes late. The last also counts a host that ends slowly |
| The two `set-keyed-by-*` scripts, and `Stored` | As strict | Nothing. They compile against old releases again |
| Seeded noise, reserved ports, the fingerprint, new arguments and the listing of level 8 | As strict | Nothing. No assertion or limit changed. The tests with noise now tell one story, where each run drew another |
| The repair of `full-disks-miss-the-switch` | As strict as before the stop was lost | Nothing. `hold list` must show the stop, and the cluster must then be healthy |
| The repair of `OrdersTest`'s exemptions | Stricter | Nothing. No two routes share an id, and `POST /v1/agents/{agent}/close-lanes` must again ask for a tag |

In seed 1128 the roster called off a host's move, 4 s after it began, since the new depot had no memory. It tried again 601 s later, and the share was taken 2 s after that.
The manual gives that rest. All mail and timers were done 2.2 s into the wait.

Seed 260 reaches its refusal at `e81845e1`, where a server had really restarted, and the second restore passes every check. On later code that seed has no refusal, so no known seed takes the new branch.

Two of these were narrowed afterwards. `Progress` gives a host that is not ready only its minute again. And `UndeclaredReceiptsTest` has the four lost cases at level 7.
Two of them pass there. The other two get a wrong `duplicate` under that level's rule, so they are now expected failures, with a known issue.
