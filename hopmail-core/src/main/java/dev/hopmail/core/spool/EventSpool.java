package dev.hopmail.core.spool;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.api.Spool;
import dev.hopmail.core.client.SourceWriters;
import dev.hopmail.core.cluster.DeviceMask;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.source.Change;
import dev.hopmail.core.source.DeviceNames;
import dev.hopmail.core.source.SpoolLife;
import dev.hopmail.core.spool.SpoolQueue.Offer;
import dev.hopmail.core.spool.SpooledEvent.Kind;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A host's spool: it stores its devices' events, and forwards them whenever the cluster can be reached. See journal/spool.md. */
public final class EventSpool {
    private static final int MOST_EVENT_BYTES = 64 << 10;
    private static final int MOST_REPEATS = 16_384;
    private static final int MOST_QUEUES = 4_096;
    private static final long MOST_UNSYNCED_BYTES = 16 << 20;
    private static final int LOADS_AT_ONCE = 4;
    private static final int OFFER_BYTES = 256;
    private static final Instant LATEST = Instant.parse("9999-12-31T00:00:00Z");

    private final SpoolContext context;
    private final Predicate<Runnable> handOver;
    private final SourceWriters sources;
    private final LifeNote life;
    /** The one that had an event longest ago is first. */
    private final SequencedMap<String, SpoolQueue> queues = new LinkedHashMap<>();

    private final Map<Long, Offer> unsynced = new LinkedHashMap<>();
    /** Offers wait here while the folder is first listed. */
    private @Nullable List<Offer> early = new ArrayList<>();

    private @Nullable String unreadable;
    private long unsyncedBytes;
    private long offers;
    private boolean ended;

    /**
     * Makes a spool, which does nothing until it is started.
     *
     * @param sourcePrefix what the host expects before a device's name
     * @param handOver runs a task on the host's thread, or says that the host has ended
     * @param warnings takes a subject and a text, and bounds their rate
     * @param newLife its {@link SpoolLife}, unless that of an earlier process goes on
     */
    public EventSpool(
            Env env,
            SpoolDisk disk,
            String sourcePrefix,
            SpoolHost host,
            Predicate<Runnable> handOver,
            BiConsumer<String, String> warnings,
            long newLife) {
        life = new LifeNote(disk, newLife);
        this.handOver = handOver;
        // The forwarders bound what they hand in.
        sources = new SourceWriters(env, new PacedCarrier(env, host), Long.MAX_VALUE, handOver, (_, _, _) -> {});
        context = new SpoolContext(
                env,
                task -> {
                    var _ = handOver.test(() -> {
                        if (!ended) {
                            task.run();
                        }
                    });
                },
                disk,
                host,
                new SpoolClock(env, host),
                newLife,
                new SpoolContext.Usage(),
                new HeapRoom(),
                new HeapRoom(),
                device -> sources.open(sourcePrefix + device + DeviceNames.SPOOL, 0),
                name -> sources.withdraw(sourcePrefix + name.device() + DeviceNames.SPOOL, 0, name.agent()),
                warnings);
    }

    public void start() {
        var _ = context.disk().list().whenCompleteAsync(this::listed, context.thread());
    }

    private void listed(@Nullable Map<String, Long> sizes, @Nullable Throwable failure) {
        if (sizes == null) {
            unreadable = "its host's spool could not be opened: " + failure;
            context.env().schedule(SpoolContext.RETRY_NANOS, this::start);
        } else {
            unreadable = null;
            Map<String, Map<String, Long>> byQueue = new TreeMap<>();
            sizes.forEach((file, bytes) -> {
                Matcher parts = QueueFiles.FILE.matcher(file);
                if (parts.matches()) {
                    byQueue.computeIfAbsent(parts.group(1), _ -> new TreeMap<>())
                            .put(file, bytes);
                }
            });
            Map<String, String> notes = context.disk().notes();
            notes.entrySet().stream()
                    .filter(note -> !QueueNote.saysAllIsForwarded(note.getValue()))
                    .forEach(note -> byQueue.putIfAbsent(note.getKey(), Map.of()));
            byQueue.keySet().forEach(id -> queues.computeIfAbsent(id, _ -> new SpoolQueue(id, context)));
            queues.forEach((id, queue) ->
                    queue.found(byQueue.getOrDefault(id, Map.of()), notes.get(id), notes.get(id + QueueNote.NEXT)));
            Iterator<SpoolQueue> unread = List.copyOf(queues.values()).iterator();
            IntStream.range(0, LOADS_AT_ONCE).forEach(_ -> loadNext(unread));
        }
        List<Offer> waited = early;
        early = null;
        if (waited != null) {
            waited.forEach(this::route);
        }
    }

