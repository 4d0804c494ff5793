package dev.hopmail.sim.check;

import dev.hopmail.api.Connector;
import dev.hopmail.api.Outcome;
import dev.hopmail.core.node.Observer;
import dev.hopmail.sim.world.World;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Only committed effects reach a device, in order, on their own host and never after their deadline. None acts
 * twice. Each gets one outcome, which is true, and none is given up without a cause.
 *
 * <p>No host sends a command once an operator has ruled it out. One that had left its host by then cannot be called
 * back, so a command whose outcome was unknown may act at any later time, though still only once.
 */
public final class EffectsOnce extends Checker implements Observer {
    private static final class Entry {
        final String agent;
        final Step.Commanded recorded;
        /** The one host whose device it is for, if its connector is local. */
        final String host;

        final Moves moves;
        final long incarnation;
        final int unaskedMoves;
        final boolean recordedAway;
        /** The device's commands that had no final outcome when this one was recorded. */
        final List<Entry> ahead;

        @Nullable
        String place;

        /** Its agent's incarnation at the latest attempt. */
        long triedAs;

        boolean withdrawn;
        boolean handedOver;
        boolean acted;
        boolean resolved;
        boolean ruledOut;
        /** It was unfinished in a backup, so hosts of the lost future may have had it. */
        boolean doubted;

        Outcome.@Nullable Status outcome;

        Entry(String agent, Step.Commanded recorded, String host, Moves moves, List<Entry> ahead) {
            this.agent = agent;
            this.recorded = recorded;
            this.host = host;
            this.moves = moves;
            this.ahead = ahead;
            incarnation = moves.incarnation();
            unaskedMoves = moves.unasked();
            recordedAway = !moves.isAt(recorded.host());
        }

        /** Any other is tried until its device answers or its deadline passes. */
        boolean mayBeGivenUp() {
            return withdrawn || doubted || (!recorded.kind().shared && (neverGotThere() || leftBehind()));
        }

        private boolean neverGotThere() {
            return recordedAway && place == null;
        }

        /** A hop waits for it, unless it is itself waiting behind an unknown outcome or a command for another host. */
        private boolean leftBehind() {
            return moves.unasked() > unaskedMoves
                    || (moves.incarnation() > incarnation
                            && ahead.stream()
                                    .anyMatch(other -> other.recordedAway || other.outcome == Outcome.Status.UNKNOWN));
        }

        Key device() {
            return new Key(agent, place, recorded.device());
        }
    }

    private static final Pattern HOLD = Pattern.compile("(?:stopped|withdrawn) by hold (\\S+) on (?:device (\\S+))?");
    private static final Pattern BLOCK = Pattern.compile("(?:stopped|withdrawn) by the unknown outcome of (\\S+),");
    // A depot needs the roster for a command that is three seconds old, by a clock that may run fast.
    private static final long LEAST_UNCHECKED_NANOS = 2_500 * World.MILLI;

    private record Release(long nanos, BooleanSupplier knownToAll) {}

    private record Key(String agent, @Nullable String place, String device) {}

    private final Map<String, Entry> effects = new HashMap<>();
    private final Map<Key, Entry> lastSent = new HashMap<>();
    private final Map<Key, Entry> lastActed = new HashMap<>();
    private final Map<String, Choices> choices = new HashMap<>();
    private final Map<String, Goal> goals = new HashMap<>();
    private final Map<String, Moves> moves = new HashMap<>();
    private final Map<Key, List<Entry>> queues = new HashMap<>();
    private final Set<String> unfinished = new LinkedHashSet<>();
    /** Where each unanswered read may be made. */
    private final Map<String, Predicate<String>> reads = new HashMap<>();

    private final Set<String> resolving = new HashSet<>();
    private final Set<String> withheld = new HashSet<>();
    private boolean restored;
    /** When the turn began, by the number in its command. */
    private final Map<Long, Long> recordedNanos = new HashMap<>();

    private final Map<String, Release> releases = new HashMap<>();
    /** By host and device, the command without ids that last ended unknown there before its agent had moved. */
    private final Map<List<String>, Entry> blocks = new HashMap<>();

