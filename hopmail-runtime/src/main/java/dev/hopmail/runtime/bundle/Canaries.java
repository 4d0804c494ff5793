package dev.hopmail.runtime.bundle;

import dev.hopmail.client.CanaryPlan;
import dev.hopmail.client.CanaryStatus;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.runtime.operate.Operator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** What an operator does with canary deploys. Each call blocks, and a refusal is a {@link HopmailException}. */
public final class Canaries {
    private static final long POLL_MILLIS = 500;

    private final ClientNode client;
    private final Operator operator;
    private final Bundles bundles;
    private final StepCheck stepCheck;

    public Canaries(ClientNode client) {
        this(client, new Operator(client));
    }

    public Canaries(ClientNode client, Operator operator) {
        this.client = client;
        this.operator = operator;
        this.bundles = new Bundles(client, operator);
        this.stepCheck = new StepCheck(client, operator);
    }

    /** Stores a jar and begins its first step. The cluster does the rest by itself. A repeat while it runs changes nothing. */
    public CanaryStatus start(Path jar, CanaryPlan plan) throws IOException {
        return start(jar, String.valueOf(jar.getFileName()), plan, List.of());
    }

    /** The same. Classes whose names start with one of {@code unchecked} may differ from the active version's. */
    public CanaryStatus start(Path jar, String name, CanaryPlan plan, List<String> unchecked) throws IOException {
        CanaryPlan checked = plan.checked();
        if (unchecked.contains("")) {
            throw new IllegalArgumentException("--unchecked needs the name of a class or a package");
        }
        RosterAnswer.Bundles before = bundles.list();
        long active = before.active();
        // The roster has a stricter rule for a canary's types, which no flag lifts.
        Bundles.Uploaded uploaded = bundles.upload(jar, name, true, steps -> {
            requireSameShapes(active, jar, name, unchecked);
            stepCheck.requireSame(before, name, steps);
        });
        RosterAnswer.Bundles stored =
                (RosterAnswer.Bundles) operator.ask(new RosterRequest.StartCanary(uploaded.order(), checked, active));
        CanaryStatus canary = latestIn(stored);
        if (stored.bundles().stream()
                .noneMatch(bundle -> bundle.version() == canary.version()
                        && bundle.sha256().equals(uploaded.order().sha256()))) {
            throw superseded();
        }
        return canary;
    }

    private void requireSameShapes(long active, Path jar, String name, List<String> unchecked) {
        if (active == 0) {
            throw new HopmailException(
                    Problem.CONFLICT, "a canary needs an active version to go back to; deploy the first one plainly");
        }
        List<String> changed = changedSince(active, jar).stream()
                .filter(type -> unchecked.stream().noneMatch(type::startsWith))
                .toList();
        if (!changed.isEmpty()) {
            throw new HopmailException(
                    Problem.CONFLICT,
                    name + " changes the fields, constants or subclasses of " + Names.summary(changed) + ", so version "
                            + active
                            + " may not read what the canary writes. If it can, or they are never stored or sent, name them with --unchecked");
        }
    }

    private List<String> changedSince(long active, Path jar) {
        return Download.examine(operator, active, old -> Shapes.changed(old, jar));
    }

    /** The latest canary, which may have ended. Throws if there has been none. */
    public CanaryStatus latest() {
        return latestIn(bundles.list());
    }

    /** Makes its candidate the active version now. */
    public CanaryStatus promote(long id) {
        return ask(id, new RosterRequest.EndCanary(id, true));
    }

    public CanaryStatus withdraw(long id) {
        return ask(id, new RosterRequest.EndCanary(id, false));
    }

    /** Waits for as long as it runs, and tells {@code progress} how it stands. */
    public CanaryStatus await(long id, Consumer<CanaryStatus> progress) {
        long era = Operator.await(client.era());
        while (!Thread.currentThread().isInterrupted()) {
            CanaryStatus canary = poll(id, era);
            if (!canary.running()) {
                return canary;
            }
            progress.accept(canary);
            Download.pause(POLL_MILLIS);
        }
        throw lostSight("it was interrupted");
    }

    private CanaryStatus poll(long id, long era) {
        CanaryStatus canary;
        try {
            canary = ask(id, new RosterRequest.ListBundles());
        } catch (HopmailException e) {
            requireEra(era);
            throw e.problem() == Problem.CONFLICT ? e : lostSight(String.valueOf(e.getMessage()));
        }
        requireEra(era);
        return canary;
    }

    /** In another era its id may be another canary's. */
    private void requireEra(long era) {
        if (Operator.await(client.era()) != era) {
            throw new HopmailException(
                    Problem.CONFLICT,
                    "the cluster has been restored, which ends a canary; see which version is active with: hopmail deploy --list");
        }
    }

    private CanaryStatus ask(long id, RosterRequest request) {
        CanaryStatus canary = latestIn((RosterAnswer.Bundles) operator.ask(request));
        if (canary.id() != id) {
            throw superseded();
        }
        return canary;
    }

    private static CanaryStatus latestIn(RosterAnswer.Bundles stored) {
        CanaryStatus canary = stored.canary();
        if (canary == null) {
            throw new HopmailException(Problem.CONFLICT, "there has been no canary");
        }
        return canary;
    }

    private static HopmailException superseded() {
        return new HopmailException(
                Problem.CONFLICT, "that canary has ended, and another has followed it; see how with: hopmail audit");
    }

    private static HopmailException lostSight(String why) {
        return new HopmailException(
                Problem.TIMEOUT,
                "the canary goes on by itself unless the cluster is restored, but waiting for it failed: " + why);
    }
}
