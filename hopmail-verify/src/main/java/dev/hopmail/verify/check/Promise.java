package dev.hopmail.verify.check;

import dev.hopmail.verify.evidence.Evidence;
import dev.hopmail.verify.evidence.Evidence.Guard;
import dev.hopmail.verify.evidence.Evidence.Trial;
import java.util.function.BiConsumer;

/** What is promised, each with the check that judges it. */
public enum Promise {
    SAVED("Saved means acknowledged", MailChecks::saved),
    AGENT_MAIL("Agents' mail arrives once", MailChecks::betweenAgents),
    ORDER("In order", MailChecks::order),
    ONE_INCARNATION("One incarnation", TurnChecks::oneIncarnation),
    NEVER_LOSE("Delay or refuse, never lose", MailChecks::unacknowledged),
    WHOLE_TURNS("Turns are whole", TurnChecks::whole),
    TIMERS("Timers fire once", TurnChecks::timers),
    EFFECTS_ONCE("Effects act once, with ids", (ledger, verdict) -> EffectChecks.check(ledger, verdict, true)),
    EFFECTS_AT_MOST_ONCE(
            "Effects act at most once, without ids", (ledger, verdict) -> EffectChecks.check(ledger, verdict, false)),
    AFTER_HOP("A command follows its agent's hop", EffectChecks::afterHop),
    DEADLINES("Deadlines and withdrawals hold", DeadlineChecks::check),
    DEVICE_READS("A device's reading is its own", DeviceReadChecks::check),
    VALUES("Values read as written", TurnChecks::values),
    BYTES("Every byte is kept", ByteChecks::check),
    FIRST_MESSAGE("A creation's message is first", MailChecks::firstMessage),
    NOT_SAVED("Not saved means never", MailChecks::notSaved),
    RECALL("Recalled mail comes back", MailChecks::recalled),
    CURRENT_READS("Reads are current", ReadChecks::current),
    LISTING(
            "A listing has every agent",
            (ledger, verdict) -> GuardChecks.expect(ledger, verdict, Trial.LISTING, Guard.ACCEPTED)),
    NO_FALSE_RECEIPT("No false receipt", GuardChecks::receipts),
    NAMES("Names are used once", GuardChecks::names),
    ROLES("Roles and sender names", GuardChecks::roles),
    RECOVERY("Faults cost only time", TurnChecks::recovery),
    RESTORE("A backup restores whole, elsewhere", RestoreChecks::check),
    FLOOD("A flood loses nothing", OverloadChecks::flood),
    GOODPUT("Goodput returns", OverloadChecks::goodput);

    final String title;

    @SuppressWarnings("ImmutableEnumChecker") // The checks are static methods.
    final BiConsumer<Ledger, Verdict> check;

    Promise(String title, BiConsumer<Ledger, Verdict> check) {
        this.title = title;
        this.check = check;
    }

    /** Only some runs have overload, or a restore. */
    boolean appliesTo(Evidence evidence) {
        return switch (this) {
            case FLOOD, GOODPUT -> !evidence.flows().isEmpty();
            case RESTORE -> evidence.restored() != null;
            default -> true;
        };
    }
}
