package dev.hopmail.core.client;

import dev.hopmail.client.FeedInfo;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.feed.Feed;
import dev.hopmail.core.feed.FeedAnswer;
import dev.hopmail.core.feed.FeedPart;
import dev.hopmail.core.feed.FeedPosition;
import dev.hopmail.core.feed.FeedRequest;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Asks all homes how much they keep of each feed, or tells them. On the client's thread only. */
final class FeedSizes {
    private FeedSizes() {}

    /** Those that have that agent's records, or any agent's for an empty name. */
    static List<Integer> homes(Topology topology, String agent) {
        return agent.isEmpty() ? topology.homes() : List.of(topology.homeOf(agent));
    }

    static CompletableFuture<List<FeedInfo>> describe(Calls calls, String agent) {
        return atEachHome(calls, agent, home -> sizes(calls, home))
                .thenApply(homes -> homes.stream()
                        .flatMap(List::stream)
                        .collect(Collectors.groupingBy(size -> size.head().feed(), TreeMap::new, Collectors.toList()))
                        .values()
                        .stream()
                        .map(FeedSizes::sum)
                        .toList());
    }

    static CompletableFuture<Void> keep(Calls calls, Feed feed, long bytes) {
        return atEachHome(
                        calls,
                        "",
                        home -> sizes(calls, home).thenCompose(sizes -> {
                            // A home whose level lacks the feed says so.
                            long resizes = feed.ordinal() < sizes.size()
                                    ? sizes.get(feed.ordinal()).head().resizes()
                                    : 0;
                            Request keep = new FeedRequest.Keep(feed, bytes, resizes);
                            return calls.start(calls.to(new Attempt.Leader(home), keep));
                        }))
                .thenAccept(_ -> {});
    }

    private static CompletableFuture<List<FeedAnswer.Size>> sizes(Calls calls, int home) {
        return calls.start(calls.to(new Attempt.Leader(home), new FeedRequest.Describe()))
                .thenApply(answer -> ((FeedAnswer.Sizes) answer).feeds());
    }

    private static <T> CompletableFuture<List<T>> atEachHome(
            Calls calls, String agent, Function<Integer, CompletableFuture<T>> call) {
        return calls.anyTopology().thenCompose(topology -> {
            List<CompletableFuture<T>> started =
                    homes(topology, agent).stream().map(call).toList();
            return CompletableFuture.allOf(started.toArray(CompletableFuture<?>[]::new))
                    .thenApply(
                            _ -> started.stream().map(CompletableFuture::join).toList());
        });
    }

    private static FeedInfo sum(List<FeedAnswer.Size> parts) {
        List<FeedPart.Head> heads = parts.stream().map(FeedAnswer.Size::head).toList();
        long trimmedMicros =
                heads.stream().mapToLong(FeedPart.Head::trimmedMicros).max().orElseThrow();
        List<FeedPosition.Fork> forks = heads.getFirst().first().forks();
        return new FeedInfo(
                heads.getFirst().feed().word(),
                parts.size(),
                heads.stream().mapToLong(FeedPart.Head::keepBytes).min().orElseThrow(),
                parts.stream().mapToLong(FeedAnswer.Size::records).sum(),
                parts.stream().mapToLong(FeedAnswer.Size::bytes).sum(),
                heads.stream().mapToLong(head -> head.first().offset()).sum(),
                trimmedMicros == 0 ? null : Instant.EPOCH.plus(trimmedMicros, ChronoUnit.MICROS),
                forks.isEmpty() ? null : Instant.ofEpochMilli(forks.getLast().era()));
    }
}
