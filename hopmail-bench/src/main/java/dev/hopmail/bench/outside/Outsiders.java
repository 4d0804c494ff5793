package dev.hopmail.bench.outside;

import dev.hopmail.bench.agent.BenchLetter;
import dev.hopmail.bench.agent.KeyedRandom;
import dev.hopmail.bench.agent.LoadSchedule;
import dev.hopmail.bench.agent.Noticeboard;
import dev.hopmail.bench.check.Rows;
import dev.hopmail.bench.crew.Clients;
import dev.hopmail.bench.crew.Participant;
import dev.hopmail.bench.deploy.Deployment;
import dev.hopmail.bench.workload.Traffic;
import dev.hopmail.bench.workload.Workload;
import dev.hopmail.client.Client;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Sends the external streams and the probes, and adds what it sends to the record. */
public final class Outsiders {
    private static final int AGENTS_PER_PROBER = 200_000;
    /** Enough to meet every group of a large cluster. */
    private static final int CONNECTING_LOOKUPS = 2_000;

    /** One outside sender. It numbers its messages in the order in which they reach the client. */
    private final class Voice {
        private final int number;
        private final String name;
        private final Map<Integer, Correspondence> receivers = new HashMap<>();
        private final RetryQueue retries = new RetryQueue();
        private int sent;

        Voice(int number) {
            this.number = number;
            name = Deployment.OUTSIDE.name() + "/" + number;
        }

        synchronized void send(int stream, int receiver, long due, long luck) {
            BenchLetter letter = new BenchLetter(stream, number, ++sent, due, luck);
            boolean probe = stream >= script.workload().traffic().size();
            synchronized (rows) {
                rows.sent(receiver, number, sent, stream, due);
            }
            receivers
                    .computeIfAbsent(
                            receiver,
                            _ -> new Correspondence(
                                    probe ? probers.get(receiver) : clients.get(number),
                                    name,
                                    script.name(receiver),
                                    totals,
                                    retries))
                    .send(() -> probe ? letter.seal(receiver, 0) : script.seal(letter, receiver));
        }
    }

    private final Noticeboard board;
    private final LoadSchedule script;
    private final Clients clients;
    private final Clients probers;
    private final Rows rows;
    private final Map<Integer, Voice> voices = new ConcurrentHashMap<>();
    private final Correspondence.Totals totals = new Correspondence.Totals(new AtomicLong(), new ConcurrentHashMap<>());

    public Outsiders(Participant participant, Duration timeout) {
        board = participant.board();
        script = board.script();
        rows = new Rows(participant.deployment().buckets(), participant.courier());
        double rate = script.workload().traffic().stream()
                .filter(stream -> stream.clients() > 0)
                .mapToDouble(Traffic::timerRate)
                .sum();
        clients = participant.outsiders(1 + (int) (rate / 10_000), timeout);
        // One client's window would take longer over a region's probes than the cluster takes to recover.
        int agents = script.workload().agents();
        probers = agents < AGENTS_PER_PROBER ? clients : participant.outsiders(1 + agents / AGENTS_PER_PROBER, timeout);
    }

    /**
     * Has the clients that send only probes fetch the map and open their links, as those of a control room would have.
     * Otherwise the first event's recovery would include their start.
     */
    public void connectProbers() {
        if (probers.equals(clients)) {
            return;
        }
        int agents = script.workload().agents();
        for (Client prober : probers.all()) {
            for (int agent = 0; agent < agents; agent += agents / CONNECTING_LOOKUPS) {
                String name = script.name(agent);
                // The first lookup goes to its home, and the second to its depot.
                var _ = prober.locate(name).thenCompose(_ -> prober.locate(name));
            }
        }
    }

    /** Sends an external stream, each message when it falls due, and returns at its end. */
    public void play(int streamIndex) throws InterruptedException {
        Workload workload = script.workload();
        Traffic stream = workload.traffic().get(streamIndex);
        // The first number after the agents' is the prober's.
        int first = workload.agents()
                + 1
                + workload.traffic().stream()
                        .limit(streamIndex)
                        .mapToInt(Traffic::clients)
                        .sum();
        KeyedRandom dice = script.dice(KeyedRandom.Purpose.EXTERNAL, streamIndex, 0);
        for (int occurrence = 0; occurrence < stream.timing().times() && stream.timerRate() > 0; occurrence++) {
            long start = stream.timing().start(occurrence);
            long end = Math.min(workload.duration(), start + stream.timing().length());
            for (long due = start + dice.gap(stream.timerRate()); due < end; due += dice.gap(stream.timerRate())) {
                board.sleepUntil(due);
                int sender = first + dice.below(stream.clients());
                voices.computeIfAbsent(sender, Voice::new)
                        .send(streamIndex, script.pick(streamIndex, sender, dice), due, dice.next());
            }
        }
    }

    /** Sends one probe to each agent, for that occurrence. */
    public void probe(int occurrence, long due, BitSet agents) {
        Voice prober = voices.computeIfAbsent(script.workload().agents(), Voice::new);
        int stream = script.workload().traffic().size() + occurrence;
        agents.stream()
                .forEach(agent -> prober.send(
                        stream,
                        agent,
                        due,
                        script.dice(KeyedRandom.Purpose.EXTERNAL, stream, agent).next()));
    }

    public long unacknowledged() {
        return totals.unacknowledged().get();
    }

    /** How often attempts were refused, by the cause. */
    public Map<String, Long> refusals() {
        return new TreeMap<>(totals.refusals());
    }

    public void handOverRows() {
        synchronized (rows) {
            rows.flush();
        }
    }
}
