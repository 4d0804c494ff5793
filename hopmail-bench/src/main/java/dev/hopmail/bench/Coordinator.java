package dev.hopmail.bench;

import dev.hopmail.api.Connector;
import dev.hopmail.bench.agent.Cue;
import dev.hopmail.bench.agent.Naming;
import dev.hopmail.bench.agent.Noticeboard;
import dev.hopmail.bench.breaker.Breaker;
import dev.hopmail.bench.breaker.BreakerServer;
import dev.hopmail.bench.check.CheckResults;
import dev.hopmail.bench.check.Inquiry;
import dev.hopmail.bench.check.Rows;
import dev.hopmail.bench.crew.Clients;
import dev.hopmail.bench.crew.Participant;
import dev.hopmail.bench.crew.Participants;
import dev.hopmail.bench.crew.Reply;
import dev.hopmail.bench.crew.Task;
import dev.hopmail.bench.deploy.Deployment;
import dev.hopmail.bench.event.BreakerRoute;
import dev.hopmail.bench.event.Director;
import dev.hopmail.bench.event.Occurrence;
import dev.hopmail.bench.event.RunContext;
import dev.hopmail.bench.outside.Locator;
import dev.hopmail.bench.outside.Outsiders;
import dev.hopmail.bench.report.BenchReport;
import dev.hopmail.bench.report.Bounds;
import dev.hopmail.bench.report.ReportText;
import dev.hopmail.bench.report.Reporter;
import dev.hopmail.bench.report.RunEvidence;
import dev.hopmail.bench.watch.AgentPositions;
import dev.hopmail.bench.watch.ClockSync;
import dev.hopmail.bench.watch.Gauges;
import dev.hopmail.bench.watch.Groups;
import dev.hopmail.bench.wire.Futures;
import dev.hopmail.bench.workload.Workload;
import dev.hopmail.runtime.Clocks;
import dev.hopmail.runtime.cluster.ClusterFolder;
import java.io.IOException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Leads a run through its phases: start, create, load, settle, read, check. */
final class Coordinator {
    /** How long participants wait for each other. */
    static final Duration GATHERING = Duration.ofMinutes(5);

    private static final Duration LONG_TASK = Duration.ofMinutes(10);
    private static final long SECOND = 1_000_000;
    private static final int MOST_PROBLEMS = 20;

    /** The time that waking each agent is allowed before warm-up begins. */
    private static final long WAKE_MICROS = 15;

    /** The same for each agent of one server's machine, since many machines wake theirs at once. */
    private static final long WAKE_MICROS_ON_A_MACHINE = 1_000;

    private final Participant participant;
    private final Deployment deployment;
    private final Workload workload;
    private final Participants crew;
    private final Noticeboard board;
    private final Consumer<String> progress;
    private final List<String> problems = new CopyOnWriteArrayList<>();
    private final Map<String, Double> phaseSeconds = new LinkedHashMap<>();
    private final Thread leading = Thread.currentThread();
    private final Jobs jobs = new Jobs(this::abandon);

    /** An event that fails spoils the run, but the rest of it is still worth checking. */
    private final Jobs events = new Jobs(this::problem);

    private final AtomicInteger deadServers = new AtomicInteger();
    private final Breaker breaker = new Breaker();
    private final BreakerRoute breakerRoute = new BreakerRoute();
    private final AgentPositions census;
    private final Gauges gauges;
    private final ClockSync clocks;
    private final List<Occurrence> occurrences;
    private boolean abandoned;
    private boolean over;
    private long phaseStart = System.nanoTime();

    Coordinator(Participant participant, Consumer<String> progress) {
        this.participant = participant;
        this.progress = progress;
        deployment = participant.deployment();
        workload = deployment.workload();
        crew = participant.crew();
        board = participant.board();
        census = new AgentPositions(deployment, crew);
        gauges = new Gauges(deployment, crew);
        clocks = new ClockSync(deployment, crew);
        occurrences = Occurrence.of(workload);
    }

    /** {@code publish} gets the report at once, since winding up hundreds of machines takes long. */
    BenchReport run(Consumer<BenchReport> publish) throws InterruptedException {
        RunEvidence evidence = null;
        try (jobs;
                events) {
            evidence = gatherEvidence();
        } catch (IOException | InterruptedException | RuntimeException e) {
            if (!stopWaitingForTrouble()) {
                problem(Futures.cause(e));
            }
        }
        stopWaitingForTrouble();
        BenchReport report = Reporter.report(deployment, List.copyOf(problems), evidence);
        publish.accept(report);
        List<CompletableFuture<Boolean>> told = deployment.everyone().stream()
                .map(index -> crew.ask(index, new Task.Finish(report.status()))
                        .orTimeout(5, TimeUnit.SECONDS)
                        .handle((_, failure) -> failure == null))
                .toList();
        // One that is not reached gives up by itself.
        Futures.await("finishing", LONG_TASK, Futures.all(told));
        return report;
    }

    private void problem(String problem) {
        if (problems.size() < MOST_PROBLEMS) {
            problems.add(problem);
            progress.accept("PROBLEM " + problem);
        }
    }

