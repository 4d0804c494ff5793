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