    private final World world;

    private final Deadlines deadlines;
    private final RosterSilences silences;

    EffectsOnce(World world, Deadlines deadlines, RosterSilences silences) {
        super(world);
        this.world = world;
        this.deadlines = deadlines;
        this.silences = silences;
    }

    /** The ids of the committed commands that have no outcome yet. */
    public List<String> unfinished() {
        return List.copyOf(unfinished);
    }

    public Deadlines deadlines() {
        return deadlines;
    }

    @Override
    void turned(String agent, Step step) {
        moves(agent).turned(step);
        goal(agent).turned(step);
    }

    @Override
    void committed(String agent, Step.Deed deed) {
        choices(agent).committed(deed);
        if (deed instanceof Step.Commanded recorded) {
            Entry entry = new Entry(
                    agent,
                    recorded,
                    recorded.host().isEmpty() ? goal(agent).ofLatestTurn() : recorded.host(),
                    moves(agent),
                    List.copyOf(queue(agent, recorded)));
            queue(agent, recorded).add(entry);
            require(effects.put(recorded.effect(), entry) == null, () -> "two effects share " + recorded.effect());
            unfinished.add(recorded.effect());
            deadlines.committed(recorded.effect(), recorded.command());
        } else if (deed instanceof Step.Heard(String id, Outcome.Status status)) {
            heard(agent, id, status);
        } else if (deed instanceof Step.AskedToRead(String id, boolean shared)) {
            reads.put(id, shared ? _ -> true : goal(agent).ofLatestTurn()::equals);
            unfinished.add(id);
        } else if (deed instanceof Step.HeardReading(String id, String host)) {
            Predicate<String> places = reads.remove(id);
            unfinished.remove(id);
            require(
                    places != null && (host.isEmpty() || places.test(host)),
                    () -> "the read " + id + " ended twice, or has the value of " + host);
        }
    }

    /** An agent is given this, in a turn that may never commit. */
    public void told(Outcome outcome) {
        deadlines.heard(outcome);
        if (outcome.detail().contains("since a restore has locked")) {
            withheld.add(outcome.id());
        }
        Entry entry = effects.get(outcome.id());
        if (entry != null
                && (blamesHold(entry, outcome) || blamesUnknown(entry, outcome) || blamesRoster(entry, outcome))) {
            entry.withdrawn = true;
        }
    }

    /** A handler has recorded the command with that number. */
    public void recording(long command, long turnBeganNanos) {
        recordedNanos.put(command, turnBeganNanos);
    }

    /** Every depot has confirmed that hold's release. {@code knownToAll} says whether there have been no others since. */
    public void releasedEverywhere(String hold, BooleanSupplier knownToAll) {
        releases.putIfAbsent(hold, new Release(world.now(), knownToAll));
    }

    private long recordedNanos(Entry entry) {
        return recordedNanos.getOrDefault(entry.recorded.command(), 0L);
    }

    /** Whether the detail names a hold that covers that device at some host, and had not ended before the command. */
    private boolean blamesHold(Entry entry, Outcome outcome) {
        Matcher hold = HOLD.matcher(outcome.detail());
        if (!hold.find()) {
            return false;
        }
        Release release = releases.get(hold.group(1));
        require(
                release == null
                        || release.nanos() >= recordedNanos(entry)
                        || !release.knownToAll().getAsBoolean(),
                () -> outcome.id() + " was stopped by a hold that had ended: " + outcome.detail());
        return hold.group(2) == null || hold.group(2).equals(outcome.device());
    }

    /** Whether it names another agent's command for that device, which has or may have ended unknown. */
    private boolean blamesUnknown(Entry entry, Outcome outcome) {
        Matcher block = BLOCK.matcher(outcome.detail());
        Entry other = block.find() ? effects.get(block.group(1)) : null;
        if (other == null || !other.recorded.device().equals(outcome.device())) {
            return false;
        }
        world.reach("an unknown outcome stopped another agent's command");
        return !other.agent.equals(entry.agent)
                && (other.outcome == null || other.outcome == Outcome.Status.UNKNOWN)
                && (entry.recorded.kind().shared || other.host.equals(entry.host));
    }

