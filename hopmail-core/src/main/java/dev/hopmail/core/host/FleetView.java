package dev.hopmail.core.host;

import dev.hopmail.api.HostFilter;
import dev.hopmail.api.Limits;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.SupervisorCaller;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a host knows of the fleet: the roster's answers to the questions that its agents have lately asked. A host whose
 * agents ask nothing holds and fetches nothing.
 */
final class FleetView {
    private static final long KEEP_NANOS = 10_000_000_000L;
    /** So that a short list need not wait for a long one. */
    private static final int MOST_CALLS = 4;

    private static final long RETRY_NANOS = 1_000_000_000;
    static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    private static final Logger LOG = LoggerFactory.getLogger(FleetView.class);

    private record Listing(RosterAnswer.Found hosts, long sinceNanos) {}

    private record Waiter(Set<HostFilter> missing, Runnable resume) {}

    private final Env env;
    private final List<String> seeds;
    private final Map<HostFilter, Listing> listings = new ConcurrentHashMap<>();
    private final List<Waiter> waiters = new ArrayList<>();
    private @Nullable SupervisorCaller caller;
    private final Set<HostFilter> fetching = new HashSet<>();
    private int calls;

    FleetView(Env env, List<String> seeds) {
        this.env = env;
        this.seeds = seeds;
    }

    /** Null if it has to be fetched. From any thread. */
    RosterAnswer.@Nullable Found hosts(HostFilter filter) {
        return hosts(filter, KEEP_NANOS);
    }

    private RosterAnswer.@Nullable Found hosts(HostFilter filter, long mostAgeNanos) {
        Listing listing = listings.get(filter);
        return listing == null || env.nanos() - listing.sinceNanos() >= mostAgeNanos ? null : listing.hosts();
    }

    /**
     * Resumes a turn once all that it has asked is known. Ageing answers are renewed too, or a turn with many questions
     * could lose its first before it got its last, for ever.
     */
    void fetch(Collection<HostFilter> asked, Runnable resume) {
        Set<HostFilter> missing = new LinkedHashSet<>(asked);
        missing.removeIf(filter -> hosts(filter, KEEP_NANOS / 2) != null);
        waiters.add(new Waiter(missing, resume));
        proceed();
    }

    /** Fetches those that are ageing again, unless a fetch is under way. */
    void renew(Collection<HostFilter> filters) {
        if (calls == 0) {
            fetch(filters, () -> {});
        }
    }

    private void proceed() {
        List<Waiter> served =
                waiters.stream().filter(waiter -> waiter.missing().isEmpty()).toList();
        waiters.removeIf(waiter -> waiter.missing().isEmpty());
        served.forEach(waiter -> waiter.resume().run());
        if (calls >= MOST_CALLS) {
            return;
        }
        List<HostFilter> filters = waiters.stream()
                .flatMap(waiter -> waiter.missing().stream())
                .filter(filter -> !fetching.contains(filter))
                .distinct()
                .limit(Limits.HOST_FILTERS)
                .toList();
        if (filters.isEmpty()) {
            return;
        }
        calls++;
        fetching.addAll(filters);
        insist(new SupervisorRequest.FindHosts(filters), "list hosts for its agents", () -> true, answer -> {
            List<RosterAnswer.Found> lists = ((RosterAnswer.Hosts) answer).lists();
            for (int i = 0; i < lists.size(); i++) {
                learn(filters.get(i), new Listing(lists.get(i), env.nanos()));
            }
            calls--;
            filters.forEach(fetching::remove);
            proceed();
        });
    }

    private void learn(HostFilter filter, Listing listing) {
        listings.put(filter, listing);
        env.schedule(KEEP_NANOS, () -> listings.remove(filter, listing));
        waiters.forEach(waiter -> waiter.missing().remove(filter));
    }

    /** Calls the roster until it answers, or the answer is no longer wanted. */
    void insist(Request request, String purpose, BooleanSupplier wanted, Consumer<Answer> then) {
        if (!wanted.getAsBoolean()) {
            return;
        }
        if (caller == null) {
            caller = new SupervisorCaller(env, seeds);
            caller.start();
        }
        var _ = caller.call(request, CALL_TIMEOUT, wanted)
                .whenComplete((answer, error) -> env.execute(() -> {
                    if (error == null) {
                        then.accept(answer);
                    } else {
                        LOG.warn("This host cannot {} yet: {}", purpose, error.getMessage());
                        env.schedule(RETRY_NANOS, () -> insist(request, purpose, wanted, then));
                    }
                }));
    }

    void receive(Link link, Frame frame) {
        if (caller != null) {
            caller.receive(link, frame);
        }
    }

    void arriving(Link link) {
        if (caller != null) {
            caller.arriving(link);
        }
    }

    void closed(Link link) {
        if (caller != null) {
            caller.closed(link);
        }
    }
}
