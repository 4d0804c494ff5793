package dev.hopmail.gateway.status;

import dev.hopmail.gateway.http.Json;
import dev.hopmail.runtime.operate.ClusterStatus.Host;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a page of hosts. Empty texts, a null state and a depot of 0 match any.
 *
 * @param text part of a host's name or of its region's, or a whole {@link State}, or the like of {@code depot 5}
 */
public record HostQuery(
        String name,
        String text,
        String region,
        int depot,
        @Nullable State state,
        String after,
        int limit) {
    /** A host can be in several. */
    public enum State {
        UP(host -> host.known() && host.up()),
        DOWN(host -> host.known() && !host.up()),
        UNKNOWN(host -> !host.known()),
        DRAINING(Host::draining),
        MOVING(host -> host.movingFrom() != 0),
        UNUSUAL(host -> !host.known() || !host.up() || host.draining() || host.movingFrom() != 0);

        @SuppressWarnings("ImmutableEnumChecker") // They capture nothing.
        private final Predicate<Host> holds;

        State(Predicate<Host> holds) {
            this.holds = holds;
        }
    }

    /** {@code matches} counts those of all pages, and {@code next} is null on the last. */
    record Page(
            List<StatusView.Host> hosts,
            int matches,
            @Nullable String next) {}

    Page pageOf(List<Host> all) {
        List<State> named = Arrays.stream(State.values())
                .filter(each -> Json.word(each).equals(text))
                .toList();
        List<Host> matches = all.stream()
                .filter(host -> name.isEmpty() || name.equals(host.name()))
                .filter(host -> region.isEmpty() || region.equals(host.region()))
                .filter(host -> depot == 0 || depot == host.depot())
                .filter(host -> state == null || state.holds.test(host))
                .filter(host -> host.name().contains(text)
                        || host.region().contains(text)
                        || text.equals("depot " + host.depot())
                        || named.stream().anyMatch(each -> each.holds.test(host)))
                .toList();
        List<Host> rest = matches.stream()
                .filter(host -> host.name().compareTo(after) > 0)
                .sorted(Comparator.comparing(Host::name))
                .toList();
        return new Page(
                rest.stream().limit(limit).map(StatusView::host).toList(),
                matches.size(),
                rest.size() > limit ? rest.get(limit - 1).name() : null);
    }
}