    /** Ends the run at once, without checking. */
    private synchronized void abandon(String problem) {
        if (!over) {
            problem(problem);
            abandoned = true;
            over = true;
            leading.interrupt();
        }
    }

    /** Returns whether the run was abandoned. */
    private synchronized boolean stopWaitingForTrouble() {
        over = true;
        if (abandoned) {
            Thread.interrupted();
        }
        return abandoned;
    }

    /** Any death spoils the run, but the rest is worth checking until a tenth of the servers have died. */
    private void sample() throws InterruptedException {
        for (String death : gauges.sample()) {
            if (Naming.isHost(death)
                    || 10L * deadServers.incrementAndGet()
                            < deployment.map().servers().size()) {
                problem(death);
            } else {
                abandon(death);
            }
        }
    }

    private void endPhase(String name) {
        long now = System.nanoTime();
        phaseSeconds.put(name, (now - phaseStart) / 1e9);
        progress.accept(name + " took " + ReportText.number((now - phaseStart) / 1e9) + " s");
        phaseStart = now;
    }

    private RunEvidence gatherEvidence() throws IOException, InterruptedException {
        startProcesses();
        endPhase("start");

        Duration wholeRun = Duration.ofNanos(1_000 * (workload.warmup() + workload.duration() + workload.settle()))
                .plus(GATHERING);
        Groups groups = new Groups(participant.admins(0, Duration.ofSeconds(1)).get(0), deployment.map());
        RunContext stage = new RunContext(
                deployment,
                crew,
                board,
                census,
                groups,
                new Outsiders(participant, wholeRun),
                participant.admins(0, wholeRun).get(0));
        Locator locator = new Locator(participant, wholeRun);
        jobs.repeat("reading the trace", Duration.ofMillis(100), census::refresh);
        createAgents();
        stage.outsiders().connectProbers();
        endPhase("create");

        Period counted = applyLoad(stage, locator);
        endPhase("load");

        QuietWait settling = new QuietWait(stage, progress);
        boolean quiet = settling.await();
        endPhase("settle");

        long readAt = board.now();
        Groups.Counts settled = countsAt(readAt, groups);
        crew.ask(deployment.checkers(), new Task.ReadStates(quiet ? 30_000 : 10_000), Reply.Done.class, LONG_TASK);
        endPhase("read");

        Inquiry inquiry = Bounds.inquiry(deployment, occurrences, quiet, settling.deadline(), readAt);
        CheckResults tally = check(stage, inquiry);
        List<String> remarks = settling.report(tally);
        endPhase("check");
        return new RunEvidence(
                workload,
                board.zero(),
                inquiry,
                tally,
                occurrences,
                gauges,
                counted.atEnd.since(counted.atZero),
                settled.since(counted.atZero),
                readAt,
                locator,
                breaker,
                stage.outsiders().refusals(),
                clocks,
                remarks,
                phaseSeconds);
    }

    private void startProcesses() throws IOException, InterruptedException {
        long deadline = System.nanoTime() + GATHERING.toNanos();
        for (int index : deployment.everyone()) {
            // Hundreds of handshakes, one after another, would take minutes.
            var _ = crew.ask(index, new Task.TellTime());
        }
        for (int index : deployment.everyone()) {
            greet(index, deadline);
        }
        jobs.repeat("comparing clocks", Duration.ofSeconds(2), clocks::round);
        participant.own(new BreakerServer(breaker, participant.breakerAddress(), breakerRoute));
        progress.accept(
                "starting " + deployment.map().servers().size() + " servers and " + workload.hosts() + " hosts");
        crew.ask(deployment.tracers(), new Task.Start(), Reply.Done.class, LONG_TASK);
        if (deployment.sites().size() > 1) {
            progress.accept(
                    "the servers run after " + ReportText.number((System.nanoTime() - phaseStart) / 1e9) + " s");
        }
        List<Integer> rest = deployment.everyone().stream()
                .filter(index -> !deployment.tracers().contains(index))
                .toList();
        crew.ask(rest, new Task.Start(), Reply.Done.class, LONG_TASK);
        sample();
    }

    private void greet(int index, long deadline) throws InterruptedException {
        Task hello = new Task.Hello(deployment.fingerprint());
        for (int tries = 1; ; tries++) {
            try {
                crew.tell(List.of(index), hello);
                return;
            } catch (IllegalStateException e) {
                boolean notUpYet = Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
                        .anyMatch(cause -> cause instanceof SocketException || cause instanceof SocketTimeoutException);
                if (!notUpYet || System.nanoTime() > deadline) {
                    throw e;
                }
                if (tries % 25 == 0) {
                    progress.accept("still waiting: " + e.getMessage());
                }
                Thread.sleep(200);
            }
        }
    }

    private void createAgents() throws InterruptedException {
        try (Jobs watching = new Jobs(this::abandon)) {
            watching.repeat("watching creation", Duration.ZERO, () -> {
                Thread.sleep(2_000);
                sample();
                progress.accept(census.ready() + " of " + workload.agents() + " agents exist");
            });
            try (Clients clients = participant.admins(workload.agents(), Participants.PATIENCE)) {
                Population.create(
                        board.script(),
                        clients,
                        census,
                        deployment.map().servers().size());
            }
        }
    }

