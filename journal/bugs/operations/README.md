# Bugs: operations

Deploys, drains, upgrades, placement and monitoring. [The index](../README.md) lists the other folders.

- [A backlog held a command up, and let a message outrun its blame](backlog-outruns-blame.md)
- [A bad canary widened while its paused agent moved between depots](canary-misses-moving-agent.md)
- [A black start cost sound servers their members for a day](black-start-shuns-sound-servers.md)
- [A broadcast that the old code rejected could withdraw a canary](rejected-broadcast-withdraws-canary.md)
- [A bug in the planner would have ended a server](planner-bug-ends-server.md)
- [A burst of orders took minutes, and a drain acted after a later undrain](parallel-roster-orders.md)
- [A busy agent was paused for its neighbour's crash](busy-neighbour-is-paused-for-killers.md)
- [A canary could pass an agent that had just left](canary-passes-unseen-leaver.md)
- [A canary could write a sealed type's new case, which the old code cannot read](canary-misses-sealed-types.md)
- [A canary forgot a rejection as it widened](canary-forgets-rejection-as-it-widens.md)
- [A canary forgot its rejections at an election](canary-forgets-rejections-at-election.md)
- [A canary ran beside a version that it was never compared with](canary-beside-version-never-compared.md)
- [A client's message that called System.exit could not be seen or skipped](exit-on-outside-mail-cannot-be-skipped.md)
- [A connector's exception ended every host](unprintable-exception-ends-every-host.md)
- [A copy's own queue unseated its leader](copy-unseats-its-leader.md)
- [A deploy took a namesake for a step's context](deploy-takes-namesake-for-same-context.md)
- [A deployed type was refused for good](new-type-refused-after-deploy.md)
- [A depot was copied to one server after another](depot-is-copied-again-and-again.md)
- [A district that had not formed was moved, and never formed](stale-formed-moves-unformed-group.md)
- [A down host's move waited five minutes under a new leader](down-hosts-move-waits-under-new-leader.md)
- [A drain crawled where few of the map's hosts ran](drain-misses-few-running-hosts.md)
- [A drain of a stopped host was not audited](audit-misses-a-drain.md)
- [A filter that could not be decoded was dropped](bad-escape-drops-filter.md)
- [A generated client could not read replies](generated-client-cannot-read-replies.md)
- [A hopping agent had several `rejected` alerts](hopping-agent-has-several-rejected-alerts.md)
- [A host that could not load a deploy was called healthy](host-without-code-is-called-healthy.md)
- [A host that was moved while down lost its large agent](host-moved-while-down-strands-agent.md)
- [A host that was up was called unknown](old-map-denies-new-host.md)
- [A host under `start` never read connectors that were added later](start-keeps-old-host-settings.md)
- [A host's second process left the first draining](sigterm-to-duplicate-drains-host.md)
- [A jar with a new handler was deployed before finalising](on-failure-is-deployed-before-finalising.md)
- [A large depot deposed each new leader](large-depot-deposes-each-leader.md)
- [A large depot shared a thread after all](large-depot-shares-a-thread.md)
- [A late copy of a deploy undid a rollback](late-deploy-undoes-rollback.md)
- [A late copy of an order undid a rollback and a drain](late-roster-order.md)
- [A leader whose line dropped large packets kept leading](leader-behind-mtu-black-hole-keeps-leading.md)
- [A leader with an old map drained a running host](old-map-drains-new-host.md)
- [A leader with no file descriptors keeps leading](leader-without-descriptors-keeps-leading.md)
- [A list of 5,000 hosts never crossed a thin line](list-of-hosts-never-crosses-thin-line.md)
- [A listing left out a district](listing-from-an-old-map.md)
- [A long copy made its newcomer weak](long-copy-makes-newcomer-weak.md)
- [A long reason paused its agent, and its command was never given](long-reason-pauses-its-agent.md)
- [A machine that joined again went on running a removed host](start-keeps-removed-host.md)
- [A member moved to a server that lacked the disk for its backlog](member-moves-to-server-without-disk.md)
- [A move to a server that had died was never called off](move-to-dead-server-never-ends.md)
- [A moved member made a backup start over](moved-member-restarts-backup.md)
- [A new district is founded on a server that its full disk has stopped](new-district-is-given-to-full-server.md)
- [A parked agent that was paused or retiring was not listed as parked](parked-agent-is-not-listed.md)
- [A pause hid a failure from its canary](pause-hides-failure-from-canary.md)
- [A pause of 3 s restarted a snapshot's transfer](hiccups-restart-snapshot-transfer.md)
- [A process that ran out of file descriptors ended](out-of-file-descriptors.md)
- [A refused host dialled at full speed](metered-host-redials-at-full-speed.md)
- [A refused second process replaced its host's labels and devices](second-process-describes-host.md)
- [A restarted host stayed drained](late-stopping-drains-running-host.md)
- [A restarted host was no witness of a depot that it had passed through](restarted-host-forgets-passed-depot.md)
- [A restored host on a thin line could never command again](report-of-locks-never-crosses-thin-line.md)
- [A retry passed on another turn](retry-passes-on-another-turn.md)
- [A second restart of a process that was catching up stalled its group](second-restart-stalls-groups.md)
- [A server that had missed 400 edits never got the map](returning-server-never-gets-the-map.md)
- [A server that lost its last depot never got another](relieved-servers-never-get-depots-again.md)
- [A server whose folder had missed the level ended at each start](missed-level-ends-server-at-each-start.md)
- [A silent host's agents were rescued to that same host](one-silent-host-counts-as-two.md)
- [A slow listing missed an agent that moved meanwhile](slow-listing-misses-moved-agent.md)
- [A sound canary was withdrawn for the old code's rejections](canary-is-blamed-before-it-runs.md)
- [A spread was called done with a depot still near](spread-is-done-with-depot-still-near.md)
- [A stalled cluster reported no hosts and no agents](stalled-cluster-reports-no-hosts.md)
- [A stalled reader of the log stopped the cluster](stalled-log-reader-stops-the-cluster.md)
- [A start cache holds machine code](start-cache-holds-machine-code.md)
- [A starved leader stayed, because its followers were resting](rests-keep-starved-leader.md)
- [A staying agent did not go back to its host](stayer-strays-on-old-map.md)
- [A staying agent that landed on a removed host waited there](agent-lands-on-removed-host.md)
- [A stopping host could undo its own drain](stopping-flag-lost.md)
- [A timer that killed hosts was never paused while mail kept coming](killer-timer-is-never-paused.md)
- [A weak server's depot left its region, or stayed with that server](weak-servers-depot-leaves-its-region.md)
- [After a third region was added, no server could be replaced](third-region-blocks-repair.md)
- [After finalising on full disks, 0.5.0 was let in and set every snapshot aside](full-disks-miss-the-level.md)
- [Agents that wrote checkpoints together were moved off a host that had room](checkpoints-scatter-agents.md)
- [Agents' INFO logs vanished](agent-info-log-is-dropped.md)
- [An HTTP activation that had timed out undid a rollback](frozen-gateway-undoes-rollback.md)
- [An HTTP retry hid that its turn never ran](http-retry-hides-turn-that-never-ran.md)
- [An added server waited a minute for its share](share-waits-for-a-resting-host.md)
- [An agent that had its hosts killed was never paused](traceless-killer-is-never-paused.md)
- [An agent was parked on a removed host, with no alert](agent-parked-on-removed-host.md)
- [An agent whose messages each ended one host was never paused](each-message-ends-one-host.md)
- [An alert that lasted under 5 s left no event](short-alert-leaves-no-event.md)
- [An election during a host's waiting move stranded its agents](election-during-waiting-move-strands-agents.md)
- [An inherited step lost its context's type](inherited-step-loses-its-context-type.md)
- [An innocent agent crawled after losing two hosts](watchdog-agent-crawls-after-host-losses.md)
- [An interrupted init could not be repeated](interrupted-init-cannot-be-repeated.md)
- [An unreadable `map` kept a server from starting](unreadable-map-stops-server.md)
- [An upgrade from 0.2.0 changed work that waited](upgrade-changes-waiting-work.md)
- [An upgrade in place left a server dead, or on the old release](upgrade-in-place-under-start.md)
- [Blocked agents stopped large mail for every other agent on their host](blocked-agents-starve-neighbours.md)
- [Each election let a stuck agent's mailbox grow by 20,000 messages](election-gives-stuck-mailbox-more-room.md)
- [Each lost host made a busy agent a suspect for 256 more turns](suspect-stays-suspected.md)
- [Elections withdrew a sound canary](election-withdraws-sound-canary.md)
- [Failures left no sign unless the agent's code made one](failures-leave-no-sign.md)
- [Finalising paused a working agent for old crashes](finalising-pauses-cured-agent.md)
- [Forty healthy handlers on one core were all paused](burst-of-computing-pauses-agents.md)
- [Hosts' deaths during different inputs paused an innocent agent](deaths-add-up-across-inputs.md)
- [Keys with one hash code stalled a district](colliding-map-keys-stop-the-district.md)
- [Killers on one host hid each other](staying-killers-are-not-paused.md)
- [Lanes with numbers from a fast clock were not swept](lanes-from-the-future-stay.md)
- [Leaders were slow to leave a starved server](starved-server-is-left-late.md)
- [Libraries could not reopen a bundle's resources](bundled-log4j-loses-its-configuration.md)
- [Moves of hosts that stranded agents](moves-that-strand-agents.md)
- [New agents ran before their jar had come](rollback-twice-pauses-new-agents.md)
- [No move ended while the map kept changing](busy-map-keeps-moves-from-ending.md)
- [One bad message behind queued hops ended every host on the round](poison-behind-hops-ends-every-host.md)
- [One call of System.exit ended four hosts](one-exit-ends-several-hosts.md)
- [One failed launch ended `hopmail start`](jdk-update-ends-start.md)
- [Only the first outage got its wait](second-outage-gets-no-wait.md)
- [Over three sites, the default groups needed each of them](default-groups-need-each-of-three-sites.md)
- [Removing a server stopped a host with a hung disk](removed-server-stops-host-with-hung-disk.md)
- [Replacing a server that had left succeeded](replacing-a-removed-server-succeeds.md)
- [Replacing a server that had never started wedged its groups](replaced-before-first-start.md)
- [Restarts of its host paused an agent that only waited for room](restarts-pause-a-waiting-agent.md)
- [Some fault scripts took their setup for granted](scripts-assume-their-setup.md)
- [Stations' point lists outgrew the join token](point-lists-outgrow-the-join-token.md)
- [Status and the console gave different counts of agents](agents-are-counted-two-ways.md)
- [Status hid two full disks](status-hides-two-full-disks.md)
- [The bench's added server was only a spare](bench-added-only-a-spare.md)
- [The console misnamed failures, and cut long values](console-blames-the-wrong-thing.md)
- [The loss of one site stalled homes](lost-site-stalls-homes.md)
- [The planner pushed operators' entries out of the audit trail](planner-leans-on-the-audit-trail.md)
- [The repeat of a deploy that was called off said that it had worked](called-off-deploy-repeats-as-success.md)
- [The simulator audited a member that had stopped](audit-of-a-stopped-member.md)
- [The test kit did not wait for work beside a parked agent or an alert](testkit-returns-early-beside-alert.md)
- [The test kit passed a test whose agent was paused](testkit-misses-paused-agent.md)
- [The test kit returned between the attempts of a failing turn](testkit-returns-before-retries.md)
- [The test kit's `crash` returned before the agent's recovery had run](testkit-returns-before-arrival.md)
- [The waits after lost hosts made an innocent agent late](rests-make-innocent-agent-late.md)
- [Two deploys at once dropped a type](racing-deploys-drop-a-type.md)
- [Two processes under one host's name starved its agents](second-host-process-starves-agents.md)
- [`hopmail verify` reported waiting mail as lost](verify-takes-slow-for-lost.md)
- [`retry` said that a turn had passed which never ran](retry-of-timer-answers-wrongly.md)
- [`status` was healthy while an agent was stranded between two depots](status-healthy-while-agents-are-stranded.md)
- [`status` was healthy with a dead disk](status-healthy-with-dead-disk.md)
- [`status` was healthy with a server cut off](status-healthy-with-cut-off-server.md)
- [`status`, `audit`, `events` and `retry --all` left out a district](old-map-hides-a-district.md)
- [`up` could not start after a host was removed over HTTP](up-fails-after-host-removed.md)
- [An idle agent waited for a new jar](idle-agent-waits-for-jar.md)
- [An agent that was never the only suspect ended hosts for ever](killer-hides-beside-busy-neighbour.md)
- [A large fleet could not add a server](large-fleet-cannot-add-a-server.md)
- [Rejected mail made `hopmail status` fail](rejected-mail-fails-status.md)
- [A send hangs as a new server takes its leads](send-hangs-as-new-server-takes-leads.md)
- [Slow spells heaped depots on some servers](slow-spells-heap-depots.md)
- [A host's leak paused a sound agent beside busy neighbours](leak-pauses-agent-beside-busy-neighbour.md)
