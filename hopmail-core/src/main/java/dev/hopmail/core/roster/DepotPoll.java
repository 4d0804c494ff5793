package dev.hopmail.core.roster;

import dev.hopmail.client.Hold;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.DeviceMask;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.hold.PollFrame;
import dev.hopmail.core.hold.UnknownOutcome;
import dev.hopmail.core.node.Feature;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One question to some depots, and their answers so far. A depot that has not answered may know of anything. */
final class DepotPoll {
    private static final long REPEAT_NANOS = 250_000_000;

    private final GroupContext<?> context;
    private final PollFrame.Question question;
    /** One answer from each of these is enough. */
    private final Collection<Set<Integer>> wanted;

    private final Map<Integer, PollFrame.Word> words = new TreeMap<>();
    private long askedNanos;

    final long beganNanos;

    /** The outcomes that would follow a device to its new host, as a trial of the order has found. */
    final List<UnknownOutcome> inherited = new ArrayList<>();

    /** Gives those to that host's depots. It is null until the trial. */
    @Nullable
    DepotPoll handOver;

    DepotPoll(
            GroupContext<?> context,
            Collection<Set<Integer>> wanted,
            List<String> devices,
            List<UnknownOutcome> inherited,
            long mapVersion) {
        this.context = context;
        this.wanted = wanted;
        this.question = new PollFrame.Question(
                wanted.isEmpty() ? 0 : context.env().random().nextLong(), devices, inherited, mapVersion);
        this.beganNanos = context.env().nanos();
        this.askedNanos = beganNanos - REPEAT_NANOS;
    }

    /** A hold is in force at a host that is moving only once both depots have it. */
    static Set<Integer> depotsOf(ClusterMap.Host host) {
        return new TreeSet<>(host.move() == null ? List.of(host.depot()) : List.of(host.depot(), host.movingFrom()));
    }

    /** Asks those that have yet to answer, if that is due. Says whether it has heard enough. */
    boolean pursue() {
        List<Set<Integer>> unheard =
                wanted.stream().filter(depots -> !heardAny(depots)).toList();
        if (context.env().nanos() - askedNanos >= REPEAT_NANOS) {
            askedNanos = context.env().nanos();
            unheard.stream()
                    .flatMap(Set::stream)
                    .distinct()
                    .forEach(depot -> context.tellMembers(depot, isNumbered() ? question : new HoldFrame.Changed()));
        }
        return unheard.isEmpty();
    }

    private boolean isNumbered() {
        return context.env().levels().has(Feature.DEVICE_HISTORY);
    }

    void heard(int depot, PollFrame.Word word) {
        if (word.number() == question.number()) {
            words.put(depot, word);
        }
    }

    /** Until an upgrade is finalised, a depot can only hand in its holds. */
    void heard(int depot, HoldFrame.Ask ask) {
        if (!isNumbered()) {
            words.put(depot, new PollFrame.Word(question.number(), ask.unlisted(), List.of(), Map.of(), List.of()));
        }
    }

    /** Whether it has asked any of those, and none has answered. */
    boolean wentUnanswered(Set<Integer> depots) {
        return !heardAny(depots) && wanted.stream().flatMap(Set::stream).anyMatch(depots::contains);
    }

    boolean heardAny(Set<Integer> depots) {
        return depots.stream().anyMatch(words::containsKey);
    }

    /** Whether that depot has committed those outcomes, or is still to be given them. */
    boolean mayInherit(int depot, List<UnknownOutcome> outcomes) {
        return outcomes.isEmpty()
                || handOver == null
                || (handOver.heardAny(Set.of(depot))
                        && handOver.question.inherited().stream()
                                .map(UnknownOutcome::id)
                                .toList()
                                .containsAll(outcomes.stream()
                                        .map(UnknownOutcome::id)
                                        .toList()));
    }

    /** Those that depots have placed on their own authority. */
    Stream<Hold> holds() {
        return words.values().stream().flatMap(word -> word.unlisted().stream());
    }

    Stream<UnknownOutcome> outcomes() {
        return words.values().stream().flatMap(word -> word.unknown().stream());
    }

    Stream<PollFrame.Attempt> attempts() {
        return words.values().stream().flatMap(word -> word.underWay().stream());
    }

    /** The {@link DeviceMask} of the devices whose events wait at that host. A host that is down has none. */
    long spoolOf(String host) {
        return words.values().stream()
                .mapToLong(word -> word.spools().getOrDefault(host, DeviceMask.NONE))
                .reduce(DeviceMask.NONE, (some, more) -> some | more);
    }
}
