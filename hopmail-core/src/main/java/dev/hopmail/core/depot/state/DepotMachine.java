package dev.hopmail.core.depot.state;

import dev.hopmail.core.codec.In;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.store.Name;

/** Hands each committed record to its rule. */
public final class DepotMachine {
    /** About as much as a window of records takes. */
    private static final int FETCHED_BYTES = 16 << 10;

    private static final int LARGE_ENTRY_BYTES = 2 << 20;

    public final Rules rules;

    public final Lookahead lookahead;

    private RecordWindow window = new RecordWindow(Lookahead.WIDTH);
    private final TurnRules turns;
    private final EffectRules effects;
    private final MailRules mail;
    private final HopRules hops;

    public DepotMachine(GroupContext<DepotRecord> context) {
        rules = new Rules(context);
        lookahead = new Lookahead(rules);
        effects = new EffectRules(rules);
        mail = new MailRules(rules, new ClientRules(rules, effects));
        turns = new TurnRules(rules, context);
        hops = new HopRules(rules, mail, context.group());
    }

    /** Applies all the records of an entry, and keeps no reference to them. */
    public void apply(In records, long micros) {
        rules.micros = micros;
        while (records.hasMore()) {
            lookahead.readBytes(records.array(), records.position(), Math.min(records.remaining(), FETCHED_BYTES));
            window.read(records, micros);
            lookahead.read(window);
            AgentPass.readDepartures(rules.state, window);
            for (int i = 0; i < window.size(); i++) {
                ParsedRecord record = window.record(i);
                switch (record.type) {
                    case ParsedRecord.TURN -> turns.commit(record);
                    case ParsedRecord.SETTLE -> mail.settle(record.attachment, record.seq);
                    case ParsedRecord.FORGET -> mail.forget(record.attachment, record.key(), record.seq);
                    default -> applyDecoded(window.takeDecoded(i));
                }
                rules.events.applied();
            }
        }
        if (records.array().length > LARGE_ENTRY_BYTES) {
            // Its views would keep the entry in memory until the next turn.
            window = new RecordWindow(Lookahead.WIDTH);
        }
    }

    public void apply(DepotRecord record, long micros) {
        rules.micros = micros;
        applyDecoded(record);
        rules.events.applied();
    }

    private void applyDecoded(DepotRecord record) {
        switch (record) {
            case DepotRecord.Commit commit -> turns.commit(RecordWindow.parse(commit.turn()));
            case DepotRecord.SaveAndCommit both -> turns.commit(RecordWindow.parse(both));
            case DepotRecord.CommitPreviewed early -> turns.commitPreviewed(early);
            case DepotRecord.Settle settle -> mail.settle(settle.attachment(), settle.seq());
            case DepotRecord.Forget forget -> mail.forget(forget.attachment(), Name.of(forget.sender()), forget.mark());
            case DepotRecord.Accept accept -> mail.accept(accept.envelope());
            case DepotRecord.Fail fail -> turns.fail(fail.failure());
            case DepotRecord.Start start -> turns.start(start.starting());
            case DepotRecord.Stop stop -> turns.stop(stop);
            case DepotRecord.Detach detach -> turns.detach(detach);
            case DepotRecord.Attach attach -> turns.attach(attach);
            case DepotRecord.Pardon pardon -> BlameRules.pardon(rules, pardon);
            case DepotRecord.Tried tried -> rules.state.harm.tried(tried);
            case DepotRecord.EndRest end -> BlameRules.endRest(rules, end);
            case DepotRecord.Park park -> hops.park(park);
            case DepotRecord.SetRing ring -> turns.setRing(ring);
            case DepotRecord.Depart depart -> hops.depart(depart);
            case DepotRecord.FollowHost follow -> hops.followHost(follow);
            case DepotRecord.CedeHost cede -> hops.cedeHost(cede);
            case DepotRecord.FailHop failure -> hops.failHop(failure);
            case DepotRecord.Receive receive -> hops.receive(receive);
            case DepotRecord.ReceiveOld receive -> hops.receive(receive);
            case DepotRecord.Landed landed -> rules.state.outbound.landed(landed.parcel());
            case DepotRecord.Fetched fetched -> TailRules.fetched(rules, fetched.piece());
            case DepotRecord.FreeSegments spent -> spent.segments().forEach(rules.state.segments::free);
            case DepotRecord.ForgetSegments freed -> freed.segments().forEach(rules.state.segments::forget);
            case DepotRecord.Expire expire -> hops.expire(expire);
            case DepotRecord.Bury bury -> hops.bury(bury);
            case DepotRecord.Heard heard -> LogPosition.raise(rules.state.heard, heard.positions());
            case DepotRecord.Retirements known -> LogPosition.raise(rules.state.retirements, known.positions());
            case DepotRecord.Restored restored -> rules.restores.restored(restored);
            case DepotRecord.Release release -> effects.release(release);
            case DepotRecord.EndEffect end -> effects.end(end);
            case DepotRecord.EndAttempt end -> effects.endAttempt(end);
            case DepotRecord.Abandon abandon -> effects.abandon(abandon);
            case DepotRecord.CloseAttempts close -> effects.close(close);
            case DepotRecord.Withdraw withdraw -> effects.withdraw(withdraw);
            case DepotRecord.PlaceHolds place -> rules.state.holds.place(place, rules.events);
            case DepotRecord.LearnHolds news -> rules.state.holds.learn(news, rules.events);
            case DepotRecord.NoteUnknown note ->
                note.outcomes().forEach(outcome -> rules.state.unknownOutcomes.add(outcome, rules.events));
            case DepotRecord.EndSpool end -> SpooledLetters.hostRemoved(rules, end);
            case DepotRecord.ForgetUnknown(String id) -> rules.state.unknownOutcomes.remove(id);
        }
    }
}
