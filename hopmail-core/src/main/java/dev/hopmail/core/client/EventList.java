package dev.hopmail.core.client;

import dev.hopmail.core.call.Event;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Env;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Gathers members' events. They matter most while servers are down, so a list that may lack some says so, and does not fail. */
final class EventList {
    private EventList() {}

    /** On the client's thread only. */
    static CompletableFuture<List<Event>> take(Env env, Calls calls) {
        Attempt read = calls.toConfirmMap();
        read.timeoutNanos = Math.min(read.timeoutNanos, 2 * ClientNode.STATUS_QUIET.toNanos());
        return calls.start(read)
                .handle((_, thrown) -> thrown == null)
                .thenCompose(confirmed -> gather(env, calls, confirmed));
    }

    private static CompletableFuture<List<Event>> gather(Env env, Calls calls, boolean mapConfirmed) {
        ClusterMap map = calls.knownTopology().map();
        return RollCall.take(env, calls, map, new ServerRequest.GetEvents(), ServerAnswer.Events.class)
                .thenApply(answers -> {
                    List<String> gaps = new ArrayList<>();
                    if (!mapConfirmed) {
                        gaps.add("the roster did not answer, so new districts may be missing");
                    }
                    int members = RollCall.members(map).size();
                    if (answers.size() < members) {
                        gaps.add((members - answers.size()) + " of " + members + " members did not answer");
                    }
                    Stream<Event> events = answers.stream()
                            .flatMap(answer -> answer.events().stream())
                            .sorted(Comparator.comparingLong(Event::micros));
                    Stream<Event> warning = gaps.isEmpty()
                            ? Stream.empty()
                            : Stream.of(new Event(env.micros(), "", Event.INCOMPLETE, "", String.join("; ", gaps)));
                    return Stream.concat(events, warning).toList();
                });
    }
}
