package dev.hopmail.core.restore;

import dev.hopmail.client.Hold;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.PolicyRuns;
import dev.hopmail.core.group.GroupState;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.StagingRequest;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Carries out a {@link Plan}. It may die at any point. Until it takes their promises, servers only write beside their data.
 * After that they stand still until this restore or a later one announces its era, which they also hear of from each other.
 */
public final class Restorer {
    private static final int PIECE_BYTES = 256 << 10;
    private static final int WINDOW_PIECES = 12;

    private final Connection connection;
    private final Plan plan;
    private final Consumer<String> progress;
    private final long era;
    private final List<ClusterMap.Server> bound;
    private boolean staged;
    private boolean announced;

    public Restorer(Connection connection, Plan plan, Consumer<String> progress) {
        this.connection = connection;
        this.plan = plan;
        this.progress = progress;
        this.era = plan.map().era();
        this.bound =
                plan.site().running().stream().filter(plan.site()::promises).toList();
    }

    /** Gives every server its folder, and takes its promise. If it throws a {@link HopmailException}, the cluster is as it was. */
    public void stage() {
        plan.exclusion().requireOneCluster();
        try {
            requireSilent(plan.exclusion().leftBehind());
            await(call(plan.servers(), new StagingRequest.Begin(plan.map(), plan.level())));
            List<ClusterMap.Group> groups = plan.map().groups();
            for (int i = 0; i < groups.size(); i++) {
                progress.accept("Sending " + groups.get(i).label() + " (" + (i + 1) + " of " + groups.size() + ")");
                send(groups.get(i));
            }
            Map<String, String> addresses = new TreeMap<>();
            bound.forEach(server -> addresses.put(server.name(), server.address()));
            await(call(bound, new StagingRequest.Draft(era, addresses)));
            progress.accept("Sealing the servers' new folders");
            await(call(plan.servers(), new StagingRequest.Seal(era)));
            requireSilent(plan.site().strays());
            requireNoNews();
            withdrawUnless(() -> {
                await(call(bound, new StagingRequest.Promise(era)));
                // Only now does the roster stand still.
                requireNoNews();
                requireNoNewHolds();
            });
            staged = true;
        } catch (HopmailException e) {
            throw new HopmailException(
                    e.problem(),
                    e.getMessage()
                            + ". The cluster is as it was. Run the restore again, which leaves out servers that are off");
        }
    }

    /** Lets the servers serve on if that step throws. Only before the announcement. */
    public void withdrawUnless(Runnable step) {
        try {
            step.run();
        } catch (HopmailException e) {
            Invariant.check(!announced, "no promise is withdrawn once its era may have begun");
            staged = false;
            List<String> unheard = silentOf(call(bound, new StagingRequest.Withdraw(era)));
            throw unheard.isEmpty()
                    ? e
                    : new HopmailException(
                            e.problem(),
                            e.getMessage() + ", and " + Names.summary(unheard)
                                    + " may stand still until the next restore");
        }
    }

    /** One that answers now is not off, and its groups may have acknowledged mail since they were read. */
    private void requireSilent(List<ClusterMap.Server> strays) {
        for (Call survey : call(strays, new StagingRequest.Survey())) {
            if (answers(survey) || connection.hasHungUpOn(survey.server())) {
                throw new HopmailException(Problem.CONFLICT, survey.server() + " is not switched off");
            }
        }
    }

    private boolean answers(Call call) {
        try {
            connection.await(call.answer());
            return true;
        } catch (HopmailException e) {
            return false;
        }
    }

