package dev.hopmail.verify.evidence;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.verify.agent.Errand;
import dev.hopmail.verify.agent.Step;
import dev.hopmail.verify.evidence.Evidence.Guard;
import dev.hopmail.verify.evidence.Evidence.Look;
import dev.hopmail.verify.evidence.Evidence.Move;
import dev.hopmail.verify.evidence.Evidence.Operation;
import dev.hopmail.verify.evidence.Evidence.Send;
import dev.hopmail.verify.evidence.Evidence.Sighting;
import dev.hopmail.verify.evidence.Evidence.Trial;
import dev.hopmail.verify.evidence.Evidence.Via;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Collects evidence as it happens. Safe for any thread. */
public final class Recorder {
    /** Any other refusal of a move may come after it was obeyed, when its hop failed. */
    private static final String NEVER_OBEYED = " has asked to hop to ";

    public final Transcripts transcripts = new Transcripts();

    private final long startNanos = System.nanoTime();
    private final AtomicLong order = new AtomicLong();
    private final AtomicLong acknowledged = new AtomicLong();
    private final Map<Long, Send> sends = new ConcurrentHashMap<>();
    private final Queue<Sighting> sightings = new ConcurrentLinkedQueue<>();
    private final Queue<Operation> operations = new ConcurrentLinkedQueue<>();
    private final Queue<Guard> guards = new ConcurrentLinkedQueue<>();
    private final Queue<String> faults = new ConcurrentLinkedQueue<>();
    private final Map<String, String> stuck = new ConcurrentHashMap<>();
    private final Queue<Move> moves = new ConcurrentLinkedQueue<>();
    private final Queue<Evidence.Span> wrongClocks = new ConcurrentLinkedQueue<>();
    private final Queue<Evidence.Span> blackouts = new ConcurrentLinkedQueue<>();
    private final Map<Long, Evidence.Span> calm = new ConcurrentSkipListMap<>();
    private final Queue<Evidence.Goodput> goodput = new ConcurrentLinkedQueue<>();
    private final Consumer<String> progress;

    public Recorder(Consumer<String> progress) {
        this.progress = progress;
    }

    public long now() {
        return (System.nanoTime() - startNanos) / 1_000;
    }

    /** Call it just before a send. The send counts as unknown until its receipt is given to the result. */
    public Consumer<Receipt> sending(Via via, String sender, String agent, Errand whole) {
        Errand errand = whole.unpadded();
        long number = order.incrementAndGet();
        sends.put(number, new Send(via, sender, agent, errand, number, -1, Receipt.Status.UNKNOWN, "no receipt"));
        return receipt -> {
            String problem = Objects.toString(receipt.problem(), "");
            sends.put(number, new Send(via, sender, agent, errand, number, now(), receipt.status(), problem));
            acknowledged.addAndGet(receipt.acknowledged() ? 1 : 0);
        };
    }

    public void saw(Sighting sighting) {
        sightings.add(sighting);
    }

    /** Whether both a send and a read have been answered that way. */
    public boolean hasAnswers(Via via) {
        return sends.values().stream().anyMatch(send -> send.via() == via && send.acknowledged())
                && sightings.stream()
                        .anyMatch(seen -> seen.via() == via
                                && seen.look() == Look.READ
                                && seen.problem().isEmpty());
    }

    public void operated(Operation operation) {
        operations.add(operation);
    }

    /** Records the move that {@code order} makes and waits for. */
    public void move(String agent, String host, Runnable order) {
        Move open = new Move(agent, host, System.currentTimeMillis(), Long.MAX_VALUE, false);
        moves.add(open);
        try {
            order.run();
            close(open, true);
        } catch (HopmailException refusal) {
            if (refusal.problem() == Problem.CONFLICT
                    && String.valueOf(refusal.getMessage()).contains(NEVER_OBEYED)) {
                moves.remove(open);
            } else if (refusal.problem() == Problem.CONFLICT) {
                close(open, false);
            }
            throw refusal;
        }
    }

    private void close(Move open, boolean done) {
        moves.add(new Move(open.agent(), open.host(), open.from(), System.currentTimeMillis(), done));
        moves.remove(open);
    }

    public void tried(Via via, Trial trial, String subject, String answer) {
        guards.add(new Guard(via, trial, subject, answer));
    }

    /** Whether a call of that kind has been answered. */
    public boolean hasTried(Trial trial) {
        return guards.stream().anyMatch(guard -> guard.trial() == trial);
    }

    public void clocksWereWrong(long fromMillis, long untilMillis) {
        wrongClocks.add(new Evidence.Span(fromMillis, untilMillis));
    }

    public void allServersWereStopped(long fromMillis, long untilMillis) {
        blackouts.add(new Evidence.Span(fromMillis, untilMillis));
    }

    /** It replaces a shorter span with the same start. */
    public void wasCalm(long fromMillis, long untilMillis) {
        calm.put(fromMillis, new Evidence.Span(fromMillis, untilMillis));
    }

    public void measured(Evidence.Goodput measure) {
        goodput.add(measure);
        tell(String.format(
                Locale.ROOT,
                "%s: %,d turns a second, %,d waiting",
                measure.stage(),
                measure.turnsPerSecond(),
                measure.backlog()));
    }

    public void fault(String what) {
        faults.add(tell(what));
    }

    /** Notes a part of the cluster that did not get over a fault. */
    public void stuck(String what, String why) {
        stuck.put(what, why);
        tell(what + ": " + why);
    }

    /** Shows progress, and returns the line. */
    public String tell(String what) {
        String line = String.format(Locale.ROOT, "%6.1f s %,8d saved  %s", now() / 1e6, acknowledged.get(), what);
        progress.accept(line);
        return line;
    }

    public Evidence finish(Map<String, List<Step>> histories, Map<String, String> endings, List<Evidence.Flow> flows) {
        Map<String, String> allEndings = new TreeMap<>(endings);
        allEndings.putAll(stuck);
        return new Evidence(
                sends.values().stream()
                        .sorted(Comparator.comparingLong(Send::order))
                        .toList(),
                List.copyOf(sightings),
                List.copyOf(operations),
                List.copyOf(guards),
                histories,
                allEndings,
                List.copyOf(moves),
                List.copyOf(wrongClocks),
                List.copyOf(blackouts),
                List.copyOf(calm.values()),
                List.copyOf(goodput),
                flows,
                List.copyOf(faults),
                null);
    }
}
