# Bugs: sources

Sources, bridges and devices' events. [The index](../README.md) lists the other folders.

- [A Kafka bridge did not report losing its dead letters](lost-kafka-dead-letters-are-no-gap.md)
- [A Kafka bridge of 0.5.0 missed a restore after a newer one had rewound](old-bridge-misses-restore-after-rewind.md)
- [A Kafka partition with no leader held up the others](offline-partition-holds-up-the-others.md)
- [A Kafka replay on another machine makes dead letters](replay-elsewhere-makes-dead-letters.md)
- [A boot inherited another source's mark](boot-inherits-another-sources-mark.md)
- [A bridge ended when it could not write waiting records](failed-write-ends-the-bridge.md)
- [A bridge stayed stopped after its disk had emptied](bridge-stays-stopped-after-its-disk-empties.md)
- [A broker's repeats went to disk again](rebalances-multiply-records-on-disk.md)
- [A change that was sent twice acted twice](double-transmission-acts-twice.md)
- [A change's second report acted at a spare](second-report-acts-at-a-spare.md)
- [A client that was renamed during the upgrade doubled records](client-renamed-in-upgrade-doubles-records.md)
- [A compressed backlog exhausted the Kafka bridge](kafka-backlog-exhausts-the-bridge.md)
- [A crash loop used up a spool's boots](crash-loop-uses-up-a-spools-boots.md)
- [A damaged file of waiting messages passed for a torn one](damaged-waiting-file-passes-for-torn.md)
- [A dead letter was delivered after all](dead-letter-is-delivered-after-all.md)
- [A dropped notice made a boot look reused](dropped-notice-makes-a-boot-look-reused.md)
- [A field in a template exhausted the bridge](field-in-template-exhausts-the-bridge.md)
- [A gap stood for an event that came after it](early-gap-stands-for-a-later-event.md)
- [A healthy standby caused gaps](standby-makes-false-gaps.md)
- [A host kept no dead letters, and waiting records raised no alert](host-keeps-no-dead-letters.md)
- [A host with a fast clock brought back an old event](fast-host-brings-back-an-old-event.md)
- [A join brought back a deleted station](join-brings-back-a-deleted-station.md)
- [A lagging standby brought back an old position](standby-brings-back-an-old-position.md)
- [A large message on a slow line stopped the MQTT bridge](large-mqtt-message-on-slow-line-stops-the-bridge.md)
- [A late copy acted again after `--forget`](delayed-record-acts-again-after-forget.md)
- [A leftover file stranded spooled events](leftover-file-strands-spooled-events.md)
- [A long replay of records with no time made dead letters](python-replay-is-dead-letters.md)
- [A lost CONNACK hid a lost session](lost-connack-hides-lost-session.md)
- [A moved device's events stayed in its former host's spool](moved-device-strands-spooled-events.md)
- [A moved folder was a gap before anything could wait in it](moved-folder-is-a-gap-before-finalising.md)
- [A new agent never heard of lost events](new-agent-never-hears-of-lost-events.md)
- [A new boot's record passed an unsettled one](new-boot-passes-unsettled-record.md)
- [A new broker address hid a lost MQTT session](new-broker-address-hides-lost-session.md)
- [A new equal event was dropped after a reconnection](new-equal-event-is-dropped-after-a-reconnection.md)
- [A pause between short pages of a Java replay made dead letters](paged-replay-is-dead-letters.md)
- [A record that never acted could still be answered `duplicate`](new-record-passes-for-duplicate.md)
- [A record that was given up was answered `duplicate`](given-up-record-answered-duplicate.md)
- [A record that was listed as skipped was delivered by the next bridge](skipped-record-is-delivered-after-restart.md)
- [A refused event came late from a new disk](refused-event-comes-late-from-a-new-disk.md)
- [A repeated bounce acted twice](repeated-equal-events-act-twice.md)
- [A repeated copy doubled a trip](repeated-untimed-copy-doubles-a-trip.md)
- [A replaced MQTT bridge passed waiting messages](replaced-mqtt-bridge-passes-waiting-messages.md)
- [A replay of Kafka made dead letters if its timestamps were out of order](unordered-timestamps-make-dead-letters.md)
- [A replay told of only the last 16 jumps](replay-forgets-all-but-16-jumps.md)
- [A report that could not be read was dropped with no gap](short-time-tag-drops-trip-with-no-gap.md)
- [A restart between a change's two reports doubled it](restart-between-two-copies-doubles-a-change.md)
- [A restarted MQTT bridge listed delivered messages as dead letters](restarted-mqtt-bridge-lists-delivered-messages.md)
- [A restarted counter's messages left no dead letter if they had waited on disk](restarted-counter-on-disk-leaves-no-dead-letter.md)
- [A restarted device's event passed its earlier one](restarted-device-passes-its-waiting-events.md)
- [A restarted device's events passed its old ones](device-restart-reorders-mqtt-backlog.md)
- [A restore's gap kept a host from draining](restore-blocks-drain.md)
- [A retired agent's home said that a handled event had never acted](retired-agent-denies-standbys-event.md)
- [A retrying source ended records unsettled when its client was full](retrying-source-gives-up-when-client-is-full.md)
- [A rewind hid that Kafka had cut its log](rewind-hides-cut-kafka-log.md)
- [A rewind to a time reported no gap if the oldest record left was older](timed-rewind-hides-deleted-records.md)
- [A second Kafka bridge ended the first](second-kafka-bridge-ends-the-first.md)
- [A second rewind did nothing](second-rewind-is-ignored.md)
- [A second use of a topic lost records](second-use-of-a-topic-loses-records.md)
- [A skipped message was delivered after all, if it had waited on disk](skipped-waiting-message-is-delivered.md)
- [A slow agent doubled MQTT messages](slow-agent-doubles-mqtt-messages.md)
- [A slow standby doubled an event without a time](slow-standby-doubles-untimed-trip.md)
- [A source on two topics passed itself](source-on-two-topics-passes-itself.md)
- [A source's new name passed its old name's spilled records](new-source-passes-spilled-old-one.md)
- [A source's old time lowered a hopping agent's cap](old-source-time-lowers-the-cap.md)
- [A spare host doubled spooled events](spare-host-doubles-spooled-events.md)
- [A spare that delivered nothing left no gap](spare-that-delivered-nothing-leaves-no-gap.md)
- [A standby brought events out of order](standby-reorders-a-ticks-events.md)
- [A standby doubled every spooled event](standby-doubles-every-spooled-event.md)
- [A standby hid the loss of a host's events](standby-hides-a-lost-hosts-events.md)
- [A standby went on without a gap](standby-goes-on-without-a-gap.md)
- [A station of an unknown host was never dialled](station-of-unknown-host-is-never-dialled.md)
- [A station's misspelt host was only logged](misspelt-host-of-a-station-is-only-logged.md)
- [A stopped MQTT bridge reported a gap](stopped-mqtt-bridge-reports-a-gap.md)
- [A topic that was made anew while the bridge was stopped gave no gap](topic-made-anew-while-away-is-no-gap.md)
- [A trip was dropped as the copy of an earlier change](trip-passes-for-a-commands-copy.md)
- [A whole replay in one HTTP request was too old](http-replay-in-one-request-is-too-old.md)
- [A wide spool ended its host](wide-spool-ends-its-host.md)
- [An IEC 104 read gave an old event](read-gives-a-buffered-event.md)
- [An MQTT bridge did not notice that a file of waiting messages was gone](missing-waiting-file-is-no-gap.md)
- [An MQTT bridge exited if its first backlog had to wait](mqtt-bridge-exits-if-its-backlog-waits.md)
- [An MQTT bridge of 0.5.0 passes messages that wait on disk](old-bridge-passes-waiting-files.md)
- [An MQTT bridge that leaves 0.5.0 after finalising reports a gap](bridge-upgraded-after-finalising-reports-a-gap.md)
- [An MQTT bridge that went back to 0.5.0 lost what waited on its disk](bridge-that-goes-back-strands-messages.md)
- [An agent that took no mail stopped a bridge](stuck-agent-stops-the-bridge.md)
- [An agent's first events were lost with no gap](first-event-is-lost-with-its-disk.md)
- [An alarm ahead of the repeats doubled them](urgent-event-doubles-the-repeats.md)
- [An equal event was dropped after 256 others](equal-event-is-dropped-after-256-others.md)
- [An event that could not be compared acted twice](returning-host-doubles-its-last-events.md)
- [An event that the disk had refused came after later ones](refused-event-comes-after-later-ones.md)
- [An event that two hosts reported acted twice](event-from-two-hosts-acts-twice.md)
- [An interrogation between two reports doubled a trip](interrogation-between-two-copies-doubles-a-trip.md)
- [An interrogation hid a repeat from a restart](interrogation-hides-a-repeat-from-a-restart.md)
- [An invalid record let the next pass an unsettled one](invalid-record-lets-later-one-pass.md)
- [An offset that was held back hid a cut of Kafka's log](held-offset-hides-cut-kafka-log.md)
- [An older copy of an MQTT bridge's folder hid lost messages](old-state-folder-hides-lost-messages.md)
- [An outage that took the broker's name ended the Kafka bridge](kafka-outage-without-dns-ends-the-bridge.md)
- [An overlapping restart stranded the messages on an MQTT bridge's disk](overlapping-restart-strands-waiting-messages.md)
- [An undeclared source got `duplicate` on a guess](undeclared-source-gets-a-guess.md)
- [An upgrade of Kafka doubled every record](kafka-upgrade-doubles-every-record.md)
- [Another consumer's commit skipped Kafka records](foreign-commit-skips-kafka-records.md)
- [Bridges and connectors passed over records in silence](bridges-pass-records-in-silence.md)
- [Calls to a retired agent with many sources stalled its home](retired-collector-stalls-its-home.md)
- [Compacted records were lost with no gap](compacted-records-are-lost-with-no-gap.md)
- [Dead letters were lost once their file had been rotated](rotated-dead-letters-are-lost.md)
- [Deleted dead letters were no gap](deleted-dead-letters-are-no-gap.md)
- [Deleting one topic stopped a bridge's others](deleted-topic-stops-the-other-topics.md)
- [Events for one missing agent stopped all of a host's](one-agents-events-stop-all-others.md)
- [Expired offsets hid a gap](expired-offsets-hide-a-gap.md)
- [Failing syncs stranded spooled events](failing-syncs-strand-spooled-events.md)
- [Forgetting a spool dropped later events](forgetting-a-spool-drops-later-events.md)
- [Going back to 0.7.0 stopped a spool](way-back-stops-spool.md)
- [Half-written events acted twice](half-written-events-act-twice.md)
- [Large records on a bridge's disk still stopped their Kafka partition](large-records-on-disk-stop-their-partition.md)
- [Large spooled events filled a thin line](large-spooled-events-fill-thin-line.md)
- [Late copies without a time acted twice](late-untimed-copies-act-twice.md)
- [Many partitions exhausted the Kafka bridge](many-partitions-exhaust-the-bridge.md)
- [Many stuck agents exhausted a bridge's heap](many-stuck-agents-end-the-bridge.md)
- [Messages behind a waiting one ended the MQTT bridge](messages-behind-a-waiting-one-end-the-bridge.md)
- [Messages on disk waited for their broker](waiting-messages-need-their-broker.md)
- [Messages that timed out and were saved became dead letters](timed-out-messages-become-dead-letters.md)
- [Mixing QoS 1 and 2 made dead letters](mixed-qos-loses-mqtt-messages.md)
- [New records with no time were answered `duplicate`](restarted-counter-answered-duplicate.md)
- [Old agents used up a spool](old-agents-use-up-a-spool.md)
- [One agent held up an MQTT bridge at a broker with a small window](small-window-lets-one-agent-stop-the-bridge.md)
- [One device passed for two, and its event acted twice](restarted-counter-passes-for-another-device.md)
- [One fast clock made new records pass for duplicates](one-future-timestamp-drops-new-kafka-records.md)
- [One huge message ended the MQTT bridge at each start](huge-mqtt-message-ends-the-bridge-at-each-start.md)
- [One message for a missing agent stopped the MQTT bridge](one-waiting-mqtt-message-stops-all-others.md)
- [One odd property stopped the MQTT bridge](one-mqtt-property-stops-the-bridge.md)
- [One silent Kafka broker of three stopped a bridge](frozen-first-broker-stops-the-bridge.md)
- [One stalled depot stopped a bridge's mail for all others](stalled-depot-stops-the-bridge.md)
- [Over 512 repeats acted twice after a spool was lost](large-window-doubles-after-a-lost-spool.md)
- [Overlapping filters doubled MQTT messages](overlapping-topics-double-mqtt-messages.md)
- [Records that reached no leader raised no alert](cut-off-source-raises-no-alert.md)
- [Removing a host dropped the events in its spool](removed-host-drops-spooled-events.md)
- [Repeated events stopped a relay for good](repeated-events-stop-a-relay-for-good.md)
- [Repeats without a time acted twice](untimed-repeats-act-twice.md)
- [Replaying a skipped record marked its source as restarted](skipped-record-spoils-its-source.md)
- [The Kafka bridge could not sign in with OAuth](kafka-oauth-login-ends-the-bridge.md)
- [The MQTT bridge kept its own repeats as dead letters](own-repeat-is-a-dead-letter.md)
- [The advice for replays led to a false `number-reused`](replay-given-times-is-called-reuse.md)
- [The manual's Mosquitto settings lost messages at a kill](killed-mosquitto-loses-messages-with-no-gap.md)
- [The waits of many stuck agents added up](stuck-agents-waits-add-up.md)
- [Two bridges with one client id lost equal messages](one-client-id-at-two-brokers-loses-messages.md)
- [Two devices pass for one if a counter serves two agents](side-by-side-devices-pass-for-one.md)
- [`--rewind-to start` skipped records with no timestamp](rewind-to-start-skips-records-without-timestamp.md)
- [A backlog doubled changes that came in two forms](backlog-doubles-twofold-changes.md)
- [A bridge that reached no server raised no alert](cut-off-bridge-raises-no-alert.md)
- [Moving other devices gave gaps](moving-other-devices-gives-gaps.md)
- [One doubt cost events at every reboot](one-doubt-costs-events-at-every-reboot.md)
- [One lost copy gave gaps for ever](one-lost-copy-gives-gaps-for-ever.md)
- [An MQTT bridge that never got in kept its use](refused-mqtt-bridge-keeps-its-use.md)
- [A spare dropped minutes of new events](spare-drops-minutes-of-stamped-events.md)
- [A topic that became compacted was no gap](topic-that-becomes-compacted-is-no-gap.md)
- [A bridge spun after its clock had gone back](unnumbered-bridge-spins-after-its-clock-went-back.md)
- [A grant that was taken back hid lost events](withdrawn-grant-hides-lost-events.md)
- [A host and its standby withheld each other's event](host-and-standby-withhold-each-others-event.md)
- [A copy without a time acts again after its point's next change](late-untimed-copies-act-again.md)
- [A restart in a long backlog doubles changes](restart-in-a-long-backlog-doubles-all.md)
- [Events with a time passed for copies of other values](stamped-events-pay-for-unstamped-ones.md)
- [A standby that brought nothing left no gap](standby-that-brought-nothing-leaves-no-gap.md)
- [A connection's start outlasted its 46 frames](start-outlasts-its-46-frames.md)