    /** The old era has served all this while. Each server must still be in reach, and know of no new revocation or server. */
    private void requireNoNews() {
        List<Call> surveys = call(plan.site().running(), new StagingRequest.Survey());
        await(surveys);
        Set<String> known = new HashSet<>(plan.site().revoked());
        // A removal that was under way may have ended, and the plan revokes that server anyway.
        known.addAll(plan.map().revoked());
        for (Call survey : surveys) {
            RosterAnswer.Standing standing =
                    (RosterAnswer.Standing) survey.answer().join();
            ClusterMap now = standing.map();
            if (standing.promises()
                    && bound.stream().noneMatch(server -> server.name().equals(survey.server()))) {
                throw new HopmailException(
                        Problem.CONFLICT, survey.server() + " has begun to serve since the restore began");
            }
            if (!PolicyRuns.coversAll(known, now.revoked())) {
                throw new HopmailException(Problem.CONFLICT, "someone has been revoked since the restore began");
            }
            for (ClusterMap.Server server : now.servers()) {
                if (!plan.site().knows(server.name())) {
                    throw new HopmailException(
                            Problem.CONFLICT, server.name() + " has been added since the restore began");
                }
            }
        }
    }

    private void requireNoNewHolds() {
        Set<String> kept = plan.holds().stream().map(Hold::id).collect(Collectors.toSet());
        if (!plan.site().holds().holds().stream().map(Hold::id).allMatch(kept::contains)) {
            throw new HopmailException(Problem.CONFLICT, "a hold has been placed since the restore began");
        }
    }

    private void send(ClusterMap.Group group) {
        List<ClusterMap.Server> members = plan.servers().stream()
                .filter(server -> group.runsOn(server.name()))
                .toList();
        Invariant.atMost(
                "every member of a restored group gets its snapshot",
                group.members().size(),
                members.size());
        Iterator<byte[]> chunks = plan.snapshot(group);
        ArrayDeque<List<Call>> underWay = new ArrayDeque<>();
        byte[] chunk = GroupState.heading(plan.map().restores().getLast().cut() + 1, plan.level());
        boolean last = false;
        for (int index = 0, from = 0; !last; index++) {
            int to = Math.min(chunk.length, from + PIECE_BYTES);
            boolean endsChunk = to == chunk.length;
            last = endsChunk && !chunks.hasNext();
            byte[] bytes = Arrays.copyOfRange(chunk, from, to);
            underWay.add(call(members, new StagingRequest.Piece(era, group.id(), index, bytes, endsChunk, last)));
            if (underWay.size() == WINDOW_PIECES) {
                await(underWay.remove());
            }
            from = endsChunk ? 0 : to;
            chunk = endsChunk && !last ? chunks.next() : chunk;
        }
        underWay.forEach(this::await);
    }

    /**
     * Begins the era, which also stops the servers that it leaves out. One that does not answer hears of it from the others.
     * Throws a {@link HopmailException} if no server is known to have begun it.
     */
    public void announce() {
        Invariant.check(staged, "an era is announced only while every server that could serve has promised");
        announced = true;
        progress.accept("Announcing era " + era);
        List<String> waiting = silentOf(call(bound, new StagingRequest.Redeem(era)));
        if (!bound.isEmpty() && waiting.size() == bound.size()) {
            throw new HopmailException(
                    Problem.CONFLICT,
                    "no server has confirmed the announcement, so the cluster may stand still. Run the restore again");
        }
        List<ClusterMap.Server> stopped = plan.site().running().stream()
                .filter(server -> !bound.contains(server))
                .toList();
        Stream.concat(waiting.stream(), silentOf(call(stopped, new StagingRequest.Announce(era))).stream())
                .forEach(server -> progress.accept(server + " did not answer, and will hear of it from the others"));
    }

    private List<String> silentOf(List<Call> calls) {
        return calls.stream().filter(call -> !answers(call)).map(Call::server).toList();
    }

    private record Call(String server, CompletableFuture<Answer> answer) {}

    private List<Call> call(List<ClusterMap.Server> servers, StagingRequest request) {
        return servers.stream()
                .map(server -> new Call(server.name(), connection.call(server, Link.SUPERVISOR, request)))
                .toList();
    }

    private void await(List<Call> calls) {
        for (Call call : calls) {
            try {
                connection.await(call.answer());
            } catch (HopmailException e) {
                throw e.problem() == Problem.TIMEOUT
                        ? new HopmailException(e.problem(), call.server() + " has stopped answering")
                        : e;
            }
        }
    }
}
