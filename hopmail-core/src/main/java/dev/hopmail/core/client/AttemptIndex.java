package dev.hopmail.core.client;

import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HoldStatus.OpenAttempt;
import dev.hopmail.core.cluster.Topology;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Some open attempts, such that each of thousands of holds looks only at those of its device or its host. */
final class AttemptIndex {
    private final Topology topology;
    private final List<OpenAttempt> all;
    private final Map<String, List<OpenAttempt>> byDevice;
    private final Map<String, List<OpenAttempt>> byHost;

    AttemptIndex(Topology topology, List<OpenAttempt> all) {
        this.topology = topology;
        this.all = all;
        byDevice = all.stream().collect(Collectors.groupingBy(attempt -> HoldScope.fold(attempt.device())));
        byHost = all.stream().collect(Collectors.groupingBy(OpenAttempt::host));
    }

    Stream<OpenAttempt> coveredBy(HoldScope scope) {
        return candidates(scope).filter(attempt -> topology.mayCover(scope, attempt.host()));
    }

    private Stream<OpenAttempt> candidates(HoldScope scope) {
        if (!scope.device().isEmpty()) {
            return byDevice.getOrDefault(HoldScope.fold(scope.device()), List.of()).stream();
        }
        // An attempt with no host may have left any.
        return scope.host().isEmpty()
                ? all.stream()
                : Stream.of(scope.host(), "").flatMap(host -> byHost.getOrDefault(host, List.of()).stream());
    }
}
