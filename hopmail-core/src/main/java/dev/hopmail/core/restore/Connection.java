package dev.hopmail.core.restore;

import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.cluster.ClusterMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** How a restore reaches servers, whatever their eras. It runs on its caller's thread, and blocks that. */
public interface Connection {
    /** As {@code ClientNode.callServer}, on a client that stands aside from eras. */
    CompletableFuture<Answer> call(ClusterMap.Server server, int group, Request request);

    /** Throws the {@code HopmailException} with which a call fails. */
    <T> T await(CompletableFuture<T> answer);

    /** The {@linkplain dev.hopmail.core.cluster.Fence generation} of a server that has answered. */
    long generationOf(String server);

    /** Whether a call has found that server running, but did not speak to it, since it is revoked. */
    default boolean hasHungUpOn(String server) {
        return false;
    }

    /** The servers that its credentials refuse. After {@code hopmail init --like} those are all that the old folder had. */
    default List<String> shunned() {
        return List.of();
    }
}
