package dev.hopmail.runtime.bundle;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.roster.protocol.Bundle;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.runtime.operate.Operator;
import dev.hopmail.runtime.operate.Upgrades;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** What an operator does with bundles. Each call blocks, and a refusal is a {@link HopmailException}. */
public final class Bundles {
    private static final Duration SPREADING = Duration.ofSeconds(3);
    private static final long POLL_MILLIS = 250;

    private final ClientNode client;
    private final Operator operator;
    private final StepCheck stepCheck;
    private LongConsumer onStaged = _ -> {};
    private boolean dropSteps;

    /** A jar that the roster has all the pieces of, and the order that would deploy it. */
    record Uploaded(RosterRequest.Deploy order, List<DeclaredStep> steps) {}

    public Bundles(ClientNode client) {
        this(client, new Operator(client));
    }

    public Bundles(ClientNode client, Operator operator) {
        this.client = client;
        this.operator = operator;
        this.stepCheck = new StepCheck(client, operator);
    }

    /** Tells that listener of each version that has to wait while hosts fetch it. */
    public Bundles onStaged(LongConsumer listener) {
        onStaged = listener;
        return this;
    }

    /** Whether a version may lack steps for which agents wait. Each is then paused when its answer comes. */
    public Bundles dropSteps(boolean allowed) {
        dropSteps = allowed;
        return this;
    }

    /**
     * Stores a jar and makes it the active bundle, once hosts have fetched it. Deploying the same bytes again makes no new version.
     *
     * @param dropTypes allows it to lack types of the active bundle, whose agents then pause
     */
    public RosterAnswer.Bundles deploy(Path jar, String name, boolean dropTypes) throws IOException {
        return deploy(upload(jar, name, dropTypes, steps -> requireAwaitedSteps(name, steps)));
    }

    RosterAnswer.Bundles deploy(Uploaded uploaded) {
        RosterRequest.Deploy order = uploaded.order();
        // Agents may have begun to wait during the upload.
        operator.prepare(() -> requireAwaitedSteps(order.name(), uploaded.steps()));
        return change(order, bundle -> bundle.sha256().equals(order.sha256()));
    }

    private void requireAwaitedSteps(String name, List<DeclaredStep> offered) {
        if (!dropSteps) {
            stepCheck.requireAwaited(list(), name, () -> offered);
        }
    }

    private void requireAwaitedSteps(long version) {
        RosterAnswer.Bundles stored = list();
        boolean exists = version == 0 || stored.bundles().stream().anyMatch(bundle -> bundle.version() == version);
        if (exists && version != stored.active()) {
            stepCheck.requireAwaited(stored, "version " + version, () -> stepCheck.stepsOf(stored, version));
        }
    }

    /** {@code check} is given the jar's steps, and may refuse it first. */
    Uploaded upload(Path jar, String name, boolean dropTypes, Consumer<List<DeclaredStep>> check) throws IOException {
        List<String> types = Jars.typesIn(jar, name);
        List<DeclaredStep> steps = DeclaredStep.checkedIn(jar, types);
        ApiUse newest = ApiUse.newestIn(jar);
        List<ReplacedCall> replaced = ReplacedCall.allIn(jar);
        String sha256 = Jars.sha256(jar);
        int bytes = (int) Files.size(jar);
        operator.prepare(() -> {
            if (!replaced.isEmpty()) {
                int level = new Upgrades(operator).progress().level();
                replaced.forEach(call -> call.refuseAt(level, name));
            }
            if (!dropTypes) {
                // The roster decides. This only spares the upload.
                list().requireActiveTypes(types, name);
            }
            check.accept(steps);
            try (InputStream in = Files.newInputStream(jar)) {
                for (int index = 0; index < Math.ceilDiv(bytes, Bundle.PIECE_BYTES); index++) {
                    operator.ask(new RosterRequest.PutPiece(sha256, bytes, index, in.readNBytes(Bundle.PIECE_BYTES)));
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        return new Uploaded(
                new RosterRequest.Deploy(sha256, bytes, name, types, dropTypes, newest.level(), newest.name()), steps);
    }

    /** The classes in a jar that was accepted, whose declared formats hosts may refuse, each with what to change. */
    public static List<String> warningsOf(Path jar) throws IOException {
        return RefusedFormats.in(jar);
    }

    public RosterAnswer.Bundles activate(long version) {
        if (!dropSteps) {
            operator.prepare(() -> requireAwaitedSteps(version));
        }
        return change(new RosterRequest.Activate(version), bundle -> bundle.version() == version);
    }

    /** Calls off a staged version, or else activates the one that was active before. */
    public RosterAnswer.Bundles rollBack() {
        RosterAnswer.Bundles stored = list();
        stored.requireNoCanary();
        if (stored.staged() != 0) {
            return activate(stored.active());
        }
        long previous = stored.previous();
        if (previous == 0) {
            throw new HopmailException(Problem.CONFLICT, "there is no earlier version to roll back to");
        }
        return activate(previous);
    }

    public RosterAnswer.Bundles list() {
        return (RosterAnswer.Bundles) operator.ask(new RosterRequest.ListBundles());
    }

    /** Also gives the servers a moment to hear of it, or a creation right after a deploy would find no such type. */
    private RosterAnswer.Bundles change(RosterRequest request, Predicate<Bundle> wanted) {
        RosterAnswer.Bundles stored = awaitStaged((RosterAnswer.Bundles) operator.ask(request), wanted);
        ClusterMap map = operator.map();
        long deadlineNanos = System.nanoTime() + SPREADING.toNanos();
        CompletableFuture.allOf(map.servers().stream()
                        .map(server -> heard(server.name(), map.version(), deadlineNanos))
                        .toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> true)
                .completeOnTimeout(false, SPREADING.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        return stored;
    }

    /** The repeat of an old order may find another's version staged, whose fate is not its own. */
    private RosterAnswer.Bundles awaitStaged(RosterAnswer.Bundles ordered, Predicate<Bundle> wanted) {
        long version = ordered.staged();
        if (ordered.bundles().stream().filter(wanted).noneMatch(bundle -> bundle.version() == version)) {
            return ordered;
        }
        onStaged.accept(version);
        RosterAnswer.Bundles stored = ordered;
        while (stored.staged() == version) {
            Download.pause(POLL_MILLIS);
            stored = listWhileStaged(version);
        }
        if (stored.active() != version && stored.previous() != version) {
            throw RosterAnswer.Bundles.calledOff(version);
        }
        return stored;
    }

    /** A refusal of the question must not pass for one of the deploy. */
    private RosterAnswer.Bundles listWhileStaged(long version) {
        try {
            return list();
        } catch (HopmailException e) {
            throw new HopmailException(
                    Problem.TIMEOUT,
                    "version " + version
                            + " was staged, and becomes active unless it is rolled back, but waiting for that failed: "
                            + e.getMessage());
        }
    }

    private CompletableFuture<Boolean> heard(String server, long version, long deadlineNanos) {
        return client.callMember(server, Link.SUPERVISOR, new ServerRequest.GetMapVersion())
                .thenComposeAsync(
                        answer -> ((RosterAnswer.Version) answer).version() >= version
                                        || System.nanoTime() - deadlineNanos > 0
                                ? CompletableFuture.completedFuture(true)
                                : heard(server, version, deadlineNanos),
                        CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS));
    }
}
