# Bugs: memory

Memory, backlog and overload. [The index](../README.md) lists the other folders.

- [235 people ended a server](people-fill-a-servers-heap.md)
- [A Java reader ended one leader after another](java-reader-ends-each-leader.md)
- [A backlog that was passed on to many idle neighbours overran the heap](backlog-for-idle-neighbours-overruns-heap.md)
- [A backlog that was passed on to many names overran the heap](scattered-backlog-overruns-heap.md)
- [A cascade outran the disks' reports](cascade-outruns-disk-reports.md)
- [A depot kept up to three times what it counted](names-are-not-counted.md)
- [A disk stayed above its bound after its state had shrunk](disk-stays-large-after-state-shrinks.md)
- [A disk that old log segments had filled stayed full](full-disk-stays-full.md)
- [A dispatcher and its workers waited for each other for good](dispatcher-and-workers-deadlock.md)
- [A dispatcher deadlocked once its small jobs filled memory](dispatcher-of-small-jobs-deadlocks.md)
- [A dispatcher still deadlocked if three agents sent its orders](three-offices-deadlock-dispatcher.md)
- [A drain ended each server in turn](drain-with-waiting-mail-kills-servers.md)
- [A few JSON bodies ended every server](reader-body-ends-servers.md)
- [A few full mailboxes held up a broadcast's other receivers](full-mailboxes-hold-up-a-broadcast.md)
- [A follower on a thin line filled its leader's disk](slow-transfer-fills-leaders-disk.md)
- [A gateway's error pages ended every server](gateway-error-pages-end-all-servers.md)
- [A hop failed for memory without having waited for it](neighbours-parcel-fails-hop.md)
- [A host ignored its container's memory](host-outgrows-its-container.md)
- [A host that came back ended each server in turn](reload-of-large-agents-kills-servers.md)
- [A host that was busy with large turns refused agents that fit](busy-host-turns-visitor-away.md)
- [A host's crash ended servers, when its agents had full outboxes](rescue-with-outboxes-ends-servers.md)
- [A host's frames could fill a server's heap](host-frames-fill-a-servers-heap.md)
- [A lane's only reply was forgotten before it was read](only-reply-is-forgotten.md)
- [A large creation on a small heap was sent each second, or stuck unseen](large-creation-on-small-heap.md)
- [A late report of memory made a depot refuse work](late-memory-report.md)
- [A later broadcast passed one that was done](later-broadcast-passes-a-done-one.md)
- [A leader took its own freed disk for another member's](compaction-passes-for-room-elsewhere.md)
- [A listing of holds delayed the emergency stop by 17 s](listing-holds-delays-emergency-stop.md)
- [A load that was put off never landed over a slow line](put-off-load-never-lands.md)
- [A loop that sent until it was refused never ended in an inline callback](fill-from-callback-never-ends.md)
- [A mesh jammed for good if its agents' state grew by a few bytes](mesh-that-counts-deadlocks.md)
- [A mesh that noted a few hundred bytes a turn waited for good](mesh-that-logs-deadlocks.md)
- [A message that waited for memory held the timer that would free it](held-message-holds-freeing-timer.md)
- [A moved member ended the server that it joined](moved-member-ends-full-server.md)
- [A reply that its sender never received was forgotten](unread-reply-is-forgotten.md)
- [A ring of agents filled every queue in it, and stopped for good](ring-of-three-jams.md)
- [A ring that multiplied its mail did not say why it stayed jammed](multiplying-ring-hides-its-cause.md)
- [A server was sent the large values of all its depots' snapshots at once](snapshots-of-many-depots-add-up.md)
- [A server with a small heap can run out of it while another is frozen](log-caches-of-many-depots-end-server.md)
- [A slow load failed its host](slow-load-fails-its-host.md)
- [A snapshot copied a whole busy depot](snapshot-of-busy-depot-ends-servers.md)
- [A snapshot counted unspilled mail twice](snapshot-counts-unspilled-mail-twice.md)
- [A timer that would free memory waited behind one that needed it](timer-waits-behind-held-timer.md)
- [After one host's crash the others ran out of heap in turn](crowded-host-takes-down-the-next.md)
- [Agents that grew where they were ran their host out of heap](growing-agents-end-their-host.md)
- [Agents that were loaded together crowded each other out](loads-crowd-each-other-out.md)
- [Agents whose turns were held drew mail in past the budget](held-agent-draws-mail-past-budget.md)
- [An agent that fitted neither hopped nor was rescued](hop-waits-with-room-and-no-alert.md)
- [An agent that had to keep hopping never caught up](hopping-agent-never-catches-up.md)
- [An agent that hopped never left its ring](hopper-never-leaves-ring.md)
- [An agent waited for room that only it would free](agent-waits-for-room-that-it-would-free.md)
- [An agent whose hop waited for memory stopped for good, with no alert](hop-without-room-stops-agent.md)
- [An agent with three million keys had each host declared down](many-keys-agent-downs-each-host.md)
- [Depots could together outgrow a server that was down](depots-fill-a-server-that-is-down.md)
- [Four agents that passed mail on one for one, in no fixed order, jammed for good](mesh-of-four-jams.md)
- [Grants for a large fleet ended servers](many-grants-end-servers.md)
- [History used up the disk quota of waiting mail, and held commands for good](history-fills-the-mail-quota.md)
- [Hosts that returned to 2,000 holds ended their leader](many-holds-end-leader-as-hosts-return.md)
- [Large deploys ended small servers](large-deploys-end-small-servers.md)
- [Large turns got other agents' mail refused](large-turns-shut-others-out.md)
- [Large turns in several depots ended every server, at every start](large-turns-in-many-depots-end-servers.md)
- [Legal readings that arrived together ended their host](large-readings-end-host.md)
- [Loads that waited for turns ran their host out of heap](waiting-loads-end-host.md)
- [Loads that waited made a host give up an agent whose turn fitted](waiting-loads-evict-resident.md)
- [Long keys in Chinese filled the heap unseen](long-non-ascii-keys-pass-the-budget.md)
- [Mail that a shortage had parked could wait for good, with no alert](parked-mail-starves-at-the-edge.md)
- [Many large turns at once ended a small host](large-turns-end-small-host.md)
- [Many leaders could send one server their largest entries at once](many-leaders-large-entries-add-up.md)
- [Many listings at once ended a server](listing-names-ends-server.md)
- [Many reads of one large reply ended two servers](many-reply-reads-end-servers.md)
- [Many slow readers of a state under 1 MiB ended a server](many-small-state-reads-end-server.md)
- [One agent with commands for 10,000 devices stopped its district](many-commands-stall-depot.md)
- [One agent's kept replies ended servers at a snapshot](kept-replies-end-servers.md)
- [One agent's outbox ended all servers, and again at each start](one-large-outbox-ends-all-servers.md)
- [One agent's waiting commands ended all servers, and again at each start](waiting-commands-end-servers.md)
- [One client's message made a hop read the whole backlog](client-letter-makes-hop-read-backlog.md)
- [One large turn kept its agent from emptying the mailbox that filled memory](large-turn-waits-for-its-own-mailbox.md)
- [One stalled gateway made another's reads expire](slow-gateway-starves-other-reads.md)
- [Paused agents' stack traces ended every server](paused-agents-end-all-servers.md)
- [Readings passed the budget, and ended servers](large-readings-kill-servers.md)
- [Releasing 1,000 holds stalled a district](released-holds-stall-depot.md)
- [Replies that had been read filled a small server](read-replies-fill-small-server.md)
- [Replies that were read long ago stopped their agent for good](kept-replies-stop-agent.md)
- [Returned mail passed every cap, and then waited behind the order that needed its memory](returned-mail-fills-memory.md)
- [Sending again from a refusal's callback overflowed the stack](send-from-refusal-overflows.md)
- [Several depots counted on the same free room](depots-count-on-the-same-room.md)
- [Several messages with very many keys could fill a heap](many-keyed-messages-fill-the-heap.md)
- [Small waiting messages filled a client's heap](small-waiting-mail-ends-client.md)
- [Tails with a few large messages ended two servers](uneven-tails-end-servers.md)
- [The emergency stop ended each leader in turn](emergency-stop-ends-servers.md)
- [The hints of many depots could add up to a server's whole budget](hints-of-many-depots-add-up.md)
- [The map, devices, audit trails and pointers were not counted](roster-and-audit-are-not-counted.md)
- [Timers stayed held after the crowd that shrank their share had gone](timers-stay-held-after-crowd-has-gone.md)
- [Turns just under the limit ended servers of 512 MiB](largest-turns-kill-servers.md)
- [Turns of many long keys ended a server](long-keys-are-not-paced.md)
- [Turns waited for memory, and no alert named the server](held-turns-without-memory-alert.md)
- [Two agents that answered each other one for one jammed](one-for-one-pair-jams.md)
- [Two reads of a 17 MiB state ended a server](state-read-ends-server.md)
- [Unused bytes of the spill file held the agent that was draining it](unused-spill-holds-its-drainer.md)
- [Waiting creations filled a client's heap](waiting-creations-end-client.md)
- [Waiting posts took two thirds of a client's heap](waiting-posts-end-client.md)
- [With memory short, agents that only passed mail on waited for ever](forwarders-held-for-ever.md)
- [Moving idle hosts stalled a depot that had many unknown outcomes](moving-hosts-resends-every-unknown-outcome.md)
- [An early host ended a new cluster's roster](early-host-ends-new-roster.md)
- [A flood of attempts delayed the emergency stop](flood-of-attempts-delays-the-stop.md)
- [Holds that were placed at once choked their server](holds-at-once-choke-their-server.md)
- [Reviews of many large agents stalled their depot](large-agents-reviews-stall-their-depot.md)
- [A listing of holds on hosts delayed the emergency stop by 25 s](listing-host-holds-delays-emergency-stop.md)
- [Many small loads failed their host](small-loads-fail-their-host.md)
- [Unknown outcomes delayed the emergency stop's answer](unknown-outcomes-delay-the-stop.md)
- [Many open questions ended their host](open-questions-end-their-host.md)