    /** A few at a time, so that neither forwarding nor a new event waits until thousands of queues are read. */
    private void loadNext(Iterator<SpoolQueue> unread) {
        if (unread.hasNext()) {
            var _ = unread.next().load().thenRunAsync(() -> loadNext(unread), context.thread());
        }
    }

    /** Its {@link SpoolLife}. */
    public long life() {
        return life.get();
    }

    /** Its host has a session in that era. */
    public void inEra(long era) {
        context.usage().era = era;
        queues.values().forEach(SpoolQueue::checkEra);
    }

    /** From any thread. */
    public Spool of(String device) {
        // Refuses a name that no source could have.
        var _ = context.sources().apply(Limits.checkName("a device's", device));
        return new Handle(device, "");
    }

    /** How many events were lost, of which their agents have no word in the spool yet. */
    public long lost() {
        return context.usage().lost;
    }

    /** The {@link DeviceMask} of the devices that have a backlog. A queue whose files have yet to be read may be any's. */
    public long backlogs() {
        long mask = DeviceMask.NONE;
        for (SpoolQueue queue : queues.values()) {
            if (queue.hasBacklog()) {
                QueueName name = queue.name();
                mask |= name == null ? DeviceMask.ALL : DeviceMask.of(name.device());
            }
        }
        return mask;
    }

    private void offer(Offer offer) {
        if (ended) {
            offer.synced().completeExceptionally(stopped());
            return;
        }
        int bytes = OFFER_BYTES + offer.event().payload().bytes().length;
        long number = offers++;
        unsynced.put(number, offer);
        unsyncedBytes += bytes;
        var _ = offer.synced()
                .whenCompleteAsync(
                        (_, _) -> {
                            unsynced.remove(number);
                            unsyncedBytes -= bytes;
                        },
                        context.thread());
        if (early == null) {
            route(offer);
        } else {
            early.add(offer);
        }
    }

    private void route(Offer offer) {
        String id = offer.event().name().id();
        SpoolQueue queue = queues.get(id);
        if (queue == null && !makeRoomForQueue()) {
            String text = "a spool holds events for at most " + MOST_QUEUES + " pairs of a device and an agent";
            context.warn("queues", "Events are refused, because " + text);
            offer.synced().completeExceptionally(new IllegalStateException(text));
            return;
        } else if (queue == null) {
            queue = new SpoolQueue(id, context);
            if (unreadable == null) {
                queue.found(Map.of(), null, null);
            }
        }
        queues.putLast(id, queue);
        var _ = queue.load();
        if (unreadable != null) {
            queue.lose(offer, unreadable);
        } else if (unsyncedBytes > MOST_UNSYNCED_BYTES) {
            queue.lose(offer, "its host's disk was too slow");
        } else {
            queue.add(offer);
        }
    }

    private boolean makeRoomForQueue() {
        for (Iterator<SpoolQueue> each = queues.values().iterator(); queues.size() >= MOST_QUEUES && each.hasNext(); ) {
            if (each.next().giveBack()) {
                each.remove();
            }
        }
        return queues.size() < MOST_QUEUES;
    }

    private static IllegalStateException stopped() {
        return new IllegalStateException("its host stopped before the event was synced");
    }

    /** On the host's thread, or once that has ended. */
    public void end() {
        ended = true;
        sources.close();
        List.copyOf(unsynced.values()).forEach(offer -> offer.synced().completeExceptionally(stopped()));
    }

    private final class Handle implements Spool {
        private final String device;
        private final String createAs;

        Handle(String device, String createAs) {
            this.device = device;
            this.createAs = createAs;
        }

        @Override
        public CompletableFuture<Void> append(String agent, @Nullable Instant time, Object event) {
            return hand(recordOf(Kind.EVENT, agent, time, event), null, null);
        }

        @Override
        public CompletableFuture<Void> appendOnce(String agent, Instant time, Object event) {
            return hand(recordOf(Kind.UNIQUE_EVENT, agent, time, event), null, null);
        }

        @Override
        public Spool creating(String type) {
            return new Handle(device, Limits.checkText("a type's", type));
        }

