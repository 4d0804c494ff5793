package dev.hopmail.runtime.operate;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.ServerAnswer.MemberStatus;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.group.Strangers;
import dev.hopmail.core.log.LogStatus;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.runtime.cluster.FoundingFolder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Founds a new cluster's roster and homes, once. Its depots form by themselves when the roster has a leader. */
public final class Founder {
    private static final Duration POLL = Duration.ofMillis(200);
    /** Time for a running host to find a server that has just started. */
    private static final Duration HOSTS_REDIAL = Duration.ofSeconds(4);

    private static final String RESTORE = "If its servers have lost their data, see hopmail restore --help";
    private static final String AFRESH = ". To begin with no agents instead, run: hopmail found --afresh";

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

    /**
     * Returns once those groups have leaders. A call that failed or was interrupted may be repeated.
     *
     * @param afresh the operator's word that no data is to be kept, where the folder cannot show that the cluster is new
     */
    public void found(boolean afresh, Duration patience, Consumer<String> progress) throws IOException {
        if (folder.done() && !afresh) {
            throw refusal("this cluster has been founded already, as " + folder.path() + " shows. " + RESTORE);
        } else if (map.version() == 0 || map.statedEra().restored()) {
            throw refusal("these servers belong to a cluster that exists. They wait for: hopmail restore");
        }
        long deadline = System.nanoTime() + patience.toNanos();
        List<MemberStatus> members = ask();
        if (afresh && formed(members)) {
            throw refusal("this cluster is running, so it cannot start afresh. Nothing has changed");
        }
        for (boolean permitted = false; !formed(members); members = ask()) {
            requireNew(members);
            Map<ClusterMap.Server, Long> boots = boots();
            List<String> silent = silent(members, boots);
            String awaited = silent.isEmpty() ? "the first elections" : Names.summary(silent) + " to answer";
            if (System.nanoTime() - deadline > 0) {
                throw new HopmailException(
                        Problem.TIMEOUT,
                        "the cluster is not founded yet: it waits for " + awaited + ". Run this again");
            }
            progress.accept("Waiting for " + awaited);
            if (silent.isEmpty() && (folder.begun() || awaitFounding(members))) {
                if (!permitted && !afresh) {
                    requireProofOfNewness(boots);
                    requireNoOldHost();
                }
                permit(boots);
                permitted = true;
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
        folder.finish();
    }

    private boolean awaitFounding(List<MemberStatus> members) {
        return members.stream()
                .filter(this::isNeeded)
                .allMatch(member -> member.log().awaitsFounding());
    }

    /** Servers that have been installed again are as empty as new ones, so only the folder can tell them apart. */
    private void requireProofOfNewness(Map<ClusterMap.Server, Long> boots) throws IOException {
        if (folder.begun() && !folder.begunWith().containsAll(processes(boots))) {
            throw refusal(
                    "an earlier \"hopmail found\" was cut short, and servers have restarted since, so the cluster may"
                            + " have run meanwhile. " + RESTORE + AFRESH);
        } else if (!folder.begun() && !folder.isNew()) {
            throw refusal(folder.path() + " does not show that this cluster is new. " + RESTORE + AFRESH);
        } else if (!folder.begun() && folder.isCopyOfNew()) {
            throw refusal(folder.path() + " is a copy of the folder that \"hopmail init\" made, which may have founded"
                    + " this cluster since. Use that folder. " + RESTORE + AFRESH);
        }
    }

    /** The folder may have come back from an image, with the rest of this machine. A trial's hosts would have too. */
    private void requireNoOldHost() {
        for (long began = System.nanoTime(); !map.trial() && System.nanoTime() - began < HOSTS_REDIAL.toNanos(); ) {
            LockSupport.parkNanos(POLL.toNanos());
            ask().stream()
                    .flatMap(member -> member.alerts().stream())
                    .filter(alert -> alert.kind().equals(Strangers.REMEMBERED))
                    .findFirst()
                    .ifPresent(alert -> {
                        throw refusal("this cluster is not new, since " + alert.subject() + " has run in it before. "
                                + RESTORE + AFRESH);
                    });
        }
    }

    private static List<String> processes(Map<ClusterMap.Server, Long> boots) {
        return boots.entrySet().stream()
                .map(boot -> boot.getKey().name() + " " + boot.getValue())
                .toList();
    }

    /** Of the servers that answer. */
    private Map<ClusterMap.Server, Long> boots() {
        Map<ClusterMap.Server, Long> boots = new ConcurrentHashMap<>();
        awaitAll(servers.stream()
                .map(server -> client.callServer(server, Link.SUPERVISOR, new SupervisorRequest.GetBoot())
                        .thenAccept(answer -> boots.put(server, ((RosterAnswer.Boot) answer).boot()))));
        return boots;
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

    private List<String> silent(List<MemberStatus> members, Map<ClusterMap.Server, Long> boots) {
        return servers.stream()
                .filter(server -> !boots.containsKey(server)
                        || members.stream().noneMatch(member -> member.server().equals(server.name())))
                .map(ClusterMap.Server::name)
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

    private void permit(Map<ClusterMap.Server, Long> boots) throws IOException {
        folder.begin(processes(boots));
        awaitAll(boots.entrySet().stream()
                .map(boot -> client.callServer(
                        boot.getKey(), Link.SUPERVISOR, new ServerRequest.TrustDisk(boot.getValue(), false))));
    }

    /** A server that fails is asked again in the next round. */
    private static void awaitAll(Stream<CompletableFuture<?>> calls) {
        calls.map(call -> call.handle((_, failure) -> failure == null)).toList().forEach(CompletableFuture::join);
    }

    private static HopmailException refusal(String reason) {
        return new HopmailException(Problem.CONFLICT, reason);
    }
}
