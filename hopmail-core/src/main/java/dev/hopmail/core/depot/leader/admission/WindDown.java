package dev.hopmail.core.depot.leader.admission;

import dev.hopmail.core.depot.leader.host.HostSessions;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.group.GroupContext;

/** Brings a district's hosts to rest before a planned change of leader, so that the next leader can keep their copies. */
public final class WindDown {
    private final GroupContext<DepotRecord> context;
    private final HostSessions hosts;
    private final Admission admission;
    private int attempt;

    public WindDown(GroupContext<DepotRecord> context, HostSessions hosts, Admission admission) {
        this.context = context;
        this.hosts = hosts;
        this.admission = admission;
    }

    public void begin(Runnable finished) {
        tellHosts(true);
        awaitQuiet(++attempt, finished);
    }

    public void cancel() {
        attempt++;
        tellHosts(false);
    }

    private void tellHosts(boolean closed) {
        admission.setClosed(closed);
        hosts.sessions().forEach(session -> session.send(admission.pulse(session)));
    }

    /** Until a whole commit passes with no turn arriving. If far hosts still have some on the way, they have few. */
    private void awaitQuiet(int begun, Runnable finished) {
        long before = turnsReceived();
        context.afterCommit(() -> {
            if (begun == attempt && turnsReceived() == before) {
                finished.run();
            } else if (begun == attempt) {
                awaitQuiet(begun, finished);
            }
        });
    }

    private long turnsReceived() {
        return hosts.sessions().stream()
                .mapToLong(session -> session.turnsReceived)
                .sum();
    }
}
