package dev.hopmail.runtime.operate;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.ServerAnswer.MemberStatus;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.log.LogStatus;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.runtime.cluster.FoundingFolder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Founds a new cluster's roster and homes, once. Its depots form by themselves when the roster has a leader. */
public final class Founder {
    private static final Duration POLL = Duration.ofMillis(200);
    private static final String RESTORE = "If its servers have lost their data, see hopmail restore --help";

    private final ClientNode client;
    private final ClusterMap map;
    private final FoundingFolder folder;
    private final List<ClusterMap.Group> groups;
    private final List<ClusterMap.Server> servers;

    public Founder(ClientNode client, ClusterMap map, FoundingFolder folder) {
        this.client = client;
        this.map = map;
        this.folder = folder;
        groups = map.groups().stream()
                .filter(group -> group.kind() != ClusterMap.Kind.DEPOT)
                .toList();
        servers = map.servers().stream()
                .filter(server -> groups.stream().anyMatch(group -> group.runsOn(server.name())))
                .toList();
    }

    /** Returns once those groups have leaders. A call that failed or was interrupted may be repeated. */
    public void found(Duration patience, Consumer<String> progress) throws IOException {
        if (folder.done()) {
            throw refusal("this cluster has been founded already, as " + folder.path() + " shows. " + RESTORE);
        } else if (map.version() == 0 || map.statedEra().restored()) {
            throw refusal("these servers belong to a cluster that exists. They wait for: hopmail restore");
        }
        long deadline = System.nanoTime() + patience.toNanos();
        for (List<MemberStatus> members = ask(); !formed(members); members = ask()) {
            requireNew(members);
            List<String> silent = silent(members);
            String awaited = silent.isEmpty() ? "the first elections" : Names.summary(silent) + " to answer";
            if (System.nanoTime() - deadline > 0) {
                throw new HopmailException(
                        Problem.TIMEOUT,
                        "the cluster is not founded yet: it waits for " + awaited + ". Run this again");
            }
            progress.accept("Waiting for " + awaited);
            if (silent.isEmpty()
                    && (folder.begun()
                            || members.stream()
                                    .filter(this::isNeeded)
                                    .allMatch(member -> member.log().awaitsFounding()))) {
                folder.begin();
                servers.stream().map(this::permit).toList().forEach(CompletableFuture::join);
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
        folder.finish();
    }

    private List<MemberStatus> ask() {
        return client.status(map).join();
    }

    private boolean isNeeded(MemberStatus member) {
        return groups.stream().anyMatch(group -> group.id() == member.group());
    }

    private boolean formed(List<MemberStatus> members) {
        return members.stream()
                        .filter(member -> isNeeded(member) && member.leading())
                        .map(MemberStatus::group)
                        .distinct()
                        .count()
                == groups.size();
    }

    private List<String> silent(List<MemberStatus> members) {
        return servers.stream()
                .map(ClusterMap.Server::name)
                .filter(name ->
                        members.stream().noneMatch(member -> member.server().equals(name)))
                .toList();
    }

    /** A copy of the operator's folder may be older than the founding, and one of 0.6.0 has no note of it. */
    private void requireNew(List<MemberStatus> members) {
        for (MemberStatus member : members) {
            LogStatus log = member.log();
            if ((log.lastIndex() > 0 && !folder.begun())
                    || (LogStatus.needsOperator(log.waitingFor()) && !log.awaitsFounding())) {
                throw refusal(
                        "this cluster is not new, since " + member.server() + " has run in it before. " + RESTORE);
            }
        }
    }

    /** A server that misses this is told again in the next round. */
    private CompletableFuture<Boolean> permit(ClusterMap.Server server) {
        return client.callServer(server, Link.SUPERVISOR, new SupervisorRequest.GetBoot())
                .thenCompose(boot -> client.callServer(
                        server, Link.SUPERVISOR, new ServerRequest.TrustDisk(((RosterAnswer.Boot) boot).boot(), false)))
                .handle((_, failure) -> failure == null);
    }

    private static HopmailException refusal(String reason) {
        return new HopmailException(Problem.CONFLICT, reason);
    }
}
