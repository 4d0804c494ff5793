# Bugs: commands

Commands, devices, connectors and clocks. [The index](../README.md) lists the other folders.

- ["Go to B", then "open the breaker and come back", opened A's](command-then-home-acts-at-home.md)
- [A 204 with a length was unknown](webhook-204-with-length.md)
- [A 205 with no length was unknown](webhook-205-without-length.md)
- [A command passed the attempt of an agent that was late to follow its host](late-agent-loses-its-turn-at-a-device.md)
- [A locked device's command ended without a look at the lock](locked-command-ends-without-the-check.md)
- [A Modbus command that waited for the line expired 20 s late](modbus-queue-expires-late.md)
- [A busy host was called safe by an old map](old-map-calls-busy-host-safe.md)
- [A change of leader during a drain cut commands short](drain-cuts-command-at-new-leader.md)
- [A command behind a hop paused its agent, if only the destination had the connector](connector-of-destination-pauses.md)
- [A command for a failed hop acted on a later visit](queued-command-outlives-failed-hop.md)
- [A command passed an unknown outcome once its connector was shared](shared-command-passes-unknown.md)
- [A command that got no lease held a drain](put-off-command-holds-drain.md)
- [A command that was given up acted 50 s later](lost-packet-acts-after-deadline.md)
- [A command that was refused at a turn's limit still acted](command-past-turn-limit-still-acts.md)
- [A command was refused, and then acted](gateway-refuses-what-then-acts.md)
- [A command whose only call was refused ended as unknown](refused-command-ends-unknown.md)
- [A connector could no longer serialise its command](command-cannot-be-passed-on.md)
- [A connector that blocked got host after host declared down](blocking-connector-downs-each-host.md)
- [A connector that filled the heap ended host after host](deadly-connector-ends-every-host.md)
- [A connector that never answered held its agent in silence](hung-connector-is-silent.md)
- [A connector was not stopped with its host](connector-is-not-stopped-with-its-host.md)
- [A connector's crashes paused a sound agent on the same host](bystander-is-paused-for-connectors-crashes.md)
- [A cut-off list said that nothing is held](cut-off-list-says-nothing-is-held.md)
- [A dead host's clock expired its first commands](dead-hosts-clock-expires-command.md)
- [A delayed order acted on a fenced host](delayed-order-acts-on-fenced-host.md)
- [A delayed order started on a host that was called safe](delayed-order-starts-on-safe-host.md)
- [A deposed leader called a busy host safe](deposed-leader-calls-host-safe.md)
- [A device moved from under a hold that only its depot had](device-moves-from-under-cut-off-hold.md)
- [A device that was assigned again passed its unknown outcome](reassigned-device-passes-unknown.md)
- [A device's first assignment left its unknown outcome behind](first-assignment-leaves-unknown-behind.md)
- [A drain called a frozen host safe](drain-calls-frozen-host-safe.md)
- [A drain or a second hop overtook a command's refusal](hop-overtakes-refusal.md)
- [A drain refused commands that an election had called off](called-off-commands-lose-drain.md)
- [A drain refused the commands of an agent that had arrived paused](drain-refuses-paused-newcomers-commands.md)
- [An IEC 104 read gave an old event after a pause](read-gives-old-event-after-a-pause.md)
- [An IEC 104 read undid a later event](read-undoes-a-later-event.md)
- [Dead Modbus units starved a neighbour](dead-modbus-units-starve-a-neighbour.md)
- [Silent members outvoted those that had slept](silent-members-outvote-sleepers.md)
- [A duration was stretched while clocks disagreed (K14)](suspension-stretches-a-duration.md)
- [A failed handshake ended unknown](closed-tls-handshake-ends-unknown.md)
- [A failed hop's command was not refused if a withheld one was behind it](stranded-command-behind-withheld-one.md)
- [A fast clock stretched deadlines and timers](k8-fast-clock-stretches-deadline.md)
- [A fast host that reached only its leader fired timers early](fast-host-starts-with-only-its-leader.md)
- [A fast leader expired commands at its election, or as a host restarted](fast-leader-expires-at-restart.md)
- [A fast station made an old trip look fresh](fast-station-makes-old-trip-fresh.md)
- [A follower took the time of a member whose clock had stopped](follower-takes-a-stopped-clock.md)
- [A frozen host made a gateway that stores ids act twice](frozen-host-acts-with-ids.md)
- [A frozen host sent a command that had been resolved as not acted](k1-frozen-host-acts-after-resolve.md)
- [A hold missed a name that looked the same](hold-misses-name-that-looks-the-same.md)
- [A hold's answer omitted an attempt after an election](hold-omits-attempt-after-election.md)
- [A hold's answer omitted an attempt behind a lost host](hold-omits-attempt-behind-lost-host.md)
- [A hop turned a shared gateway's refusal into an unknown outcome](hop-turns-refusal-unknown.md)
- [A host sent commands under a webhook's expired certificate](expired-webhook-certificate-is-accepted.md)
- [A host that closed could leave its note of revoked servers unwritten](closing-host-leaves-a-write-behind.md)
- [A host that had lost its agent still sent a queued command](fenced-host-sends-queued-command.md)
- [A host that restarted while its move waited stayed down](restart-during-waiting-move-stays-down.md)
- [A host took a wrong time from two answers that disagreed](split-answers-set-a-far-timer.md)
- [A host was called safe before its depot knew of the drain](drain-safe-before-depot-knows.md)
- [A host whose clock was ahead expired every command](fast-host-expires-every-command.md)
- [A host's move let a waiting command pass an attempt](moving-host-lets-waiting-command-pass.md)
- [A host's old devices replaced its new ones](late-describe-names-wrong-host.md)
- [A hung disk hid commands from a restore](hung-disk-hides-commands.md)
- [A lagging report confirmed a jammed switch (and K20)](lagging-report-confirms-jammed-switch.md)
- [A late Modbus answer was taken for the next request's](late-modbus-answer-taken-for-next.md)
- [A late `move` undid a later one](late-move-rebinds-commands.md)
- [A late roster let a stale command through (K12)](late-roster-lets-stale-command-through.md)
- [A local gateway acted after its command was refused](local-gateway-with-ids-is-not-fenced.md)
- [A long outage unchecked a host's clock](long-outage-unchecks-hosts-clock.md)
- [A lull cost a prompt device's command its deadline](lull-starves-device-again.md)
- [A lull cost a prompt device's command its second retry](lull-starves-second-retry.md)
- [A lull withheld a slow device's last retry](lull-withholds-last-retry.md)
- [A machine that was booted from an image answered for a frozen host](booted-image-answers-for-frozen-host.md)
- [A move cancelled a waiting hop, whose command then opened another breaker](move-cancels-hop-wrong-breaker.md)
- [A move that failed dropped the agent's own hop](k4-failed-move-drops-hop.md)
- [A moved device left an unanswered attempt behind](moved-device-passes-attempt-under-way.md)
- [A name's second address was never tried](second-address-is-not-tried.md)
- [A new command passed for the repeat of a lost one](new-command-passes-for-a-repeat.md)
- [A new depot refused a command for a hold that had ended long ago (K25)](new-depot-refuses-for-an-old-hold.md)
- [A new district forgot a shared connector's unknown outcome](new-district-forgets-shared-unknown.md)
- [A new host escaped a cut-off region's hold](new-host-escapes-cut-off-regions-hold.md)
- [A new leader released parked agents' commands](parked-command-acts-at-new-leader.md)
- [A paused leader made new commands old](paused-leader-ages-commands.md)
- [A plain HTTP reading that was cut short was answered](cut-plain-reading-is-answered.md)
- [A queued IEC 104 command passed an unknown outcome](queued-command-passes-unknown-outcome.md)
- [A queued Modbus write passed an unknown outcome](queued-write-passes-unknown.md)
- [A queued command was refused late (K50)](queued-command-is-refused-late.md)
- [A queued write outlasted a hold](queued-write-outlasts-a-hold.md)
- [A read was refused after its station restarted](read-is-refused-after-station-restarts.md)
- [A reading that was cut short was answered](cut-https-reading-is-answered.md)
- [A refused connection ended a command](modbus-unit-slow-to-listen-again.md)
- [A region's hold missed a host that was revoked or added](regions-hold-misses-revoked-or-new-host.md)
- [A request in a proxy could act after it was resolved as refused](proxy-acts-after-resolve.md)
- [A restarted host forgot a confirmation](restarted-host-forgets-confirmation.md)
- [A revoked approver still counted (K28)](revoked-approver-still-counts.md)
- [A second connector could not load its native library](second-connector-cannot-load-its-library.md)
- [A second deadline dropped the first](second-deadline-drops-the-first.md)
- [A second process answered for a frozen host, and a breaker acted twice](second-process-answers-for-frozen-host.md)
- [A server that was cut off called a newer host safe](drain-safe-by-old-map.md)
- [A short lack of file descriptors ended a host's connectors for good](no-descriptors-end-webhooks-for-good.md)
- [A suspended host sent a queued command late](suspended-host-sends-queued-command-late.md)
- [A suspended host woke in the past](suspended-host-wakes-in-the-past.md)
- [A switched-off server's clock expired commands](dead-servers-clock-expires-commands.md)
- [A timer that was set with a hop commanded the old host](timer-set-with-hop-acts-at-old-host.md)
- [A timer's turn could show a time before the timer was due](timer-runs-before-it-is-due.md)
- [A unit in a Modbus URL was ignored](modbus-url-unit-is-ignored.md)
- [A webhook named without a dot sent no server name](https-webhook-without-sni.md)
- [A webhook whose issuer had expired still got commands](expired-webhook-issuer-is-accepted.md)
- [A webhook's 408 was called refused](webhook-408-is-called-refused.md)
- [A wrong clock on most servers stretched a deadline](wrong-servers-stretch-deadline.md)
- [After a failed hop, "open the breaker and come back" opened A's](command-then-home-after-failed-hop.md)
- [After a timer had been put off, commands were refused with no fault](put-off-timer-refuses-commands.md)
- [After the test kit's `skip`, a handler saw the old time](testkit-skip-expires-command.md)
- [Agents were rescued onto a host that ran nothing](rescue-onto-unchecked-clock.md)
- [An agent that adopted its host on arrival arrived for ever](adopting-own-host-arrives-for-ever.md)
- [An agent that polled two meters never hopped](polling-starves-hop.md)
- [An agent that stayed and commanded in one turn worked a drained host's device](late-stayer-acts-on-drained-host.md)
- [An answer with a length and chunks read 3 for 230](webhook-answer-framing.md)
- [An attempt at a dead host blocked a shared device](parked-attempt-blocks-shared-device.md)
- [An outcome's command acted at the host being left](k3-outcome-acts-at-old-host.md)
- [An unknown outcome missed another spelling](unknown-outcome-misses-another-spelling.md)
- [An unknown outcome was hidden behind fifty waiting commands](unknown-effect-hidden-past-fifty.md)
- [An upload on a thin line expired other agents' commands](upload-on-thin-line-expires-commands.md)
- [Another device's retry cost a command its deadline](lull-starves-healthy-device.md)
- [Another district rescued agents onto a host that ran nothing](far-rescue-onto-unchecked-clock.md)
- [Another master's refusal passed for the host's](other-masters-refusal-passes-for-ours.md)
- [Answers that 0.3.0 took ended unknown](webhook-rejects-lenient-answers.md)
- [Callers of a one-shot agent were told that they had failed](retired-agent-hides-success.md)
- [Clocks that jumped ahead expired commands](clocks-ahead-expire-commands.md)
- [First retries, one after another, held a hop and a drain](first-retries-hold-hop.md)
- [Four lost hosts paused a sound agent](four-lost-hosts-pause-sound-agent.md)
- [Idle agents on a host with a fast clock became suspects](fast-clock-makes-suspects.md)
- [Mail that was sent again needed only one approval](resent-mail-needs-one-approval.md)
- [New agents ran on a host that was safe to switch off](new-agent-acts-on-drained-host.md)
- [Of two errands, the first was refused](second-errand-cancels-first.md)
- [One agent's large commands made a neighbour's small ones expire](large-commands-expire-a-neighbours.md)
- [One fast host let a command expire](fast-host-lets-command-expire.md)
- [One fast machine with a host and a server expired every command](fast-machine-expires-every-command.md)
- [One fast machine with a host and a server fired timers early](fast-machine-fires-timers-early.md)
- [One wrong clock shortened a duration](one-wrong-clock-shortens-within.md)
- [Removing a held host freed its device](removed-host-frees-held-device.md)
- [Retries at a silent gateway held a hop and a drain for ever](failing-gateway-holds-hop.md)
- [Retries that became urgent in turn held a hop](staggered-deadlines-hold-hop.md)
- [Retries that failed quickly held a hop](brief-failures-hold-hop.md)
- [SIGTERM stopped a host with a command under way](sigterm-cuts-command-of-waiting-agent.md)
- [Slow servers stretched a deadline from outside](slow-servers-stretch-outside-deadline.md)
- [The console called a host safe to switch off before its depot knew of the drain](console-calls-host-safe-early.md)
- [The console misled about holds](console-misleads-about-holds.md)
- [The feeder example closed its tie onto the fault](feeder-closes-onto-the-fault.md)
- [The manual said that a command queued behind one for the destination is refused](k5-queued-behind-destination.md)
- [The record check took an earlier hop's failure for a later hop's](judge-takes-old-hop-failure.md)
- [The repeat of a lost command said that it had never acted](lost-commands-repeat-says-never-acted.md)
- [Two wrong clocks fired timers early (K22)](two-wrong-clocks-fire-timers-early.md)
- [Without the roster, an unknown outcome delayed its namesakes](unknown-outcome-delays-namesakes.md)
- [`drain` said safe while a device was still working](drain-cuts-command-at-election.md)
- [`retryAfter(null)` ended host after host](null-retry-after-ends-every-host.md)
- [A rescued agent that kept reading never got its command's outcome](busy-rescued-agent-never-ends-attempt.md)
- [A depot forgot the attempt of an agent that had left](new-leader-forgets-rescued-attempt.md)
- [A Modbus unit that lost one answer was never asked again](one-lost-answer-starves-a-modbus-unit.md)
- [A device with no registered host was assigned past an attempt](removed-hosts-device-passes-attempt.md)
- [A host with a slow clock sent commands after their `before`](slow-host-sends-after-before.md)
