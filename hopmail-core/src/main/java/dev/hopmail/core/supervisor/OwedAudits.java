package dev.hopmail.core.supervisor;

import dev.hopmail.api.Limits;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The entries for the audit trail that wait here until the roster serves, so that they do not end with the command that gave them. */
final class OwedAudits {
    private static final int MOST = 256;

    private record Owed(Identity caller, SupervisorRequest.Audit entry) {}

    private final Relays relays;
    private final SequencedSet<Owed> owed = new LinkedHashSet<>();

    OwedAudits(Relays relays) {
        this.relays = relays;
    }

    Answer take(Identity caller, SupervisorRequest.Audit entry) {
        if (owed.size() >= MOST) {
            return new ServerAnswer.Refused(Problem.OVERLOADED, "too many entries wait for the audit trail");
        }
        owed.add(new Owed(
                caller,
                new SupervisorRequest.Audit(
                        Limits.shortenDetail(entry.action()),
                        Limits.shortenDetail(entry.subject()),
                        Limits.shortenDetail(entry.detail()))));
        beat();
        return new ServerAnswer.Done();
    }

    void beat() {
        if (!owed.isEmpty()) {
            Owed oldest = owed.getFirst();
            relays.pass(oldest.caller(), oldest.entry(), answer -> {
                if (answer instanceof ServerAnswer.Done) {
                    owed.remove(oldest);
                }
            });
        }
    }
}