        @Override
        public Connection connection(int mostRepeats) {
            DeviceConnection line = new DeviceConnection(
                    Math.min(mostRepeats, MOST_REPEATS), context.env().nanos());
            return new Connection() {
                @Override
                public CompletableFuture<Void> append(String agent, @Nullable Instant time, Object event) {
                    return take(agent, time, event, null);
                }

                @Override
                public CompletableFuture<Void> appendChange(
                        String agent, @Nullable Instant time, Function<@Nullable Instant, Object> reportAt) {
                    return take(agent, time, reportAt.apply(time), micros -> digestOf(reportAt, micros));
                }

                private CompletableFuture<Void> take(
                        String agent, @Nullable Instant time, Object event, @Nullable LongUnaryOperator digestAt) {
                    SpooledEvent checked = recordOf(Kind.EVENT, agent, time, event);
                    Kind kind = line.take(time != null, context.env().nanos());
                    CompletableFuture<Void> synced = hand(checked.as(kind), line, digestAt);
                    var _ = synced.whenComplete(
                            (_, _) -> line.settled(context.env().nanos()));
                    return synced;
                }

                @Override
                public CompletableFuture<Void> missed(String agent, String cause) {
                    return hand(
                            SpooledEvent.notice(Kind.GAP, nameOf(agent), 0, cause, context.micros())
                                    .creating(createAs),
                            null,
                            null);
                }

                @Override
                public void pastRepeats() {
                    line.pastRepeats();
                }

                @Override
                public void stillUp() {
                    line.stillUp(context.env().nanos());
                    context.thread()
                            .execute(() -> queues.values().forEach(queue -> {
                                QueueName name = queue.name();
                                if (name != null && name.device().equals(device)) {
                                    queue.heard(line);
                                }
                            }));
                }
            };
        }

        /** On the host's thread, which a connector's fault must not end. */
        private long digestOf(Function<@Nullable Instant, Object> reportAt, long micros) {
            try {
                Instant time = micros == 0 ? null : Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
                return SpooledEvent.digestOf(micros, Payload.of(reportAt.apply(time)));
            } catch (RuntimeException e) {
                context.warn(
                        "change " + device, "A change of " + device + " cannot be compared with earlier ones: " + e);
                return 0;
            }
        }

        private QueueName nameOf(String agent) {
            return new QueueName(device, Limits.checkName("an agent's", agent));
        }

        private SpooledEvent recordOf(Kind kind, String agent, @Nullable Instant time, Object event) {
            Payload given = Payload.of(event);
            if (given.bytes().length > MOST_EVENT_BYTES) {
                throw new IllegalArgumentException(
                        "a spooled event may have " + MOST_EVENT_BYTES + " bytes, not " + given.bytes().length);
            } else if (time != null && (time.isBefore(Instant.EPOCH) || time.isAfter(LATEST))) {
                throw new IllegalArgumentException("an event's time must be from 1970 to 9999, not " + time);
            }
            long now = context.micros();
            long micros = time == null ? now : TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, time));
            // The connector may use its array for the next event.
            Payload own =
                    Limits.checkSize(new Payload(given.kind(), given.bytes().clone()));
            return new SpooledEvent(kind, 0, 0, micros, now, nameOf(agent), createAs, own, null);
        }

        /** On the host's thread. */
        private SpooledEvent stamped(
                SpooledEvent record, @Nullable DeviceConnection line, @Nullable LongUnaryOperator digestAt) {
            long change = Change.NONE;
            boolean young = line != null
                    && (record.kind().isEarly() || line.isYoung(context.env().nanos()));
            if (digestAt != null) {
                change = Change.of(
                        digestAt.applyAsLong(0),
                        context.process(),
                        young,
                        record.kind().isTimed());
            } else if (record.kind().isUntimed()) {
                change = Change.ofSingle(record.digest(), context.process(), young);
            }
            return record.stamped(
                    new SpooledEvent.Stamp(change, false, context.clock().isChecked()));
        }

        private CompletableFuture<Void> hand(
                SpooledEvent record, @Nullable DeviceConnection line, @Nullable LongUnaryOperator digestAt) {
            CompletableFuture<Void> synced = new CompletableFuture<>();
            return handOver.test(() ->
                            offer(new Offer(ended ? record : stamped(record, line, digestAt), line, digestAt, synced)))
                    ? synced.copy()
                    : CompletableFuture.failedFuture(stopped());
        }
    }
}