    /** What the servers had counted at each end of the measured period. */
    private record Period(Groups.Counts atZero, Groups.Counts atEnd) {}

    private Period applyLoad(RunContext stage, Locator locator) throws InterruptedException {
        long wakeMicros = Math.min(
                WAKE_MICROS, WAKE_MICROS_ON_A_MACHINE / deployment.checkers().size());
        clocks.begin(Clocks.trueMicros() + SECOND / 4 + wakeMicros * workload.agents() + workload.warmup());
        Futures.await(
                "waking the agents",
                GATHERING,
                stage.admin()
                        .sender(ClusterFolder.ADMIN + "/start")
                        .send(board.script().name(0), new Cue.Wake(true).payload()));
        jobs.start("measuring", this::tick);
        if (deployment.sites().size() > 1) {
            jobs.repeat(
                    "tracing late mail",
                    Duration.ofSeconds(10),
                    () -> census.lateMail().take().ifPresent(progress));
        }
        jobs.repeat("asking for status", Duration.ofSeconds(1), () -> {
            stage.groups().refresh();
            stage.groups().counts();
        });
        List<Thread> load = new ArrayList<>();
        load.add(jobs.start("lookups", locator::play));
        IntStream.range(0, workload.traffic().size())
                .filter(stream -> workload.traffic().get(stream).clients() > 0)
                .forEach(stream -> load.add(jobs.start(
                        "stream " + workload.traffic().get(stream).name(),
                        () -> stage.outsiders().play(stream))));
        Director director = new Director(stage, occurrences, breakerRoute, progress);
        load.add(events.start("copying disks", director::saveOldDisks));
        List<Thread> playing = new CopyOnWriteArrayList<>();
        load.add(jobs.start("events", () -> {
            for (Occurrence occurrence : occurrences) {
                board.sleepUntil(occurrence.start() - SECOND);
                playing.add(events.start(occurrence.describe(), () -> director.play(occurrence)));
            }
        }));
        Groups.Counts atZero = countsAt(0, stage.groups());
        Groups.Counts late = countsAt(workload.duration() / 5 * 4, stage.groups());
        Groups.Counts atEnd = countsAt(workload.duration(), stage.groups());
        progress.accept("Turns that each server led in the last fifth: "
                + atEnd.since(late).turnsByServer());
        for (List<Thread> threads : List.of(load, playing)) {
            for (Thread thread : threads) {
                thread.join();
            }
        }
        return new Period(atZero, atEnd);
    }

    private Groups.Counts countsAt(long time, Groups groups) throws InterruptedException {
        board.sleepUntil(time);
        groups.refresh();
        return groups.counts();
    }

    /** Samples and prints a line at each whole second. Its latencies are of what committed in that second. */
    private void tick() throws InterruptedException {
        while (true) {
            long second = Math.floorDiv(board.now(), SECOND) + 1;
            board.sleepUntil(second * SECOND);
            sample();
            census.refresh();
            AgentPositions.Interval interval = census.takeInterval();
            BenchReport.Latency latency = BenchReport.Latency.of(interval.latency());
            Gauges.Use use = gauges.latest();
            if (second * SECOND > -workload.warmup()
                    && (second * SECOND <= workload.duration() || latency.count() > 0)) {
                progress.accept(String.format(
                        Locale.ROOT,
                        "%4d s %,9d msg %,6d hops | ms p50 %6s p99 %6s max %6s | cores servers %5.1f hosts %5.1f bench %4.1f | busiest %3d%%",
                        second,
                        latency.count(),
                        interval.landings(),
                        ReportText.number(latency.p50()),
                        ReportText.number(latency.p99()),
                        ReportText.number(latency.max()),
                        use.serverCores(),
                        use.hostCores(),
                        use.benchCores(),
                        use.busiestMachinePercent()));
            }
        }
    }

    private CheckResults check(RunContext stage, Inquiry inquiry) throws InterruptedException {
        crew.ask(deployment.everyone(), new Task.Halt(), Reply.Done.class, LONG_TASK);
        Rows rows = new Rows(deployment.buckets(), participant.courier());
        for (Breaker.Operation operation : breaker.operations()) {
            Connector.Command command = operation.command();
            rows.operated(
                    Naming.number(command.agent()),
                    ByteBuffer.wrap(command.payload().bytes()).getLong(),
                    command.incarnation(),
                    operation.micros() - board.zero());
        }
        rows.flush();
        stage.outsiders().handOverRows();
        participant.courier().awaitDelivery();
        crew.ask(deployment.tracers(), new Task.HandOverRows(), Reply.Done.class, LONG_TASK);
        CheckResults tally = new CheckResults();
        crew.ask(deployment.checkers(), new Task.Check(inquiry), Reply.Findings.class, LONG_TASK)
                .forEach(found -> tally.merge(found.tally()));
        return tally;
    }
}
