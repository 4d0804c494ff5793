package dev.hopmail.gateway.metrics;

import dev.hopmail.core.call.ServerAnswer.MemberStatus;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.LogStatus;
import dev.hopmail.runtime.tls.Credentials;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * The members that one server runs. Each server reports only these, so that sums across servers count nothing twice.
 *
 * @param map null while the server has none
 */
public record OwnMembers(
        String server, @Nullable ClusterMap map, List<Member> members, Instant certificateExpiry, Instant chainExpiry) {
    private static final int WATCHERS_OF_A_GROUP = 12;

    /** Its status is null if it did not answer. */
    public record Member(ClusterMap.Group group, @Nullable MemberStatus status) {}

    public static OwnMembers ask(ClientNode client, String server, Credentials credentials) {
        ClusterMap map;
        try {
            map = client.topology().join().map();
        } catch (CompletionException unanswered) {
            return new OwnMembers(server, null, List.of(), credentials.expiry(), credentials.chainExpiry());
        }
        List<CompletableFuture<Member>> members = map.groups().stream()
                .filter(group -> group.runsOn(server))
                .map(group -> client.callMember(server, group.id(), new ServerRequest.GetStatus())
                        .handle((answer, _) ->
                                new Member(group, answer instanceof MemberStatus status ? status : null)))
                .toList();
        return new OwnMembers(
                server,
                map,
                members.stream().map(CompletableFuture::join).toList(),
                credentials.expiry(),
                credentials.chainExpiry());
    }

    /** Its own groups and its share of the others, which among a dozen servers or fewer is all. */
    List<ClusterMap.Group> watched() {
        if (map == null) {
            return List.of();
        }
        int stride = Math.ceilDiv(map.servers().size(), WATCHERS_OF_A_GROUP);
        int place = map.servers().stream().map(ClusterMap.Server::name).toList().indexOf(server);
        return map.groups().stream()
                .filter(group -> group.runsOn(server) || (group.id() + place) % stride == 0)
                .toList();
    }

    /** Why the server cannot yet be counted on; empty once every member can help its group to commit. */
    public List<String> obstacles() {
        if (certificateExpiry.isBefore(Instant.now())) {
            return List.of("its certificate expired at " + certificateExpiry + ", so it can have no links");
        }
        if (map == null) {
            return List.of("this server has no cluster map");
        }
        List<String> obstacles = new ArrayList<>();
        for (Member member : members) {
            String obstacle = member.status() == null ? "it does not answer" : obstacle(member.status());
            if (!obstacle.isEmpty()) {
                obstacles.add(member.group().label() + ": " + obstacle);
            }
        }
        return obstacles;
    }

    private static String obstacle(MemberStatus member) {
        LogStatus log = member.log();
        if (!log.waitingFor().isEmpty()) {
            return log.waitingFor();
        }
        if (log.leader().isEmpty()) {
            return "it knows of no leader";
        }
        if (!log.verified()) {
            return "it is not verified yet";
        }
        if (member.alerts().stream().anyMatch(alert -> alert.kind().equals("commits-stalled"))) {
            return "it leads, and cannot commit";
        }
        return log.behind().contains(member.server()) ? "it is still replaying its log" : "";
    }
}