    private boolean blamesRoster(Entry entry, Outcome outcome) {
        if (!outcome.detail().contains("holds could not be checked")) {
            return false;
        }
        world.reach("a silent roster stopped a command");
        require(
                silences.anySince(recordedNanos(entry)),
                () -> outcome.id() + " was given up for the roster's silence, though that answered");
        return world.now() - recordedNanos(entry) >= LEAST_UNCHECKED_NANOS || !deadlines.clocksWereRight();
    }

    private void heard(String agent, String id, Outcome.Status status) {
        Entry entry = effects.get(id);
        if (entry == null || !entry.agent.equals(agent)) {
            broken(agent + " heard of effect " + id + ", which it never committed");
            return;
        }
        boolean byOperator = entry.outcome == Outcome.Status.UNKNOWN && resolving.contains(id);
        require(entry.outcome == null || byOperator, () -> id + " was " + entry.outcome + " and then " + status);
        unfinished.remove(id);
        if (status != Outcome.Status.UNKNOWN) {
            queue(agent, entry.recorded).remove(entry);
        }
        if (byOperator) {
            entry.resolved = true;
            entry.ruledOut = status == Outcome.Status.REFUSED;
            return;
        }
        entry.outcome = status;
        if (status == Outcome.Status.UNKNOWN
                && !restored
                && entry.place != null
                && !entry.recorded.kind().storesIds
                && entry.moves.incarnation() == entry.triedAs) {
            blocks.put(List.of(entry.place, entry.recorded.device()), entry);
        }
        boolean truthful = switch (status) {
            case CONFIRMED -> entry.acted;
            case REFUSED -> !entry.acted && (entry.handedOver || entry.mayBeGivenUp());
            case EXPIRED -> entry.recorded.mayExpire() && !entry.handedOver;
            // A locked device's commands end so, unsent. A shared connector's may be retried at a locked host.
            case UNKNOWN ->
                (restored && (!entry.handedOver || (entry.recorded.kind().shared && withheld.contains(id))))
                        || !entry.recorded.kind().storesIds
                        || entry.recorded.mayExpire()
                        || entry.mayBeGivenUp();
        };
        require(
                truthful,
                () -> id + " is " + status + ": handed over " + entry.handedOver + ", acted " + entry.acted
                        + ", may be given up " + entry.mayBeGivenUp());
    }

    private List<Entry> queue(String agent, Step.Commanded recorded) {
        return queues.computeIfAbsent(new Key(agent, null, recorded.device()), _ -> new ArrayList<>());
    }

    private Moves moves(String agent) {
        return moves.computeIfAbsent(agent, _ -> new Moves());
    }

    boolean mayHaveChosen(String agent, String host) {
        return choices(agent).now().test(host);
    }

    private Choices choices(String agent) {
        return choices.computeIfAbsent(agent, _ -> new Choices());
    }

    /** An operator is about to move the agent. */
    public void moving(String agent, String host) {
        choices(agent).operatorAsked(host);
    }

    private Goal goal(String agent) {
        return goals.computeIfAbsent(agent, _ -> new Goal());
    }

    @Override
    public void placed(String agent, long turns, long micros, String host) {
        require(
                turns == 0 || choices(agent).ordered(host),
                () -> agent + " was moved to " + host + " by nobody's order");
        goal(agent).placed(turns, micros, host);
    }

    /** An operator is about to withdraw the effect. */
    public void withdrawing(String id) {
        Entry entry = effects.get(id);
        if (entry != null) {
            entry.withdrawn = true;
        }
    }

