package dev.hopmail.core.restore;

import dev.hopmail.client.Hold;
import dev.hopmail.client.HopmailException;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.hold.HoldAnswer;
import dev.hopmail.core.hold.HoldRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Asks the running servers for their holds, since a backup may be older than those. No group needs a leader for it. */
final class KnownHolds {
    private KnownHolds() {}

    private record Call(String server, CompletableFuture<Answer> answer) {}

    /**
     * Those that any member has, and that none knows to have been released. An earlier restore's stop is left out.
     *
     * @param otherSide servers whose history is given up, and with it their releases
     */
    static HoldAnswer.Known recall(Connection connection, Site site, Set<String> otherSide) {
        List<Call> calls = new ArrayList<>();
        for (ClusterMap.Server server : site.heard()) {
            site.mapOf(server).usedGroups().stream()
                    .filter(group -> group.kind() != ClusterMap.Kind.HOME && group.runsOn(server.name()))
                    .forEach(group -> calls.add(
                            new Call(server.name(), connection.call(server, group.id(), new HoldRequest.Recall()))));
        }
        Map<String, Hold> holds = new LinkedHashMap<>();
        Set<String> released = new LinkedHashSet<>();
        for (Call call : calls) {
            HoldAnswer.Known known = answerTo(call.answer(), connection);
            known.holds().forEach(hold -> holds.putIfAbsent(hold.id(), hold));
            if (!otherSide.contains(call.server())) {
                released.addAll(known.released());
            }
        }
        holds.remove(Hold.RESTORE);
        released.remove(Hold.RESTORE);
        released.forEach(holds::remove);
        return new HoldAnswer.Known(List.copyOf(holds.values()), List.copyOf(released));
    }

    /** A member may not be running, or may be at a level that has no holds. */
    private static HoldAnswer.Known answerTo(CompletableFuture<Answer> call, Connection connection) {
        try {
            return (HoldAnswer.Known) connection.await(call);
        } catch (HopmailException silent) {
            return HoldAnswer.Known.NOTHING;
        }
    }
}
