package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Lease;
import java.util.ArrayList;
import java.util.List;

/** Answers the beats that renew a host's {@link Lease}, once a quorum has confirmed this leader. */
public final class Renewals {
    // All of a district's beats in this time share one round of confirmation.
    private static final long ROUND_NANOS = 100_000_000;

    private record Question(HostSession session, Uplinks.Uplink uplink, long askedNanos) {}

    private final GroupContext<?> context;
    private final Uplinks uplinks;
    private final Admission admission;
    private List<Question> waiting = new ArrayList<>();
    private long roundNanos;

    public Renewals(GroupContext<?> context, Uplinks uplinks, Admission admission) {
        this.context = context;
        this.uplinks = uplinks;
        this.admission = admission;
        this.roundNanos = context.env().nanos();
    }

    public void heard(HostSession session, Uplinks.Uplink uplink, HostFrame.Beat beat) {
        session.leases.asked(uplink.boot);
        if (uplink.mayRenewLease(beat)) {
            waiting.add(new Question(session, uplink, beat.askedNanos()));
            tick();
        }
    }

    public void tick() {
        long now = context.env().nanos();
        if (!waiting.isEmpty() && now - roundNanos >= ROUND_NANOS) {
            List<Question> round = waiting;
            waiting = new ArrayList<>();
            roundNanos = now;
            context.confirm(() -> round.forEach(this::answer));
        }
    }

    private void answer(Question question) {
        Uplinks.Uplink uplink = question.uplink;
        if (uplink.open && question.session.uplink == uplink) {
            uplink.link.send(uplinks.timeFor(uplink, question.askedNanos), Frame.PATIENCE_NANOS);
            uplink.link.send(admission.pulse(question.session), Frame.PATIENCE_NANOS);
        }
    }
}
