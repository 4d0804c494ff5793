package dev.hopmail.core.log;

import dev.hopmail.core.log.LogFrame.FirstRoll;
import dev.hopmail.core.log.LogFrame.PollAnswer;
import java.util.function.BooleanSupplier;

/**
 * Finishes a founding whose leader was lost when only some founders had its first roll. They pass it on, which to the others is
 * the same as that leader's own frame arriving late. It also keeps a group from being founded without a {@link FoundingPermit}, or twice.
 */
final class Founding {
    private final Replica replica;
    private final FoundingMark mark;
    private final BooleanSupplier permitted;

    Founding(Replica replica, FoundingMark mark, BooleanSupplier permitted) {
        this.permitted = permitted;
        this.replica = replica;
        this.mark = mark;
    }

    /** Only after a commit, since a first start that was cut short before one must be able to begin again. */
    void tick() {
        if (replica.log.commit() > 0) {
            mark.leave();
        }
    }

    /**
     * Whether this member refuses a candidate whose log ends there. A founding needs every vote, so one mark or one
     * missing permit stops it, until an operator trusts that disk.
     */
    boolean bars(long lastIndex) {
        return lastIndex == 0 && !replica.verified && (mark.exists() || !permitted.getAsBoolean());
    }

    /** For an operator: why it bars a group whose disks are all empty. */
    String reason() {
        return mark.exists() ? LogStatus.emptied(replica.self) : LogStatus.UNFOUNDED;
    }

    void heard(String member, PollAnswer answer) {
        LocalLog log = replica.log;
        Tip tip = answer.tip();
        if (tip != null
                && tip.index() == 0
                && log.base() == 0
                && log.synced() > 0
                && log.rollAt(1).names(member, answer.boot())) {
            log.read(
                    1,
                    1,
                    entries -> entries.stream()
                            .limit(1)
                            .forEach(first -> replica.network.send(
                                    member,
                                    new FirstRoll(first.term(), first.data().toBytes()))));
        }
    }

    void take(FirstRoll first) {
        if (first.term() == replica.term()
                && replica.log.lastIndex() == 0
                && MembershipEntry.STORED.decode(first.roll()).names(replica.self, replica.boot)) {
            replica.log.append(new LogEntry(first.term(), true, first.roll()));
        }
    }
}
