package dev.hopmail.runtime.operate;

import dev.hopmail.core.call.ServerAnswer.MemberStatus;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Asks every member for its status, for as long as answers keep coming. A fixed time would be either long whenever a
 * server is down, or too short for a new client's handshakes on a busy machine, which would then see all as down.
 */
final class RollCall {
    static final Duration LEAST_QUIET = Duration.ofMillis(1_500);
    private static final Duration FIRST_ANSWER = Duration.ofSeconds(10);

    private RollCall() {}

    static List<MemberStatus> take(ClientNode client, ClusterMap map) {
        BlockingQueue<List<MemberStatus>> answers = new LinkedBlockingQueue<>();
        long start = System.nanoTime();
        int asked = 0;
        for (ClusterMap.Group group : map.groups()) {
            for (String server : group.members()) {
                asked++;
                var _ = client.callMember(server, group.id(), new ServerRequest.GetStatus())
                        .whenComplete((answer, _) ->
                                answers.add(answer instanceof MemberStatus status ? List.of(status) : List.of()));
            }
        }
        List<MemberStatus> accounts = new ArrayList<>();
        try {
            for (long quiet = FIRST_ANSWER.toNanos(); asked > 0; asked--) {
                List<MemberStatus> answer = answers.poll(quiet, TimeUnit.NANOSECONDS);
                if (answer == null) {
                    break;
                }
                accounts.addAll(answer);
                // The slower the others have been, the longer the rest are given.
                quiet = Math.clamp(2 * (System.nanoTime() - start), LEAST_QUIET.toNanos(), FIRST_ANSWER.toNanos());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return accounts;
    }
}
