package dev.hopmail.core.client;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.client.SourceRecord;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.mail.Digests;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.route.SourceChecks;
import dev.hopmail.core.source.Epoch;
import dev.hopmail.core.source.Sighting;
import dev.hopmail.core.source.SourceLetter;
import dev.hopmail.core.source.SourceMark;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The sources of one client or host. All handles of one name and era share one order for each agent. */
public final class SourceWriters {
    /** Takes records to their agent's depot. The future fails with a {@link HopmailException} on a refusal or a timeout. */
    public interface Carrier {
        CompletableFuture<Answer> carry(String agent, AgentRequest.Ingest ingest);

        /** Records whose call has timed out after that long will be sent again. */
        default void stalled(String source, String agent, long nanos) {}

        /** They wait for an answer no longer. */
        default void unstalled(String source, String agent) {}
    }

    /** Hears of every receipt, on any thread. */
    public interface Observer {
        void ended(String source, SourceRecord record, Receipt receipt);
    }

    /** A record that may be saved only once the position {@code after} has been. */
    public record Following(long after, SourceRecord record) {}

    record Key(String source, long era, String agent) {}

    private record Prepared(Key key, SourceEntry entry, boolean admitted) {}

    private final Env env;
    private final Carrier carrier;
    private final SourceRoom room;
    private final Predicate<Runnable> handOver;
    private final Observer observer;
    private final Map<Key, SourceWriter> writers = new LinkedHashMap<>();
    private volatile BooleanSupplier pause = () -> false;
    private volatile boolean closed;

    /** {@code handOver} runs a task on the node's thread, or says that the node has closed. */
    SourceWriters(Env env, Carrier carrier, ClientPool pool, Predicate<Runnable> handOver) {
        this(env, carrier, new SourceRoom.OfClient(pool), handOver, (_, _, _) -> {});
    }

    private SourceWriters(Env env, Carrier carrier, SourceRoom room, Predicate<Runnable> handOver, Observer observer) {
        this.observer = observer;
        this.env = env;
        this.carrier = carrier;
        this.room = room;
        this.handOver = handOver;
    }

    /** For a node that is no client. Its records may take that much memory, and one agent's half of it. */
    public SourceWriters(Env env, Carrier carrier, long mostBytes, Predicate<Runnable> handOver, Observer observer) {
        this(env, carrier, new SourceRoom.OfHost(mostBytes), handOver, observer);
    }

    /** Makes the caller of a retrying source wait for room. {@code pause} lets a moment pass, or says that this thread may not wait. */
    public void awaitRoomWith(BooleanSupplier pause) {
        this.pause = pause;
    }

    /** From any thread. */
    public Handle open(String name, long era) {
        return new Handle(Limits.checkName("a source's", name), era, SourceOptions.NONE, null);
    }

    /** Ends those records, unsettled, at their next failure. The caller sends no more meanwhile, and keeps their order. From any thread. */
    public void withdraw(String source, long era, String agent) {
        var _ = handOver.test(() -> writer(new Key(source, era, agent)).withdraw());
    }

    /** Ends every record that waits. */
    public void close() {
        closed = true;
        List.copyOf(writers.values()).forEach(writer -> writer.abandon(closed()));
    }

    private static HopmailException closed() {
        return new HopmailException(Problem.TIMEOUT, "its client or host stopped before the record was settled");
    }

    private SourceWriter writer(Key key) {
        return writers.computeIfAbsent(key, _ -> new SourceWriter(env, carrier, key, () -> writers.remove(key)));
    }

    private void enqueue(List<Prepared> all) {
        if (!handOver.test(() -> all.forEach(each -> writer(each.key()).add(each.entry(), room, each.admitted())))) {
            all.forEach(each -> each.entry().fail(closed()));
        }
    }

    private boolean admit(String agent, Payload payload, boolean patient) {
        while (!room.admit(agent, payload)) {
            if (!patient || closed || !pause.getAsBoolean()) {
                return false;
            }
        }
        return true;
    }

