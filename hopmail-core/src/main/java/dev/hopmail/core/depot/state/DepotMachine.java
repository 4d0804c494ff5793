package dev.hopmail.core.depot.state;

import dev.hopmail.core.group.GroupContext;

/** Hands each committed record to its rule. */
public final class DepotMachine {
    public final Rules rules = new Rules();

    public final Lookahead lookahead = new Lookahead(rules);

    private final TurnRules turns;
    private final EffectRules effects = new EffectRules(rules);
    private final MailRules mail = new MailRules(rules, new ClientRules(rules, effects));
    private final HopRules hops;

    public DepotMachine(GroupContext<DepotRecord> context) {
        turns = new TurnRules(rules, context);
        hops = new HopRules(rules, context.group());
    }

    public void apply(DepotRecord record, long micros) {
        rules.micros = micros;
        switch (record) {
            case DepotRecord.Commit commit -> turns.commit(commit.turn(), null);
            case DepotRecord.SaveAndCommit both -> turns.commit(both.turn(), both);
            case DepotRecord.CommitPreviewed early -> turns.commitPreviewed(early);
            case DepotRecord.Settle settle -> mail.settle(settle);
            case DepotRecord.Forget forget -> mail.forget(forget);
            case DepotRecord.Accept accept -> mail.accept(accept.envelope());
            case DepotRecord.Fail fail -> turns.fail(fail.failure());
            case DepotRecord.Start start -> turns.start(start.starting());
            case DepotRecord.Detach detach -> turns.detach(detach);
            case DepotRecord.Attach attach -> turns.attach(attach);
            case DepotRecord.Depart depart -> hops.depart(depart);
            case DepotRecord.FailHop failure -> hops.failHop(failure);
            case DepotRecord.Receive receive -> hops.receive(receive);
            case DepotRecord.Landed landed -> rules.state.outbound.landed(landed.parcel());
            case DepotRecord.Expire expire -> hops.expire(expire);
            case DepotRecord.Bury bury -> hops.bury(bury);
            case DepotRecord.Release release -> effects.release(release);
            case DepotRecord.EndEffect end -> effects.end(end);
            case DepotRecord.EndAttempt end -> effects.endAttempt(end);
            case DepotRecord.Abandon abandon -> effects.abandon(abandon);
        }
    }
}
