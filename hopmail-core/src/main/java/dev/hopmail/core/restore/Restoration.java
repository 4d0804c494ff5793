package dev.hopmail.core.restore;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer.Standing;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.roster.RosterRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.LongStream;

/** Compares every group, and then ends their holds: the roster's first, since the others need its map. Safe to repeat. */
public final class Restoration {
    /** What the operator says that the copies are. */
    public enum Claim {
        /** Every group has gone back to one moment. */
        BACKUP,
        /** Nothing has happened since they were made, as when disks have been moved. */
        EXACT,
        /** Groups have gone back to different moments, or some not at all, and mail between them may be lost or repeated. */
        PARTIAL
    }

    /** How the caller waits for a call's answer. */
    public interface Waiter {
        <T> T await(CompletableFuture<T> answer);
    }

    private final ClientNode client;
    private final Waiter waiter;

    public Restoration(ClientNode client, Waiter waiter) {
        this.client = client;
        this.waiter = waiter;
    }

    /**
     * Returns the groups that were held, or throws a {@link HopmailException}. Never on the client's own thread.
     *
     * @param quiet how long commands count as repeats that old work may have set off
     */
    public List<String> run(Claim claim, Duration quiet) {
        ClusterMap map = rosterMap();
        Map<Integer, Standing> standings = new TreeMap<>();
        callEach(map.groups().stream().map(ClusterMap.Group::id).toList(), _ -> new ServerRequest.GetStanding())
                .forEach((group, answer) -> standings.put(group, (Standing) answer));
        Evenness evenness = new Evenness(map, standings);
        List<String> held = evenness.held();
        if (held.isEmpty()) {
            return held;
        }
        check(evenness, claim);

        long stamp = claim == Claim.EXACT ? 0 : stamp(map, standings);
        long quietMicros = TimeUnit.MICROSECONDS.convert(quiet);
        Function<Integer, Long> heldSince =
                group -> Objects.requireNonNull(standings.get(group)).heldSince();
        callEach(List.of(ClusterMap.ROSTER), group -> new ServerRequest.Resume(heldSince.apply(group), stamp, 0, 0));
        waiter.await(client.call(
                ClusterMap.ROSTER, new RosterRequest.Note("restored", held.size() + " groups", describe(claim))));
        long version = rosterMap().version();
        callEach(
                List.copyOf(standings.keySet()),
                group -> new ServerRequest.Resume(heldSince.apply(group), stamp, quietMicros, version));
        return held;
    }

    /** A supervisor's may be from the lost future, and serves only for a roster that was copied before it had any. */
    private ClusterMap rosterMap() {
        Standing roster = (Standing) waiter.await(client.call(ClusterMap.ROSTER, new ServerRequest.GetStanding()));
        return Objects.requireNonNullElseGet(
                roster.holdings().map(), () -> waiter.await(client.topology()).map());
    }

    private Map<Integer, Answer> callEach(List<Integer> groups, Function<Integer, ServerRequest> request) {
        Map<Integer, CompletableFuture<Answer>> calls = new TreeMap<>();
        groups.forEach(group -> calls.put(group, client.call(group, request.apply(group))));
        Map<Integer, Answer> answers = new TreeMap<>();
        calls.forEach((group, call) -> answers.put(group, waiter.await(call)));
        return answers;
    }

    private static void check(Evenness evenness, Claim claim) {
        List<String> conflicts = evenness.conflicts();
        if (!conflicts.isEmpty()) {
            throw refusal("the copies are of different moments: " + String.join("; ", conflicts)
                    + ". Restore every server from copies that were made while all were stopped");
        }
        if (claim == Claim.EXACT && evenness.rosterBehind()) {
            throw refusal("the copies are not the latest data, since a server has a newer map than the roster");
        }
        if (claim == Claim.BACKUP && !evenness.unheld().isEmpty()) {
            throw refusal("the copies are of different moments: " + String.join(", ", evenness.unheld())
                    + " did not go back with " + String.join(", ", evenness.held())
                    + ". Restore every server; or see --exact and --accept-loss");
        }
        List<String> gaps = evenness.gaps();
        if (claim != Claim.PARTIAL && !gaps.isEmpty()) {
            throw refusal("the copies are of different moments: " + String.join("; ", gaps)
                    + ". Restore every server from copies that were made while all were stopped; or see --accept-loss");
        }
    }

    private static HopmailException refusal(String why) {
        return new HopmailException(Problem.CONFLICT, why + ". Nothing has changed");
    }

    /** No counter rises a million times a second, so the clock is above all that the lost future has used. */
    private static long stamp(ClusterMap map, Map<Integer, Standing> standings) {
        return 1
                + standings.values().stream()
                        .flatMapToLong(
                                each -> LongStream.of(each.micros(), each.heldSince(), each.stamp(), each.heardMap()))
                        .reduce(map.version(), Math::max);
    }

    private static String describe(Claim claim) {
        return switch (claim) {
            case BACKUP -> "from a backup";
            case EXACT -> "from copies of the latest data";
            case PARTIAL -> "from a backup, accepting that groups are of different moments";
        };
    }
}
