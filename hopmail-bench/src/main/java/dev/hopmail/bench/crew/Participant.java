package dev.hopmail.bench.crew;

import dev.hopmail.bench.agent.Noticeboard;
import dev.hopmail.bench.check.CheckResults;
import dev.hopmail.bench.check.Figure;
import dev.hopmail.bench.check.Inquiry;
import dev.hopmail.bench.check.RecordChecker;
import dev.hopmail.bench.check.Rows;
import dev.hopmail.bench.check.Spool;
import dev.hopmail.bench.check.StateReader;
import dev.hopmail.bench.deploy.BenchMachine;
import dev.hopmail.bench.deploy.Deployment;
import dev.hopmail.bench.wire.RoundTrips;
import dev.hopmail.runtime.Clocks;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.fault.Faults;
import dev.hopmail.runtime.net.ProcessHooks;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The bench on one machine. It owns that machine's processes and files, and does the tasks that it is given. */
public final class Participant implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Participant.class);
    private static final int AGENTS_PER_CLIENT = 20_000;
    private static final int MOST_CLIENTS = 6;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

    private final Deployment deployment;
    private final Seating seating;
    private final Deque<AutoCloseable> owned = new ConcurrentLinkedDeque<>();
    private final Faults outside = new Faults();
    private final CompletableFuture<Integer> finished = new CompletableFuture<>();
    private final ClusterFolder folder;
    private final Noticeboard board;
    private final Workspace workspace;
    private final Spool spool;
    private final Participants crew;
    private final Courier courier;
    private final TraceFollower scribe;
    private final Processes processes;
    /** Only a server's machine has them. */
    private final @Nullable RoundTrips roundTrips;

    private volatile @Nullable StateReader states;
    private volatile long lastTaskNanos = System.nanoTime();

    public Participant(Deployment deployment, Seating seating) throws IOException {
        this.deployment = deployment;
        this.seating = seating;
        try {
            workspace = own(new Workspace(deployment, seating));
            folder = workspace.openCluster(deployment, seating.prepared());
            board = Noticeboard.create(workspace.noticeboard(), deployment.workload());
            spool = own(new Spool(workspace.spool()));
            crew = own(new Participants(
                    deployment,
                    seating.index(),
                    Credentials.load(folder.credentials(Deployment.PARTICIPANT.name())),
                    this::perform));
            courier = new Courier(deployment.checkers(), seating.index(), crew::ask, spool);
            scribe = own(new TraceFollower(
                    workspace.trace(), board, new Rows(deployment.buckets(), courier), seating.index()));
            processes = own(new Processes(deployment, seating, folder, workspace, board, outside));
            roundTrips = site().role() == BenchMachine.Role.SERVER
                    ? own(new RoundTrips(seating.listenAddress(site(), site().secondPort())))
                    : null;
            if (deployment.sites().size() > 1) {
                crew.listen(seating.listenAddress(site(), site().port()));
            }
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Closes something along with this participant, before all that it owns already. */
    public <T extends AutoCloseable> T own(T resource) {
        owned.push(resource);
        return resource;
    }

    private BenchMachine site() {
        return deployment.sites().get(seating.index());
    }

    public InetSocketAddress breakerAddress() {
        return seating.listenAddress(site(), site().secondPort());
    }

    public Deployment deployment() {
        return deployment;
    }

    public Participants crew() {
        return crew;
    }

    public Noticeboard board() {
        return board;
    }

    public Courier courier() {
        return courier;
    }

    /** Enough admin clients to work through that many agents quickly. No network event touches them. */
    public Clients admins(int agents, Duration timeout) {
        return own(new Clients(
                folder.credentials(ClusterFolder.ADMIN),
                ProcessHooks.none(),
                deployment.map().seeds(),
                timeout,
                Math.min(MOST_CLIENTS, 1 + agents / AGENTS_PER_CLIENT)));
    }

    /** Clients that network events treat as external. */
    public Clients outsiders(int count, Duration timeout) {
        return own(new Clients(
                folder.credentials(Deployment.OUTSIDE.name()),
                outside,
                deployment.map().seeds(),
                timeout,
                Math.min(MOST_CLIENTS, count)));
    }

    private Reply perform(Task task) throws IOException, InterruptedException {
        lastTaskNanos = System.nanoTime();
        return switch (task) {
            case Task.Fault fault -> processes.perform(fault);
            case Task.TellTime() -> new Reply.Time(Clocks.trueMicros());
            case Task.ReadTrace() -> new Reply.Traced(scribe.read());
            case Task.Measure() -> processes.measure();
            case Task.Check(var inquiry) -> check(inquiry);
            case Task.Hello(long fingerprint) ->
                done(() -> {
                    if (fingerprint != deployment.fingerprint()) {
                        throw new IllegalStateException("it was started with another workload, machine list or flags");
                    }
                });
            case Task.BackUp() -> done(this::backUp);
            case Task.Halt() -> done(processes::halt);
            case Task.Start() -> done(this::start);
            case Task.SetZero(long wallMicros) -> done(() -> board.setZero(wallMicros));
            case Task.Keep keep -> done(() -> courier.receive(keep));
            case Task.HandOverRows() ->
                done(() -> {
                    scribe.finish();
                    courier.awaitDelivery();
                });
            case Task.ReadStates(long patienceMillis) -> done(() -> readStates(Duration.ofMillis(patienceMillis)));
            case Task.Finish(int status) -> done(() -> finished.complete(status));
        };
    }

    private interface Work {
        void run() throws IOException, InterruptedException;
    }

    private static Reply done(Work work) throws IOException, InterruptedException {
        work.run();
        return new Reply.Done();
    }

    private void start() throws IOException, InterruptedException {
        if (roundTrips != null) {
            List<Integer> others = deployment.checkers().stream()
                    .filter(index -> index != seating.index())
                    .toList();
            roundTrips.start(others.stream()
                    .map(deployment.sites()::get)
                    .map(other -> new InetSocketAddress(other.address(), other.secondPort()))
                    .toList());
            for (int other : others) {
                // Otherwise the first rows of the record would bring all these handshakes into the load's first
                // seconds.
                var _ = crew.ask(other, new Task.TellTime());
            }
        }
        processes.start();
    }

    private void backUp() throws IOException {
        String authority =
                Credentials.load(folder.credentials(ClusterFolder.ADMIN)).authorityId();
        try (Clients clients = admins(0, CALL_TIMEOUT)) {
            Backups.take(clients.get(0), authority, workspace.backup());
        }
    }

    private boolean checks(int bucket) {
        return courier.checkerOf(bucket) == seating.index();
    }

    private void readStates(Duration patience) throws InterruptedException {
        int buckets = deployment.buckets();
        int[] agents = IntStream.range(0, deployment.workload().agents())
                .filter(agent -> checks(agent % buckets))
                .toArray();
        states = new StateReader(board.script(), admins(agents.length, patience).all(), agents, patience);
    }

    private Reply check(Inquiry inquiry) {
        StateReader read = Objects.requireNonNull(states, "the states have not been read");
        CheckResults tally =
                RecordChecker.check(board.script(), inquiry, spool, deployment.buckets(), this::checks, read::state);
        read.reportFailures(board.script(), inquiry.quiet(), tally);
        for (int i = 0; roundTrips != null && i < inquiry.windows().size(); i++) {
            Inquiry.Window window = inquiry.windows().get(i);
            if (window.detailed()) {
                roundTrips.between(
                        board.zero() + window.from(),
                        board.zero()
                                + Math.min(window.to(), deployment.workload().duration()),
                        tally.histogram(Figure.WINDOW_ROUND_TRIPS, i)::recordValue);
            }
        }
        return new Reply.Findings(tally.pack());
    }

    /** Serves the coordinator until it finishes the run, and returns the run's exit status. */
    public int serve(Duration patience) throws IOException, InterruptedException {
        while (!finished.isDone()) {
            if (System.nanoTime() - lastTaskNanos > patience.toNanos()) {
                throw new IOException("nothing has come from the coordinator, "
                        + deployment.sites().get(deployment.coordinator()).name() + ", for " + patience.toSeconds()
                        + " s");
            }
            Thread.sleep(100);
        }
        return finished.join();
    }

    @Override
    public synchronized void close() {
        for (AutoCloseable resource = owned.poll(); resource != null; resource = owned.poll()) {
            try {
                resource.close();
            } catch (Exception e) {
                LOG.warn("cannot clean up {}", resource.getClass().getSimpleName(), e);
            }
        }
    }
}
