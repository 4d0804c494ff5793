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
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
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
    /** A day, in numbers that are taken from the clock. */
    private static final long LONGEST_LEAP = 86_400_000_000L;

    /**
     * How records become mail.
     *
     * @param prefix what its sources' names begin with
     * @param prefixDeclared whether an operator gave that, and it is not just the client's name
     * @param agent a template
     * @param kind a template, or null for raw bytes
     * @param skipsUnknown whether a record for an agent that does not exist is a dead letter, and does not wait
     * @param takeOver the id of another owner whose progress it may go on from, or null
     */
    public record Settings(
            String prefix,
            boolean prefixDeclared,
            String agent,
            @Nullable String kind,
            @Nullable String createAs,
            boolean skipsUnknown,
            Path deadLetters,
            @Nullable String takeOver) {}

    /** Makes the client end all that it has of a source for an agent, unsettled, when it is next refused. */
    public interface Withdrawal {
        void withdraw(String source, long era, String agent);
    }

    /** The notes that the cluster keeps for bridges. */
    public interface Roster {
        /** Replaces a note if it is the expected one, and gives the note as it then is. Empty stands for none. */
        CompletableFuture<String> swap(String key, String expected, String next);
    }

    /**
     * What a bridge needs of its client beyond the public interface.
     *
     * @param cluster tells its cluster from every other, and stays the same across a restore
     */
    public record Internals(Withdrawal withdrawal, Roster roster, String cluster) {}

    /** {@code onKept} takes the place of {@code onSettled} if this disk has the only trace of the record's fate. */
    private record Sent(
            long serial,
            Inbound inbound,
            Place place,
            String source,
            SourceRecord record,
            long era,
            @Nullable Hold hold,
            Runnable onSettled,
            Runnable onKept) {
        DeadLetters.Mail mail() {
            String time = record.time() == null ? null : record.time().toString();
            return new DeadLetters.Mail(source, place.boot(), place.epoch(), record.agent(), record.position(), time);
        }

        SourceOrder.Key line() {
            return new SourceOrder.Key(place.topic(), record.agent());
        }

        Sent at(long position) {
            SourceRecord moved =
                    new SourceRecord(record.agent(), position, record.time(), record.payload(), record.traceparent());
            return new Sent(serial, inbound, place, source, moved, era, hold, onSettled, onKept);
        }
    }

    final Warnings warnings = new Warnings();
    final DeadLetters deadLetters;
    private final RotationCheck rotation;
    final Notebook notebook;
    final RosterNotes roster;

    private final Client client;
    private final Settings settings;
    private final Template agent;
    private final @Nullable Template kind;
    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final List<Runnable> settled = new ArrayList<>();
    /** The unsettled records that the bridge has numbered, by their latest numbers. */
    private final SequencedMap<Long, Sent> numbered = new LinkedHashMap<>();

    private final SourceOrder order = new SourceOrder();
    private final Map<String, Underway<Sent>> underway = new HashMap<>();
    private final Internals internals;

    private @Nullable Sidings sidings;
    private Executor witness = Runnable::run;
    private boolean jammed;
    private long serials;
    private long eraCheckedAt = System.nanoTime();
    private volatile long answeredAt = System.nanoTime();
    private long eraChecks;
    private long era;
    private long lastNumber;
    /** How far to go ahead if an agent has had a number, and the bridge may not ask for its last. */
    private long leap = 1;

    public Bridge(Client client, Internals internals, Settings settings) throws IOException {
        this.internals = internals;
        this.client = client;
        this.settings = settings;
        agent = new Template("--agent", settings.agent());
        kind = settings.kind() == null ? null : new Template("--kind", settings.kind());
        if (settings.createAs() != null) {
            Limits.checkText("a type's", settings.createAs());
        }
        era = client.era().join();
        deadLetters = new DeadLetters(settings.deadLetters(), warnings);
        notebook = new Notebook(stateFolder(), warnings);
        rotation = new RotationCheck(settings.deadLetters(), deadLetters, notebook);
        rotation.run();
        roster = new RosterNotes(internals.roster(), settings.prefix(), warnings);
    }

    /** {@code positions} has the options of one kind of broker that choose a record's source and position. */
    Owner owner(List<String> positions) {
        List<String> feeds = new ArrayList<>(List.of(settings.agent(), Objects.toString(settings.kind(), "")));
        feeds.addAll(positions);
        return new Owner(
                Owner.digest(List.of(internals.cluster())),
                Owner.digest(feeds),
                settings.prefix(),
                settings.takeOver());
    }

    Uses uses(Owner owner) {
        return new Uses(roster, owner, settings.agent());
    }

    /** Before going on from progress that does not say under which name its records were sent, as that of release 0.6.0. */
    void requireDeclaredPrefix(String progress) throws IOException {
        if (!settings.prefixDeclared()) {
            throw new IOException(progress + " does not say under which name its last bridge delivered, and under"
                    + " another its records would take effect again. Give --source-prefix with the name of that"
                    + " bridge's client. If that has not changed, give --source-prefix " + settings.prefix());
        }
    }

    /** The broker hears of a record that went to this disk, to wait or as a dead letter, only when that executor runs the step. */
    void witnessWith(Executor executor) {
        witness = executor;
    }

    Path stateFolder() {
        return Path.of(settings.deadLetters() + ".state");
    }

    /** Lets records wait on disk, under that name. {@code resumes} is for a broker that does not keep them too. */
    void openSidings(String name, boolean resumes) throws IOException, InterruptedException {
        try {
            sidings = Sidings.open(
                    PrivateFiles.makeFolder(stateFolder()).resolve("waiting-" + name),
                    resumes,
                    warnings,
                    resumes ? deadLetters::gap : Bridge::endToReadAgain,
                    this::sendFromDisk);
        } catch (IOException e) {
            // An earlier run may have left records there, which no later one must pass.
            if (resumes && Files.exists(stateFolder())) {
                throw new IOException("cannot use " + stateFolder() + ": " + e, e);
            }
            warnings.add("sidings", "Cannot use " + stateFolder() + ", so one agent may hold up the others: " + e);
        }
        deadLetters.catchUp();
    }

    private static void endToReadAgain(String file, String loss) {
        throw new UncheckedIOException(
                new IOException(file + ": " + loss + "; start the bridge again, and it reads them from the broker"));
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
            underway.clear();
            runSettled();
            if (sidings != null) {
                sidings.sendAgain();
            }
        }
    }

    /** Says whether the records that wait keep all others out. */
    void jammed(boolean now) {
        jammed = now;
    }

    /**
     * Sends a record, or sets it aside.
     *
     * @param place may throw {@link IllegalArgumentException}, which makes the record a dead letter
     * @param hold null if the broker cannot keep a record that later ones have passed
     * @param onSettled runs once the record has left memory, though it may wait on disk
     */
    void deliver(Inbound inbound, Supplier<Place> place, @Nullable Hold hold, Runnable onSettled) {
        deliver(inbound, place, hold, () -> {}, onSettled);
    }

    /** {@code onWritten} runs if the record has gone to this disk, before the witness is given {@code onSettled}. */
    void deliver(Inbound inbound, Supplier<Place> place, @Nullable Hold hold, Runnable onWritten, Runnable onSettled) {
        Runnable onKept = () -> {
            onWritten.run();
            witness.execute(onSettled);
        };
        try {
            submit(inbound, place.get(), hold, onSettled, onKept);
        } catch (IllegalArgumentException e) {
            deadLetters.add("invalid", false, inbound, null, String.valueOf(e.getMessage()));
            finish(hold, onKept);
        } finally {
            inbound.forgetFields();
        }
    }

    private void submit(Inbound inbound, Place place, @Nullable Hold hold, Runnable onSettled, Runnable onKept) {
        Payload payload = inbound.payload(kind == null ? "" : Limits.checkText("a kind's", kind.fill(inbound)));
        String source = sourceOf(place);
        SourceRecord record =
                new SourceRecord(agent.fill(inbound), place.position(), place.time(), payload, inbound.traceparent());
        Sent sent = new Sent(++serials, inbound, place, source, record, era, hold, onSettled, onKept);
        // It refuses a bad boot id now, and not once the record has gone to disk.
        var _ = place.declareTo(client.source(source, era));
        if (wasSkipped(sent)) {
            skipAgain(sent);
        } else if (sidings != null && sidings.has(record.agent())) {
            setAside(sent);
        } else {
            start(sent);
        }
    }

    private boolean wasSkipped(Sent sent) {
        return !sent.place().unnumbered() && deadLetters.hasSkipped(sent.mail());
    }

    private void skipAgain(Sent sent) {
        keep(
                DeadLetters.UNKNOWN_AGENT,
                true,
                sent,
                "it was skipped before, when " + sent.record().agent() + " did not exist");
        finish(sent.hold(), sent.onKept());
    }

    private void finish(@Nullable Hold hold, Runnable onSettled) {
        if (hold != null) {
            settled.add(hold.release());
        }
        settled.add(onSettled);
    }

    private String sourceOf(Place place) {
        return Limits.checkName("a source's", settings.prefix() + "/" + place.source());
    }

    private void start(Sent sent) {
        underway.computeIfAbsent(sent.record().agent(), _ -> new Underway<>()).add(sent.serial(), sent);
        order.submit(sent.line(), sent.source(), () -> send(sent));
    }

    private Underway<Sent> fellowsOf(Sent sent) {
        return Objects.requireNonNull(underway.get(sent.record().agent()));
    }

    private void setAside(Sent sent) {
        SourceRecord record = sent.record();
        Siding.Line line = new Siding.Line(
                record.agent(),
                record.payload().kind(),
                sent.place(),
                sent.inbound().origin(),
                record.traceparent(),
                sent.inbound().bytes());
        Objects.requireNonNull(sidings).add(line, sent.hold(), sent.onKept());
    }

    private void sendFromDisk(Siding.Line line, Runnable onSettled) {
        Inbound inbound = new Inbound(line::origin, line.base64(), _ -> null);
        Place place = line.place();
        SourceRecord record = new SourceRecord(
                line.agent(), place.position(), place.time(), inbound.payload(line.kind()), line.traceparent());
        Sent sent = new Sent(++serials, inbound, place, sourceOf(place), record, era, null, onSettled, onSettled);
        if (wasSkipped(sent)) {
            skipAgain(sent);
        } else {
            start(sent);
        }
    }

    private void send(Sent waiting) {
        if (fellowsOf(waiting).withdrawn()) {
            execute(() -> returned(waiting));
            return;
        }
        Sent sent = waiting.place().unnumbered() ? waiting.at(nextNumber()) : waiting;
        if (sent.place().unnumbered()) {
            numbered.put(sent.record().position(), sent);
        }
        Source source =
                sent.place().declareTo(client.source(sent.source(), era)).retrying(this::keepsTrying);
        var _ = (settings.createAs() == null ? source : source.creating(settings.createAs()))
                .send(sent.record())
                .exceptionally(Receipt::of)
                .thenAccept(receipt -> execute(() -> ended(sent, receipt)));
    }

    private long nextNumber() {
        lastNumber = Math.max(lastNumber + 1, System.currentTimeMillis() * 1_000);
        return lastNumber;
    }

    private boolean keepsTrying(SourceRecord record, Receipt failure) {
        if (skips(failure)) {
            return false;
        } else if (failure.problem() != Problem.TIMEOUT) {
            execute(() -> refused(record.agent()));
        } else {
            execute(() -> timedOut(record.agent()));
        }
        String advice =
                failure.problem() == Problem.UNKNOWN_AGENT ? "; create it, or give --create or --skip-unknown" : "";
        warnings.add(
                "waits " + failure.problem(), "Records for " + record.agent() + " wait: " + failure.detail() + advice);
        return true;
    }

    private boolean skips(Receipt failure) {
        return settings.skipsUnknown() && failure.problem() == Problem.UNKNOWN_AGENT;
    }

    /** While the whole cluster is silent, nobody could pass. */
    private void timedOut(String name) {
        if (System.nanoTime() - answeredAt < 3 * ERA_CHECK_NANOS) {
            for (int i = 0; i < Underway.REFUSALS_A_TIMEOUT; i++) {
                refused(name);
            }
        }
    }

    /** A broker is the better place for records, so they go to disk only once they keep others out. Those from disk take turns. */
    private void refused(String name) {
        Underway<Sent> records = underway.get(name);
        if (records == null || sidings == null || records.withdrawn()) {
            return;
        }
        boolean onDisk = sidings.has(name);
        if (!records.refused(onDisk ? 0 : sidings.agents()) || !(onDisk ? sidings.crowded() : jammed)) {
            return;
        }
        records.withdraw();
        records.records().stream()
                .map(Sent::source)
                .distinct()
                .forEach(source -> internals.withdrawal().withdraw(source, era, name));
        warnings.add("aside", "Records for " + name + " now wait in " + stateFolder() + ", so that others can pass");
    }

    private void returned(Sent sent) {
        if (sent.era() == era) {
            fellowsOf(sent).returnedOne();
            leave(sent);
        }
    }

    private void leave(Sent sent) {
        order.settled(sent.line());
        Underway<Sent> fellows = fellowsOf(sent);
        if (!fellows.ended()) {
            return;
        }
        String name = sent.record().agent();
        underway.remove(name);
        if (sidings == null || !sidings.has(name)) {
            fellows.records().forEach(this::setAside);
        } else if (!fellows.records().isEmpty()) {
            sidings.endTurn(name);
        }
    }

    private void ended(Sent sent, Receipt receipt) {
        boolean unnumbered = sent.place().unnumbered();
        if (sent.era() != era
                || (unnumbered && !numbered.containsKey(sent.record().position()))) {
            return;
        }
        Problem problem = receipt.problem();
        if (problem != null && !Source.settles(receipt) && !skips(receipt)) {
            if (problem == Problem.WENT_BACK || !fellowsOf(sent).withdrawn()) {
                throw new HopmailException(problem, receipt.detail());
            }
            numbered.remove(sent.record().position());
            returned(sent);
            return;
        }
        // Another bridge may have given the same number to an equal record.
        if (unnumbered && hasPassed(receipt)) {
            sendAboveLast(sent);
            return;
        } else if (unnumbered) {
            numbered.remove(sent.record().position());
        }
        report(sent, receipt);
        finish(sent.hold(), problem != null || receipt.missed() > 0 ? sent.onKept() : sent.onSettled());
        fellowsOf(sent).settled(sent.serial());
        leave(sent);
    }

    private void report(Sent sent, Receipt receipt) {
        Problem problem = receipt.problem();
        if (problem != null) {
            // Another bridge may save a skipped record, once its agent exists.
            boolean mayHaveActed = receipt.status() == Receipt.Status.UNKNOWN || !Source.settles(receipt);
            keep(problem.name().toLowerCase(Locale.ROOT).replace('_', '-'), mayHaveActed, sent, receipt.detail());
        } else if (receipt.status() == Receipt.Status.DUPLICATE) {
            warnings.add(
                    "duplicate",
                    "Not applied again: " + sent.inbound().origin() + ": "
                            + sent.record().agent() + " has had position "
                            + sent.record().position());
        }
        if (receipt.missed() > 0) {
            deadLetters.jump(sent.inbound(), sent.mail(), receipt.missed());
        }
    }

    private void keep(String code, boolean mayHaveActed, Sent sent, String detail) {
        deadLetters.add(code, mayHaveActed, sent.inbound(), sent.mail(), detail);
    }

    private static boolean hasPassed(Receipt receipt) {
        return receipt.status() == Receipt.Status.DUPLICATE
                || receipt.problem() == Problem.NUMBER_REUSED
                || receipt.problem() == Problem.TOO_OLD;
    }

    /** An earlier run's clock may have been ahead. The agent's later records go again too, so that the newest comes last. */
    private void sendAboveLast(Sent sent) {
        client.sources(sent.record().agent()).exceptionally(_ -> List.of()).join().stream()
                .filter(known -> known.source().equals(sent.source()))
                .findAny()
                .ifPresentOrElse(known -> lastNumber = Math.max(lastNumber, known.position()), () -> {
                    lastNumber += leap;
                    leap = Math.min(2 * leap, LONGEST_LEAP);
                });
        List<Sent> again = numbered.values().stream()
                .filter(each -> each.record().agent().equals(sent.record().agent()))
                .toList();
        for (Sent each : again) {
            numbered.remove(each.record().position());
            send(each);
        }
    }

    /** A client learns of a restore only by a call, and no record may come for days. Each name asks another home. */
    private void checkEra() {
        if (System.nanoTime() - eraCheckedAt < ERA_CHECK_NANOS) {
            return;
        }
        eraCheckedAt = System.nanoTime();
        var _ = client.locate("bridge-" + eraChecks++)
                .handle((_, failure) -> {
                    if (failure == null
                            || !(Warnings.rootOf(failure) instanceof HopmailException e
                                    && e.problem() == Problem.TIMEOUT)) {
                        answeredAt = System.nanoTime();
                    }
                    return client;
                })
                .thenCompose(Client::era)
                .thenAccept(present -> execute(() -> requireEra(present)));
    }

    void requireSameEra() {
        requireEra(client.era().join());
    }

    private void requireEra(long present) {
        if (present > era) {
            throw new HopmailException(
                    Problem.WENT_BACK, "the cluster was restored, and may lack records that were settled");
        }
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
        runSettled();
        if (sidings != null) {
            sidings.sendNext();
        }
        warnings.logDue();
    }

    private void runSettled() {
        deadLetters.sync();
        rotation.run();
        if (sidings != null) {
            sidings.sync();
        }
        settled.forEach(Runnable::run);
        settled.clear();
    }

    @Override
    public void close() throws IOException {
        deadLetters.close();
        if (sidings != null) {
            sidings.close();
        }
    }
}
