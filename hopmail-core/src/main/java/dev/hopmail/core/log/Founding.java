package dev.hopmail.core.log;

import dev.hopmail.core.log.LogFrame.FirstRoll;
import dev.hopmail.core.log.LogFrame.PollAnswer;

/**
 * Finishes a founding whose leader was lost when only some founders had its first roll. They pass it on, which to the others is
 * the same as that leader's own frame arriving late.
 */
final class Founding {
    private final Replica replica;

    Founding(Replica replica) {
        this.replica = replica;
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