    /** The letter has its own bytes, since it is encoded later, when the caller may have used the array for another. */
    private static SourceLetter letterOf(SourceRecord record) {
        Limits.checkName("an agent's", record.agent());
        Payload payload = new Payload(
                record.payload().kind(),
                Limits.checkSize(record.payload()).bytes().clone());
        long micros = record.time() == null
                ? SourceLetter.NO_TIME
                : TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, record.time()));
        SourceLetter letter = new SourceLetter(
                record.position(),
                micros,
                Long.hashCode(Digests.of(payload) + micros),
                payload,
                record.traceparent(),
                false);
        SourceChecks.check(letter);
        return letter;
    }

    /** A source, with its options. Safe for any thread. */
    public final class Handle implements Source {
        private final String name;
        private final long era;
        private final SourceOptions options;
        private final @Nullable Patience patience;

        private Handle(String name, long era, SourceOptions options, @Nullable Patience patience) {
            this.name = name;
            this.era = era;
            this.options = options;
            this.patience = patience;
        }

        @Override
        public Handle neverRestarts() {
            return new Handle(name, era, options.in(Epoch.ONLY), patience);
        }

        @Override
        public Handle boot(String id) {
            return new Handle(name, era, options.in(Epoch.ofBoot(id)), patience);
        }

        @Override
        public Handle epoch(long number) {
            return new Handle(name, era, options.in(Epoch.ofLog(number)), patience);
        }

        @Override
        public Handle counting(long first) {
            return new Handle(name, era, options.counting(first), patience);
        }

        /** For word of a possible gap, which means nothing to an agent that has had no record of the source. */
        public Handle deliveredOnlyAfterJump() {
            return new Handle(name, era, options.deliveredOnlyAfterJump(), patience);
        }

        @Override
        public Handle creating(String type) {
            return new Handle(name, era, options.creating(Limits.checkText("a type's", type)), patience);
        }

        @Override
        public Handle retrying(Patience wanted) {
            return new Handle(name, era, options, wanted);
        }

        @Override
        public CompletableFuture<Receipt> send(SourceRecord record) {
            CompletableFuture<Receipt> sent = new CompletableFuture<>();
            var _ = sendAfter(SourceMark.NONE, record).thenAccept(receipt -> {
                // A host keeps its connectors' dead letters, and a connector must acknowledge those to its device.
                if (room instanceof SourceRoom.OfHost && Source.settles(receipt)) {
                    sent.complete(receipt);
                } else {
                    Futures.settle(sent, receipt);
                }
            });
            return sent;
        }

        /** Sends a record that may be saved only once that position has been. The future gives any receipt, and never fails. */
        public CompletableFuture<Receipt> sendAfter(long after, SourceRecord record) {
            return prepare(after, record, null, patience != null, one -> enqueue(List.of(one)));
        }

        /** As {@link #sendAfter}, for a spool's record. */
        public CompletableFuture<Receipt> sendSpooled(SourceRecord record, @Nullable Sighting sighting) {
            return prepare(SourceMark.NONE, record, sighting, true, one -> enqueue(List.of(one)));
        }

        /** Sends them all in one step, so that they share calls. It never waits for room. */
        public List<CompletableFuture<Receipt>> sendTogether(List<Following> records) {
            List<Prepared> all = new ArrayList<>();
            try {
                return records.stream()
                        .map(each -> prepare(each.after(), each.record(), null, false, all::add))
                        .toList();
            } finally {
                enqueue(all);
            }
        }

        private CompletableFuture<Receipt> prepare(
                long after,
                SourceRecord record,
                @Nullable Sighting sighting,
                boolean waitsForRoom,
                Consumer<Prepared> taker) {
            SourceLetter letter;
            try {
                letter = letterOf(record).with(sighting);
            } catch (IllegalArgumentException e) {
                Receipt invalid = new Receipt(
                        Receipt.Status.REFUSED, record.position(), Problem.INVALID, String.valueOf(e.getMessage()));
                observer.ended(name, record, invalid);
                return CompletableFuture.completedFuture(invalid);
            }
            Key key = new Key(name, era, record.agent());
            CompletableFuture<Receipt> receipt = new CompletableFuture<>();
            boolean admitted = admit(key.agent(), letter.payload(), waitsForRoom);
            Runnable freeRoom = admitted ? () -> room.release(key.agent(), letter.payload()) : () -> {};
            SourceEntry entry = new SourceEntry(record, letter, after, options, patience, freeRoom, (sent, given) -> {
                observer.ended(name, sent, given);
                receipt.complete(given);
            });
            taker.accept(new Prepared(key, entry, admitted));
            return receipt;
        }

        @Override
        public void giveUp(String agent) {
            var _ = handOver.test(() -> writer(new Key(name, era, agent)).giveUp());
        }
    }
}
