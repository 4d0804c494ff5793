# Journal

One file for each key decision: the problem, the options with their numbers, the choice, and what went wrong. Figures here
are as they were measured at the time. [The manual](../docs/measurements/performance.md) has the current ones.

| Subject | Entry |
|---|---|
| **The design** | [Where a host's work is saved](where-work-is-saved.md) |
| | [Dual home and selective update](dual-home.md) |
| | [Bounded lanes](bounded-lanes.md) |
| | [The replicated log](replicated-log.md) |
| | [A cluster is founded by a command](founding.md) |
| | [A server that has lost time](lost-time.md) |
| | [Groups that never settled on a leader](unsettled-groups.md) |
| | [A restart of the process alone](restart-evidence.md) |
| | [One planner places leaders](placement.md) |
| | [A server that is up but slow](slow-server.md) |
| | [A slower path, or a queue?](slower-paths.md) |
| | [Votes on weak servers](weak-votes.md) |
| | [Backing up a running cluster](backup-cuts.md) |
| | [A restore makes a new cluster](restore.md) |
| | [Eras](eras.md) |
| | [A restore shuts out every server that took no part](shutting-out.md) |
| | [Locked devices](locked-devices.md) |
| | [Only proof frees a device](proof-of-locks.md) |
| | [The steady clock](steady-clock.md) |
| | [One loop reviews changed agents](one-review-loop.md) |
| | [Moving hosts between districts](moving-hosts.md) |
| | [Bulletins of arrivals](bulletins.md) |
| | [Backlog goes to a file that is only a cache](spill-file.md) |
| | [Pressure falls where work enters](pressure-at-the-source.md) |
| | [Retired names on disk](retired-names.md) |
| | [Failing over between two sites](two-sites.md) |
| | [Groups of four and six](even-groups.md) |
| | [Repairing a lost region](lost-regions.md) |
| | [Near quorums](near-quorums.md) |
| | [Tags and broadcast](broadcast.md) |
| | [History is mail to the agent's home](feeds.md) |
| | [The map travels as edits](map-edits.md) |
| | [Rolling upgrades](rolling-upgrades.md) |
| | [Opening data from below the live levels](old-level-folders.md) |
| | [Each agent keeps each source's position](sources.md) |
| | [A source declares its name and its epochs](source-epochs.md) |
| | [Rejecting a message](rejecting-messages.md) |
| | [The control plane](control-plane.md) |
| | [One verdict for each attempt](one-verdict.md) |
| | [What follows a device](device-history.md) |
| | [The hosts break the tie between two sites](hosts-break-the-tie.md) |
| | [Moves of members](member-moves.md) |
| | [A reply that came in time](timely-replies.md) |
| | [Steps that cost the product of two limits](products-of-limits.md) |
| **Trade-offs, measured on both sides** | [District size](district-size.md) |
| | [Spreading load over servers](load-spreading.md) |
| | [Telling the home](telling-the-home.md) |
| | [Two commits against three](two-commits.md) |
| | [An anchored mailbox](anchored-mailbox.md) |
| **Speed** | [The baseline](baseline.md) |
| | [Overload](overload.md) |
| | [A server's memory budget](memory-budget.md) |
| | [What a message costs](cost-of-a-message.md) |
| | [Typed state that costs what changed](typed-state.md) |
| | [One clocked loop for a light server](clocked-loop.md) |
| | [Fewer disk bytes](disk-bytes.md) |
| | [Finding agents without walking them](agent-directory.md) |
| | [A full restart](full-restart.md) |
| | [The fleet at `d06e631`](fleet-0.3.0.md) |
| | [Runs on many machines](fleet-runs.md) |
| | [What idle hosts and groups cost](idle-cost.md) |
| | [What a server spends whatever its mail](fixed-cost.md) |
| | [Failover, drains and rescues with 400,000 agents in a depot](large-depots.md) |
| | [Two beats for a busy leader](two-beats.md) |
| | [Blocks through the leader, and why a message's cost did not halve](blocks.md) |
| | [Canary deploys](canary-deploys.md) |
| | [The figures of 0.3.0 and 0.4.0](figures-0.4.0.md) |
| | [The figures of 0.5.0](figures-0.5.0.md) |
| | [The storm's tail](storm.md) |
| | [What a host costs](host-cost.md) |
| | [A turn's path through a busy host](host-path.md) |
| | [The optimising compiler on a small host](host-compiler.md) |
| | [Applying turns in place](in-place.md) |
| | [Bytes through a depot's leader](leader-bytes.md) |
| | [Agents as blocks of bytes](flat-agents.md) |
| | [Where a message waited](waiting-stages.md) |
| | [The collector, and a cold process](collector.md) |
| | [A core for each leader](leader-cores.md) |
| | [Stragglers after a change of leader](stragglers.md) |
| | [Many leaders fail over at once](failover.md) |
| | [A server comes back under load](returning-server.md) |
| | [Handing back, and coming back from a power cut](recovery.md) |
| | [The compilers in a failure](compilers.md) |
| | [Waits in a takeover, a rescue and a restart](takeover.md) |
| | [The pace of a rescue or a drain](drain-pace.md) |
| | [Whom to rescue first, and hosts that dial at once](rescue-order.md) |
| | [Cold code](cold-code.md) |
| | [A server rehearses before it leads](rehearsal.md) |
| | [Cold successors](cold-successors.md) |
| | [Links that a server's groups share](shared-links.md) |
| | [Why a slow machine fell behind](backlog.md) |
| | [Flow control](flow-control.md) |
| | [Credit from the receiver](receiver-credit.md) |
| | [A cadence on busy links](cadence.md) |
| | [Speed on one machine, in 0.7.0](speed-0.7.0.md) |
| | [0.7.0 beside earlier releases](figures-0.7.0.md) |
| | [The grid on 0.7.0](grid-0.7.0.md) |
| | [Address books](address-books.md) |
| | [Sweeps by the address book](sweeps-by-address.md) |
| | [Hops into a region that has gone silent](silent-regions.md) |
| | [A rescue that moves no state: a design](rescue-without-a-parcel.md) |
| | [Relays between leaders](relays.md) |
| | [Where the grid's time goes](where-time-goes.md) |
| | [The worst week, on 100 servers](worst-week.md) |
| | [Leaving a starved leader](stopovers.md) |
| | [One rule for leaders](one-rule-for-leaders.md) |
| | [Briefing a successor](briefing.md) |
| | [A full leader stretches its gaps](stretched-gaps.md) |
| | [A leader with time to spare shortens its gaps](shrinking-gaps.md) |
| | [Hosts' sockets on another thread: a design](sockets-off-the-leader.md) |
| | [How few servers carry the fleet](fewest-servers.md) |
| | [Sharing an overload](sharing-overload.md) |
| | [The transport](transport.md) |
| | [Large frames on narrow lines](fragments.md) |
| | [A server's wake-ups](wake-ups.md) |
| | [A leader's pace](leader-pace.md) |
| | [Moving bytes](moving-bytes.md) |
| | [The disk as a roof](disk-roof.md) |
| | [Fewer depots, or slower paces](depots-and-pace.md) |
| | [Scale](scale.md) |
| | [Packets, and waiting for company](packets.md) |
| | [The fleet before frames gathered](fleet-before-gathering.md) |
| | [The figures of 0.2.0](figures-0.2.0.md) |
| | [Figures before the flat message path](figures-before-flat.md) |
| | [The fleet before 0.2.0, and beside it](fleet-0.2.0.md) |
| **Checking** | [The simulator](simulator.md) |
| | [Failures that other systems have had](others-failures.md) |
| | [Seeing overload in the simulator](finite-capacity.md) |
| | [Checking from outside, under overload](checking-overload.md) |
| | [Checking reused memory and the new defaults](checking-reused-memory.md) |
| | [The outside check of 0.2.0](verification-0.2.0.md) |
| | [Timers under a jumped clock](jumped-timers.md) |
| | [Every fault script, before 0.5.0](all-fault-scripts.md) |
| | [The fault scripts, before 0.7.0](all-fault-scripts-0.7.0.md) |
| | [A review of the tests that changed for 0.6.0](changed-tests-0.6.0.md) |
| | [A review of the tests that changed for 0.7.0](changed-tests-0.7.0.md) |
| | [Races in CI, and its time](races-in-ci.md) |
| | [Checks side by side](parallel-checks.md) |
| | [Thousands of hosts on one machine](shared-processes.md) |
| | [The tests that changed for 0.8.0](changed-tests-0.8.0.md) |
| | [Three seeds of 0.7.0 were the simulator's faults](three-seeds-settled.md) |
| | [Documents that contradicted each other](contradictions.md) |
| | [What the testers of 0.8.0 found](testing-0.8.0.md) |
| | [Making a green run predict the next](predictable-ci.md) |
| **Correctness** | [One file for each bug, by subject](bugs/README.md) |
| | [What the fixes cost together](cost-of-fixes.md) |
| | [What the fixes of 0.6.0 cost](cost-of-fixes-0.6.0.md) |
| | [What the fixes of 0.8.0 cost](cost-of-fixes-0.8.0.md) |
| | [Leads that are still open in 0.6.0](leads-0.6.0.md) |
| | [Rollbacks that nothing can detect](undetectable-rollbacks.md) |
| | [Waiting for an operator](waiting-for-an-operator.md) |
| | [What a host's key can still do](host-key.md) |
| | [Whom to blame for a host's death](whom-to-blame.md) |
| | [Getters that change](changing-getters.md) |
| | [Deadlines that no clock can keep](undecidable-clocks.md) |
| | [Group numbers after a restore](reused-group-numbers.md) |
| | [Late HTTP orders](late-http-orders.md) |
| | [Bad disks and witnesses](witnesses.md) |
| | [Getters of transient fields](transient-getters.md) |
| | [The order of hash tables](order-of-hash-tables.md) |
| | [Limits under stress](limits-under-stress.md) |
| | [Past the memory limits](past-the-memory-limits.md) |
| | [One pool of bytes for each process](byte-pool.md) |
| | [Parcels that stream](streamed-parcels.md) |
| | [A second upgrade after an older backup](second-upgrade-after-older-backup.md) |
| | [Replies that fill a small server](replies-that-fill-memory.md) |
| | [Two seeds that read an agent too soon](recalled-creations.md) |
| | [The simulator's seeds, before 0.7.0](seeds-0.7.0.md) |
| | [Stuck, or only slow?](stuck-or-slow.md) |
| | [Modelling pairs and rings](rings-model.md) |
| | [A mesh past the reserve](mesh-past-the-reserve.md) |
| | [Workers that send orders](workers-that-order.md) |
| | [Large copies on a full heap](full-heap.md) |
| | [Stricter checks of commands](stricter-command-checks.md) |
| | [Keeping the record check true](record-check.md) |
| | [The record check meets declared sources and deadlines](record-check-of-declarations.md) |
| | [The record check meets holds and tails](record-check-of-holds-and-tails.md) |
| | [The record check meets rights, spools and two sites](record-check-of-rights-and-sites.md) |
| | [The record check in every layout](record-check-of-every-layout.md) |
| | [Dispatchers and cascades](dispatchers-and-cascades.md) |
| | [Agents from before commands were bound](upgrading-unbound-agents.md) |
| **The product** | [Bundles](bundles.md) |
| | [Values that come back as written](values.md) |
| | [Values are declared, not guessed](declared-values.md) |
| | [Connectors](connectors.md) |
| | [A bridge's progress says whose it is](bridge-progress.md) |
| | [Binding an effect to its host](bound-effects.md) |
| | [Caveats that were wrong answers](safe-defaults.md) |
| | [Finding hosts, and staying on one](knowing-the-fleet.md) |
| | [The gateway](gateway.md) |
| | [The other interfaces](interfaces.md) |
| | [What one key can do](one-key.md) |
| | [When a client repeats a call](client-repeats.md) |
| | [A client that is too busy to listen](busy-clients.md) |
| | [A refusal is not a success, and a setting is not a hint](refusals-and-settings.md) |
| | [Naming a failure, and remembering trouble](skips-and-events.md) |
| | [A leader that nobody new can reach](unreachable-leader.md) |
| | [Commands and values that declare what was guessed](declared-commands.md) |
| | [Two wrong answers that the record check found](exact-gaps-and-deadlines.md) |
| | [Ask, and go on at a named step](steps.md) |
| | [Holds](holds.md) |
| | [Loopholes in holds](loopholes-in-holds.md) |
| | [Rights](rights.md) |
| | [Sign-on against Keycloak](sign-on-with-keycloak.md) |
| | [A hop that costs the same whatever waits](mailbox-tails.md) |
| | [Thin and metered lines](thin-lines.md) |
| | [The spool](spool.md) |
| | [Knowing a device's repeats](repeats.md) |
| | [The IEC 104 connector](iec104.md) |
| | [Hosts renew their own certificates](host-renewals.md) |
