package dev.hopmail.bridges;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.client.Client;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.client.SourceRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What every bridge does with a record: sends it until it is settled, keeps it if it is a dead letter, and only then lets
 * its broker hear. For one thread, apart from {@link #execute}.
 */
public final class Bridge implements Executor, AutoCloseable {
    /** The memory that a record takes beside its content. */
    static final int RECORD_BYTES = 1 << 10;

    private static final long ERA_CHECK_NANOS = 5_000_000_000L;

    /**
     * How records become mail.
     *
     * @param sender the name in the client's credentials
     * @param agent a template
     * @param kind a template, or null for raw bytes
     * @param skipsUnknown whether a record for an agent that does not exist is a dead letter, and does not wait
     */
    public record Settings(
            String sender,
            String agent,
            @Nullable String kind,
            @Nullable String createAs,
            boolean skipsUnknown,
            Path deadLetters) {}

    private record Sent(
            Inbound inbound, Place place, String source, SourceRecord record, long era, Runnable onSettled) {
        SourceOrder.Key line() {
            return new SourceOrder.Key(place.topic(), record.agent());
        }

        Sent at(long position) {
            SourceRecord moved =
                    new SourceRecord(record.agent(), position, record.time(), record.payload(), record.traceparent());
            return new Sent(inbound, place, source, moved, era, onSettled);
        }
    }

    final Warnings warnings = new Warnings();
    final DeadLetters deadLetters;
    final Notebook notebook;

    private final Client client;
    private final Settings settings;
    private final Template agent;
    private final @Nullable Template kind;
    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final List<Runnable> settled = new ArrayList<>();
    /** The unsettled records that the bridge has numbered, by their latest numbers. */
    private final SequencedMap<Long, Sent> numbered = new LinkedHashMap<>();

    /** The last position that this run has saved of those that were new to the broker. */
    private final Positions saved = new Positions();

    private final Acknowledged acknowledged = new Acknowledged();
    private final SourceOrder order = new SourceOrder();
    /** The missing agents that have held up all others, and are no longer waited for. */
    private final Set<String> unawaited = ConcurrentHashMap.newKeySet();

    private volatile boolean jammed;
    private long eraCheckedAt = System.nanoTime();
    private long era;
    private long lastNumber;

    public Bridge(Client client, Settings settings) throws IOException {
        this.client = client;
        this.settings = settings;
        agent = new Template("--agent", settings.agent());
        kind = settings.kind() == null ? null : new Template("--kind", settings.kind());
        if (settings.createAs() != null) {
            Limits.checkText("a type's", settings.createAs());
        }
        era = client.era().join();
        deadLetters = new DeadLetters(settings.deadLetters(), warnings);
        notebook = new Notebook(Path.of(settings.deadLetters() + ".state"), warnings);
    }

    long era() {
        return era;
    }

    /** Goes on after a restore. No record that is unsettled now will ever be settled. */
    void enterEra() {
        long present = client.era().join();
        if (present != era) {
            era = present;
            numbered.clear();
            order.clear();
            acknowledged.clear();
        }
    }

    /** Says whether the records that wait keep all others out. */
    void jammed(boolean now) {
        jammed = now;
    }

    /** {@code place} may throw {@link IllegalArgumentException}, which makes the record a dead letter. */
    void deliver(Inbound inbound, Supplier<Place> place, Runnable onSettled) {
        try {
            submit(inbound, place.get(), onSettled);
        } catch (IllegalArgumentException e) {
            deadLetters.add("invalid", false, inbound, null, String.valueOf(e.getMessage()));
            settled.add(onSettled);
        }
    }

    private void submit(Inbound inbound, Place place, Runnable onSettled) {
        Payload payload = inbound.payload(kind == null ? "" : Limits.checkText("a kind's", kind.fill(inbound)));
        String source = Limits.checkName("a source's", settings.sender() + "/" + place.source());
        SourceRecord record =
                new SourceRecord(agent.fill(inbound), place.position(), place.time(), payload, inbound.traceparent());
        Sent sent = new Sent(inbound, place, source, record, era, onSettled);
        if (place.past() == Place.Past.MAYBE_REPLAYED
                && !place.unnumbered()
                && deadLetters.hasSkipped(source, record.agent(), record.position())) {
            keep(
                    DeadLetters.UNKNOWN_AGENT,
                    true,
                    sent,
                    "it was skipped before, when " + record.agent() + " did not exist");
            settled.add(onSettled);
        } else {
            order.submit(sent.line(), source, () -> send(sent));
        }
    }

    private void send(Sent waiting) {
        Sent sent = waiting.place().unnumbered() ? waiting.at(nextNumber()) : waiting;
        if (sent.place().unnumbered()) {
            numbered.put(sent.record().position(), sent);
        }
        Source source = client.source(sent.source(), era).retrying(this::keepsTrying);
        var _ = (settings.createAs() == null ? source : source.creating(settings.createAs()))
                .send(sent.record())
                .thenAccept(receipt -> execute(() -> ended(sent, receipt)));
    }

    private long nextNumber() {
        lastNumber = Math.max(lastNumber + 1, System.currentTimeMillis() * 1_000);
        return lastNumber;
    }

    private boolean keepsTrying(SourceRecord record, Receipt failure) {
        if (jammed && failure.problem() == Problem.UNKNOWN_AGENT) {
            unawaited.add(record.agent());
        }
        if (skips(record, failure)) {
            return false;
        }
        String advice =
                failure.problem() == Problem.UNKNOWN_AGENT ? "; create it, or give --create or --skip-unknown" : "";
        warnings.add(
                "waits " + failure.problem(), "Records for " + record.agent() + " wait: " + failure.detail() + advice);
        return true;
    }

    private boolean skips(SourceRecord record, Receipt failure) {
        return (settings.skipsUnknown() || unawaited.contains(record.agent()))
                && failure.problem() == Problem.UNKNOWN_AGENT;
    }

    private void ended(Sent sent, Receipt receipt) {
        boolean unnumbered = sent.place().unnumbered();
        if (sent.era() != era
                || (unnumbered && !numbered.containsKey(sent.record().position()))) {
            return;
        }
        Problem problem = receipt.problem();
        if (problem != null && !Source.settles(receipt) && !skips(sent.record(), receipt)) {
            throw new HopmailException(problem, receipt.detail());
        }
        if (unnumbered && hasPassed(receipt)) {
            sendAboveLast(sent);
            return;
        } else if (unnumbered) {
            numbered.remove(sent.record().position());
        }
        if (receipt.acknowledged() && !unnumbered) {
            acknowledged.add(sent.source(), sent.record());
        }
        if (problem == Problem.TOO_OLD && acknowledged.has(sent.source(), sent.record())) {
            reportDuplicate(sent, receipt);
        } else if (problem != null) {
            // Another bridge may save a skipped record, once its agent exists.
            boolean mayHaveActed = receipt.status() == Receipt.Status.UNKNOWN || !Source.settles(receipt);
            keep(problem.name().toLowerCase(Locale.ROOT).replace('_', '-'), mayHaveActed, sent, receipt.detail());
        } else if (receipt.status() == Receipt.Status.DUPLICATE && !isOwnRepeat(sent)) {
            reportDuplicate(sent, receipt);
        } else if (sent.place().past() == Place.Past.NEW) {
            saved.put(sent.source(), sent.record().agent(), sent.record().position());
        }
        settled.add(sent.onSettled());
        order.settled(sent.line());
    }

    /** The client repeats a call whose answer is late. Its agent cannot have had a position before a lower one. */
    private boolean isOwnRepeat(Sent sent) {
        return sent.record().position()
                > saved.getOr(sent.source(), sent.record().agent(), Long.MAX_VALUE);
    }

    private void keep(String code, boolean mayHaveActed, Sent sent, String detail) {
        SourceRecord record = sent.record();
        String time = record.time() == null ? null : record.time().toString();
        DeadLetters.Mail mail = new DeadLetters.Mail(sent.source(), record.agent(), record.position(), time);
        deadLetters.add(code, mayHaveActed, sent.inbound(), mail, detail);
    }

    private void reportDuplicate(Sent sent, Receipt receipt) {
        String had =
                sent.record().agent() + " has had position " + sent.record().position();
        if (sent.place().past() == Place.Past.NEW) {
            keep("repeated", true, sent, had + "; its publisher sent it twice, or its counter has started again");
        } else if (sent.place().past() == Place.Past.MAYBE_REUSED && hasPassed(receipt)) {
            keep("too-old", true, sent, had + ", perhaps with a record that the broker has since lost");
        } else {
            warnings.add("duplicate", "Not applied again: " + sent.inbound().origin() + ": " + had);
        }
    }

    /** Whether its position had passed, and it is not known to be the record that was saved there. */
    private static boolean hasPassed(Receipt receipt) {
        return receipt.problem() == Problem.NUMBER_REUSED
                || receipt.problem() == Problem.TOO_OLD
                || (receipt.acknowledged() && !receipt.detail().isEmpty());
    }

    /** An earlier run's clock may have been ahead. The agent's later records go again too, so that the newest comes last. */
    private void sendAboveLast(Sent sent) {
        client.sources(sent.record().agent()).exceptionally(_ -> List.of()).join().stream()
                .filter(known -> known.source().equals(sent.source()))
                .forEach(known -> lastNumber = Math.max(lastNumber, known.position()));
        List<Sent> again = numbered.values().stream()
                .filter(each -> each.record().agent().equals(sent.record().agent()))
                .toList();
        for (Sent each : again) {
            numbered.remove(each.record().position());
            send(each);
        }
    }

    /** A client learns of a restore only by a call, and no record may come for days. Any call will do. */
    private void checkEra() {
        if (System.nanoTime() - eraCheckedAt < ERA_CHECK_NANOS) {
            return;
        }
        eraCheckedAt = System.nanoTime();
        var _ = client.locate(settings.sender())
                .handle((_, _) -> client)
                .thenCompose(Client::era)
                .thenAccept(present -> execute(() -> {
                    if (present > era) {
                        throw new HopmailException(
                                Problem.WENT_BACK, "the cluster was restored, and may lack records that were settled");
                    }
                }));
    }

    /** Runs a task in {@link #settle}. From any thread. */
    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    /**
     * Takes the receipts that have come, after waiting up to that long for the first.
     *
     * @throws HopmailException with {@link Problem#WENT_BACK} after a restore
     */
    void settle(Duration wait) throws InterruptedException {
        checkEra();
        List<Runnable> due = new ArrayList<>();
        Optional.ofNullable(tasks.poll(wait.toNanos(), TimeUnit.NANOSECONDS)).ifPresent(due::add);
        tasks.drainTo(due);
        due.forEach(Runnable::run);
        deadLetters.sync();
        settled.forEach(Runnable::run);
        settled.clear();
        warnings.logDue();
    }

    @Override
    public void close() throws IOException {
        deadLetters.close();
    }
}
