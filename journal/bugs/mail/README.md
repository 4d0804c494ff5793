# Bugs: mail

Mail, hops, timers and the lives of agents. [The index](../README.md) lists the other folders.

- [A `Sender` said `SAVED` for mail that was never applied](saved-but-lost-after-ortimeout.md)
- [A body that stalled on the line was called a bad request](stalled-upload-is-called-final.md)
- [A broadcast counted discarded mail as reached](broadcast-counts-discarded-mail-as-reached.md)
- [A caller that pipelined was told that it had hung up](pipelined-openings-are-refused.md)
- [A caught limit of waits paused its agent](caught-wait-limit-pauses-agent.md)
- [A closed lane forgot its number](k11-close-forgets-send-in-doubt.md)
- [A creation overtook its creator's earlier mail](create-overtakes-send.md)
- [A creator that kept trying behind its own mail had no alert](refused-creation-hides-missing-name.md)
- [A discard of a coordinator's mail stranded its broadcast](discard-strands-broadcast.md)
- [A discard overrode a waiting recall, whose caller heard that the mail was returned](discard-overrides-recall.md)
- [A discarded creation came back](discarded-creation-comes-back.md)
- [A failed creation could not be tried again](failed-create-cannot-be-retried.md)
- [A failed creation returned a later turn's mail](failed-create-returns-later-turns-mail.md)
- [A frozen console obeyed an order on a connection that it had yet to accept](frozen-console-purges-later-mail.md)
- [A frozen server obeyed an HTTP order whose caller had left unheard](unheard-hang-up-purges-later-mail.md)
- [A future never completed if the client was closed meanwhile](send-hangs-at-close.md)
- [A handler that worked for 11 s before it asked for hosts ran again for ever](slow-handler-asks-for-hosts.md)
- [A handler was given a message that its state already held](handler-gets-message-that-its-state-holds.md)
- [A home that went back to before it met a depot created a name twice](home-forgets-depot.md)
- [A home waited only 3 s for the roster after a power cut](home-gives-up-on-a-silent-roster.md)
- [A hopping agent's mail for a missing name had no alert](hopper-hides-unknown-receiver.md)
- [A host never got its session from a leader whose map was late](leader-with-old-map-drops-an-offer.md)
- [A large group of readings never ended](large-group-of-readings-never-ends.md)
- [A late `recall --discard` dropped later mail](late-discard-drops-later-mail.md)
- [A late copy of an order was obeyed again](late-purge-drops-later-mail.md)
- [A letter that was repeated after a hop got no answer for up to 8 s](repeated-letter-gets-no-answer.md)
- [A long kind paused the agent that was asked](long-kind-pauses-asked-agent.md)
- [A null argument later halted the caller's application](null-argument-halts-caller.md)
- [A parcel from a snapshot lost its recalls](repacked-parcel-loses-recalls.md)
- [A recall dropped the rest of a broadcast](recall-ends-broadcast-early.md)
- [A recall of a coordinator's mail stranded its broadcast](recall-of-coordinator-strands-broadcast.md)
- [A recall of a courier's question dropped its broadcast](recalled-question-ends-courier.md)
- [A recall of a long outbox let the rest of it be sent](recall-lets-unsaved-mail-pass.md)
- [A recall of an empty outbox made a depot's members differ](empty-recall-splits-members.md)
- [A recalled creation came back, though it had made its agent](recalled-creation-makes-its-agent.md)
- [A refused `hopmail send` left its lane open](refused-send-leaves-lane.md)
- [A refused message was applied, and the next was lost as its duplicate](java-refused-then-applied.md)
- [A repeat on another server's console doubled](other-servers-console-doubles-send.md)
- [A resolution came before its group's step](resolution-comes-before-group-step.md)
- [A retirement was recorded over 30 s late](retirement-is-recorded-late.md)
- [A saved broadcast was reported as refused](saved-broadcast-is-refused.md)
- [A send after an unawaited `close` overtook earlier mail](send-after-close-overtakes.md)
- [A send that was answered `not-saved` was applied](not-saved-then-applied.md)
- [A spare could not be put to work as the manual says](spare-repeat-is-refused.md)
- [A stopped broadcast was still sent](stopped-broadcast-is-still-sent.md)
- [A time limit passed a reply that had come in time](time-limit-passes-timely-reply.md)
- [A timer that asked for hosts never fired on an agent that kept hopping](asking-for-hosts-starves-timer.md)
- [A timer waited for ever behind mail for the agent that it would create](timer-waits-for-the-agent-it-would-create.md)
- [After two restarts of a host, its agents waited for each other](restarts-make-agents-wait-for-a-neighbour.md)
- [An HTTP discard that had timed out dropped later mail](frozen-gateway-discards-later-mail.md)
- [An HTTP order that a line held up acted after a later one](held-up-order-purges-later-mail.md)
- [An HTTP purge at a cut-off server dropped later mail](cut-off-gateway-purges-later-mail.md)
- [An HTTP purge that had timed out dropped later mail](frozen-gateway-purges-later-mail.md)
- [An `ask` that was applied failed as a refusal does](ask-overloaded-but-applied.md)
- [An agent that had arrived heard `DIVERTED`](arrived-agent-hears-diverted.md)
- [An agent that had ended stayed paused](ended-agent-stays-paused.md)
- [An ask that was never sent was called saved](unsent-ask-is-called-saved.md)
- [An expired pointer was counted twice](expired-pointer-counted-twice.md)
- [Discarded mail landed after a purge](k9-mail-lands-after-purge.md)
- [Each message to a half-full mailbox walked its agent's whole outbox](half-full-mailbox-scans-whole-outbox.md)
- [Mail for missing names held up a new agent's](missing-names-hold-up-other-mail.md)
- [Mail passed a step after a large turn](mail-passes-step-after-large-turn.md)
- [Mail passed the step of an empty group](mail-passes-step-of-empty-group.md)
- [One cluster's console erased another's doubt](console-shares-doubts-between-clusters.md)
- [Other content under a used number was called a duplicate](other-content-is-called-duplicate.md)
- [Other mail passed a creating message that stayed behind its creator's](other-mail-passes-a-creating-message.md)
- [Other mail passed the record that created its agent](other-mail-passes-a-creating-record.md)
- [Others' mail overtook a creation's message](mail-overtakes-first-message.md)
- [Recalled mail was both handled and returned](deposed-home-answers-recall.md)
- [Recalled mail was sent when a line came back](recalled-mail-is-sent-after-outage.md)
- [Small turns on a thin line made a host dial again and again](small-turns-on-thin-line.md)
- [Steady mail starved an agent's timers](steady-mail-starves-timer.md)
- [The console forgot a send that was in doubt, and its repeat doubled](console-forgets-send-in-doubt.md)
- [The record check's judge passed nine broken records](record-check-passes-broken-records.md)
- [The simulator's checker missed a commit](checker-misses-a-commit.md)
- [Waiting mail filled a client's heap](waiting-mail-ends-client.md)
- [`KeptDataTest` missed a pointer now and then](kept-data-test-misses-a-pointer.md)
- [`read` never ended on an agent that hopped often](read-starves-on-hopping-agent.md)
- [An agent that asked for each waiting message was paused for good](question-for-each-waiting-message-pauses-agent.md)