    /** A host gave this command to its connector, at that time by its own clock. */
    public void attempted(Connector.Command command, String host, long micros) {
        String id = command.id();
        Entry entry = effects.get(id);
        require(
                !command.lateAt(Instant.EPOCH.plus(deadlines.judgedAt(id, micros), ChronoUnit.MICROS)),
                () -> id + " was tried after its deadline");
        if (entry == null) {
            return;
        }
        deadlines.attempted(command);
        require(entry.recorded.mayExpire() == (command.deadline() != null), () -> id + " lost its deadline");
        if (!entry.recorded.kind().shared) {
            require(
                    entry.host.equals(host),
                    () -> id + " went to the device at " + host + ", and is for " + entry.host);
            entry.place = host;
            entry.triedAs = command.incarnation();
            Entry block = blocks.get(List.of(host, command.device()));
            require(
                    block == null || block.equals(entry) || resolving.contains(block.recorded.effect()),
                    () -> id + " was tried while its device's state was unknown");
        }
    }

    /** A connector sent this command. */
    public void sent(Connector.Command command) {
        String id = command.id();
        Entry entry = effects.get(id);
        if (entry == null
                || entry.recorded.command() != Letter.idOf(command.payload())
                || !entry.recorded.device().equals(command.device())) {
            broken(id + " was released, but the turn that recorded it has not committed");
            return;
        }
        require(
                !entry.handedOver || entry.recorded.kind().storesIds,
                () -> id + " was retried on a device without ids");
        require(entry.outcome != Outcome.Status.EXPIRED, () -> id + " was released after it had expired");
        require(!entry.ruledOut || entry.doubted, () -> id + " was sent after it was resolved as not acted");
        entry.handedOver = true;
        Entry previous = lastSent.put(entry.device(), entry);
        if (previous != null
                && previous.recorded.command() < entry.recorded.command()
                && previous.outcome == Outcome.Status.UNKNOWN) {
            require(
                    resolving.contains(previous.recorded.effect()),
                    () -> id + " was released while " + previous.recorded.effect() + " was unknown");
        }
    }

    /** Before the backup's turns are told again, since an operator's word must not pass for a device's in them. */
    void inheritResolutions(EffectsOnce earlier) {
        resolving.addAll(earlier.resolving);
    }

    /** A restore takes back no device's deed. */
    void inherit(EffectsOnce earlier) {
        restored = true;
        earlier.choices.forEach((agent, chosen) -> choices(agent).inherit(chosen));
        effects.forEach((id, entry) -> {
            Entry known = Objects.requireNonNull(earlier.effects.get(id));
            entry.place = known.place;
            entry.withdrawn = known.withdrawn;
            entry.handedOver = known.handedOver;
            entry.acted = known.acted;
            entry.doubted = entry.outcome == null || (entry.outcome == Outcome.Status.UNKNOWN && !entry.resolved);
        });
    }

    /** Whether it was unfinished in a backup, so that no host can say that it will not act. */
    public boolean doubted(String id) {
        Entry entry = effects.get(id);
        return entry != null && entry.doubted;
    }

    /** A host that has not heard of the restore sent this command, which the backup may lack. */
    public void sentInLostFuture(String id) {
        Entry entry = effects.get(id);
        if (entry != null) {
            entry.handedOver = true;
        }
    }

    public boolean hasActed(String id) {
        Entry entry = effects.get(id);
        return entry != null && entry.acted;
    }

    /** The device did what the command says. */
    public void acted(String id) {
        Entry entry = effects.get(id);
        if (entry == null) {
            return;
        }
        require(!entry.acted, () -> id + " acted twice");
        require(
                entry.outcome == null || entry.outcome == Outcome.Status.UNKNOWN,
                () -> id + " acted after its outcome");
        entry.acted = true;
        Entry previous = resolving.contains(id) || entry.doubted ? null : lastActed.put(entry.device(), entry);
        if (previous != null) {
            require(
                    previous.recorded.command() < entry.recorded.command(),
                    () -> id + " acted after " + previous.recorded.effect());
        }
    }

    /** An operator looks at the device, in order to resolve an unknown outcome. Returns whether it has acted. */
    public boolean inspect(String id) {
        resolving.add(id);
        return hasActed(id);
    }

    @Override
    Optional<String> owed() {
        return unfinished.stream().findFirst().map(id -> "effect " + id + " has no outcome");
    }
}
