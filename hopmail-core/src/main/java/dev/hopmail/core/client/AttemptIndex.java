package dev.hopmail.core.client;

import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HoldStatus.OpenAttempt;
import dev.hopmail.core.cluster.Topology;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Some open attempts, such that each of thousands of holds looks only at those of its device, its host or its region. */
final class AttemptIndex {
    private final Topology topology;
    private final List<OpenAttempt> all;
    private final Map<String, List<OpenAttempt>> byDevice;
    private final Map<String, List<OpenAttempt>> byHost;
    private final Map<String, List<OpenAttempt>> byRegion;

    AttemptIndex(Topology topology, List<OpenAttempt> all) {
        this.topology = topology;
        this.all = all;
        byDevice = all.stream().collect(Collectors.groupingBy(attempt -> HoldScope.fold(attempt.device())));
        byHost = all.stream().collect(Collectors.groupingBy(OpenAttempt::host));
        byRegion = all.stream()
                .filter(attempt -> !attempt.host().isEmpty())
                .collect(Collectors.groupingBy(attempt -> topology.regionOfHost(attempt.host())));
    }

    /** Those with no host at that device, or at any for an empty name. */
    Stream<OpenAttempt> hostless(String device) {
        return (device.isEmpty() ? all.stream() : among(byDevice, HoldScope.fold(device)))
                .filter(attempt -> attempt.host().isEmpty());
    }

    /** The others that the scope covers. */
    Stream<OpenAttempt> located(HoldScope scope) {
        return candidates(scope)
                .filter(attempt -> !attempt.host().isEmpty() && topology.mayCover(scope, attempt.host()));
    }

    private Stream<OpenAttempt> candidates(HoldScope scope) {
        if (!scope.device().isEmpty()) {
            return among(byDevice, HoldScope.fold(scope.device()));
        } else if (!scope.host().isEmpty()) {
            return among(byHost, scope.host());
        }
        // A host that has left the map may have been in any region.
        return scope.region().isEmpty()
                ? all.stream()
                : Stream.concat(among(byRegion, scope.region()), among(byRegion, ""));
    }

    private static Stream<OpenAttempt> among(Map<String, List<OpenAttempt>> index, String key) {
        return index.getOrDefault(key, List.of()).stream();
    }
}
