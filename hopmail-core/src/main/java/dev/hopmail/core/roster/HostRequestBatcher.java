package dev.hopmail.core.roster;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.core.roster.state.RosterRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a whole region's hosts may ask of the roster at once: to use a join token, or to be drained for a shutdown. Those
 * that wait together share one commit and one change of the map.
 */
final class HostRequestBatcher {
    private static final int MOST_WAITING = 50_000;

    /** Every server hears of each change, and all its leaders write an entry. So a larger cluster changes less often. */
    private static final int SERVERS_A_TICK = 10;

    private record Errand(String caller, SupervisorRequest request, Consumer<Answer> reply) {}

    private final ShutdownLimit shutdowns = new ShutdownLimit();
    private List<Errand> waiting = new ArrayList<>();
    private boolean queued;
    private @Nullable Long changedNanos;

    void add(String caller, SupervisorRequest request, Consumer<Answer> reply) {
        if (waiting.size() < MOST_WAITING) {
            waiting.add(new Errand(caller, request, reply));
        } else {
            reply.accept(new ServerAnswer.Refused(Problem.OVERLOADED, "the roster has too many changes waiting"));
        }
    }

    /** When leadership ends. Their callers ask again. */
    void forget() {
        waiting.clear();
        queued = false;
    }

    /** The least time between two changes of the map that gather what hosts have done. */
    static long gapNanos(int servers) {
        return servers / SERVERS_A_TICK * GroupContext.TICK_NANOS;
    }

    /** Says once for each batch that it is time to queue for {@link #decide}. */
    boolean claimTurn(int servers, long now) {
        if (queued || waiting.isEmpty() || (changedNanos != null && now - changedNanos < gapNanos(servers))) {
            return false;
        }
        queued = true;
        return true;
    }

    /** Decides the first errand of each caller, and gives what answers them once the records have committed. */
    Runnable decide(Decision batch, long now) {
        queued = false;

        Set<String> callers = new HashSet<>();
        List<Errand> later = new ArrayList<>();
        List<Runnable> replies = new ArrayList<>();
        Drains drains = new Drains(batch.state.topology().hostsInService(), now);
        for (Errand errand : waiting) {
            if (callers.add(errand.caller())) {
                Decision own = batch.forCaller(errand.caller());
                Answer answer = decide(own, errand.request(), drains);
                batch.records.addAll(own.records);
                replies.add(() -> errand.reply().accept(answer));
            } else {
                later.add(errand);
            }
        }
        waiting = later;
        if (!drains.changed.isEmpty()) {
            changedNanos = now;
            batch.records.add(RosterRecord.Edited.ofHosts(drains.changed));
        }
        return () -> replies.forEach(Runnable::run);
    }

    private static Answer decide(Decision decision, SupervisorRequest request, Drains drains) {
        try {
            if (request instanceof SupervisorRequest.Redeem(long attempt)) {
                return new AccessChanges(decision).redeem(attempt);
            }
            drains.decide(decision, ((SupervisorRequest.Stopping) request).stopping());
            return new ServerAnswer.Done();
        } catch (HopmailException refusal) {
            return decision.refuse(refusal);
        }
    }

    /** One batch's drains. A host's own drain ends when it starts again. */
    private final class Drains {
        final List<ClusterMap.Host> changed = new ArrayList<>();
        private final long now;
        private int inService;

        Drains(int inService, long now) {
            this.inService = inService;
            this.now = now;
        }

        void decide(Decision decision, boolean stopping) {
            String name = decision.caller;
            ClusterMap.Host host = decision.state.topology().host(name);
            if (host == null) {
                throw new HopmailException(Problem.UNKNOWN_HOST, "there is no host named " + name);
            }
            if (stopping ? host.draining() : !decision.state.stopping.contains(name)) {
                return;
            }
            if (stopping) {
                if (inService == 1) {
                    throw new HopmailException(Problem.CONFLICT, "every other host is draining");
                }
                shutdowns.count(name, now);
            }
            inService += stopping ? -1 : 1;
            changed.add(host.withDraining(stopping));
            decision.records.add(new RosterRecord.Stopping(List.of(name), stopping));
            decision.audit(
                    stopping ? "drain" : "undo drain",
                    name,
                    stopping ? "it is being shut down" : "it has started again",
                    true);
        }
    }
}
