package dev.hopmail.bench.check;

import dev.hopmail.api.Arrival;
import dev.hopmail.api.DeviceRead;
import dev.hopmail.api.Effect;
import dev.hopmail.api.HostFilter;
import dev.hopmail.api.Message;
import dev.hopmail.api.Payload;
import dev.hopmail.api.Question;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.StateMap;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import dev.hopmail.api.Wait;
import dev.hopmail.bench.agent.BenchAgent;
import dev.hopmail.bench.agent.Cue;
import dev.hopmail.bench.agent.LoadSchedule;
import dev.hopmail.bench.agent.Naming;
import dev.hopmail.bench.agent.Surroundings;
import dev.hopmail.bench.workload.Workload;
import dev.hopmail.client.AgentState;
import dev.hopmail.client.Location;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;

/** Runs real bench agents on one thread in simulated time, and lets a test tamper with what a platform promises. */
final class ToyPlatform implements Surroundings {
    static final long DELIVERY_MICROS = 2_000;

    record Mail(int sender, int receiver, Payload payload) {}

    record Committed(long time, int agent, long incarnation, long turn, int host, byte[] note) {}

    record Operation(int agent, long message, long incarnation, long time) {}

    private record Step(long time, long order, Runnable action) {}

    final List<Committed> trace = new ArrayList<>();
    final List<Operation> operations = new ArrayList<>();
    final List<Resident> residents = new ArrayList<>();

    private final LoadSchedule script;
    private final Function<Mail, List<Mail>> post;
    private final BenchAgent code = new BenchAgent(() -> this);
    private final Queue<Step> steps =
            new PriorityQueue<>(Comparator.comparingLong(Step::time).thenComparingLong(Step::order));
    private long now;
    private long order;

    /** Runs the whole workload. {@code post} gives what is delivered in place of each message of the load. */
    ToyPlatform(Workload workload, Function<Mail, List<Mail>> post) {
        this.post = post;
        script = new LoadSchedule(workload);
        now = -workload.warmup() - 1_000_000;
        for (int host : script.startingHosts()) {
            residents.add(new Resident(residents.size()));
            residents.getLast().arrive(host, Arrival.Cause.CREATED);
        }
        at(now + 1, () -> deliver(new Mail(0, 0, new Cue.Wake(true).payload())));
        for (Step step = steps.poll(); step != null; step = steps.poll()) {
            now = Math.max(now, step.time());
            step.action().run();
        }
    }

    private void at(long time, Runnable action) {
        steps.add(new Step(time, order++, action));
    }

    private void deliver(Mail mail) {
        Resident to = residents.get(mail.receiver());
        to.run(() -> code.onMessage(to, new Message(script.name(mail.sender()), mail.payload(), Duration.ZERO, null)));
    }

    @Override
    public LoadSchedule script() {
        return script;
    }

    @Override
    public long zero() {
        return 0;
    }

    @Override
    public long now() {
        return now;
    }

    @Override
    public boolean draining(int host) {
        return false;
    }

    final class Resident implements Turn {
        final Map<String, byte[]> values = new HashMap<>();
        private final Map<String, Timer> timers = new HashMap<>();
        private final int number;
        boolean staying;
        private int host;
        private long incarnation;
        private long turns;
        private byte[] note;

        Resident(int number) {
            this.number = number;
        }

        AgentState state() {
            return new AgentState(new Location(host(), 1, incarnation), values);
        }

        private void run(Runnable handler) {
            handler.run();
            trace.add(new Committed(now, number, incarnation, ++turns, host, note));
        }

        private void arrive(int newHost, Arrival.Cause cause) {
            host = newHost;
            incarnation++;
            run(() -> code.onArrival(this, new Arrival(cause, "")));
        }

        @Override
        public void stay() {
            staying = true;
        }

        @Override
        public void roam() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Optional<String> hostOf(String device) {
            return Optional.empty();
        }

        @Override
        public List<String> hosts(HostFilter filter) {
            throw new UnsupportedOperationException();
        }

        @Override
        public String self() {
            return script.name(number);
        }

        @Override
        public String host() {
            return Naming.host(host);
        }

        @Override
        public long incarnation() {
            return incarnation;
        }

        @Override
        public Instant now() {
            return Instant.ofEpochSecond(0, now * 1_000);
        }

        @Override
        public <T> Optional<T> get(StateKey<T> key) {
            return state().get(key);
        }

        @Override
        public <T> void set(StateKey<T> key, T value) {
            values.put(key.name(), key.encode(value));
        }

        @Override
        public void patch(StateKey<byte[]> key, int offset, byte[] bytes) {
            System.arraycopy(bytes, 0, values.get(key.name()), offset, bytes.length);
        }

        @Override
        public void note(byte[] bytes) {
            note = bytes.clone();
        }

        @Override
        public void hop(String to) {
            at(now + DELIVERY_MICROS, () -> arrive(Naming.number(to), Arrival.Cause.HOPPED));
        }

        @Override
        public void send(String agent, Object message) {
            Mail mail = new Mail(number, Naming.number(agent), Payload.of(message));
            for (Mail delivered : mail.payload().kind().isEmpty() ? post.apply(mail) : List.of(mail)) {
                at(now + DELIVERY_MICROS, () -> deliver(delivered));
            }
        }

        @Override
        public void setTimer(String name, Instant due, Object payload) {
            Timer timer = new Timer(name, due, Payload.of(payload));
            timers.put(name, timer);
            at(due.getEpochSecond() * 1_000_000 + due.getNano() / 1_000, () -> {
                if (timers.remove(name, timer)) {
                    run(() -> code.onTimer(this, timer));
                }
            });
        }

        @Override
        public String read(DeviceRead read) {
            throw new UnsupportedOperationException();
        }

        @Override
        public String effect(Effect effect) {
            operations.add(new Operation(
                    number, ByteBuffer.wrap(effect.command().bytes()).getLong(), incarnation, now));
            return "effect-" + operations.size();
        }

        @Override
        public void remove(StateKey<?> key) {
            throw new UnsupportedOperationException();
        }

        @Override
        public <K, V> Map<K, V> map(StateMap<K, V> map) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Set<String> keys() {
            throw new UnsupportedOperationException();
        }

        @Override
        public byte[] read(StateKey<byte[]> key, int offset, int length) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void reply(Object message) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void cancelTimer(String name) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void create(String name, String type, String on, Object first) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void emit(String topic, Object value) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void because(String reason) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Wait ask(String agent, Object message, Duration limit) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Wait ask(DeviceRead read) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Wait command(Effect command) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Wait all(List<Wait> waits) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Optional<Question> question() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void answer(Question question, Object message) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void reject(String reason) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void retire() {
            throw new UnsupportedOperationException();
        }
    }
}
