package dev.hopmail.core.host;

import dev.hopmail.api.Connector;
import dev.hopmail.api.Limits;
import dev.hopmail.api.Spool;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.client.SourceRecord;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.client.SourceWriters;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.source.Declaration;
import dev.hopmail.core.source.DeviceNames;
import dev.hopmail.core.source.SpoolLife;
import dev.hopmail.core.spool.EventSpool;
import dev.hopmail.core.spool.SpoolDisk;
import dev.hopmail.core.spool.SpoolHost;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries the events of a host's connectors over its uplink, as a client's sources are carried. Only the spool keeps any that its device may forget. */
final class Inlets {
    private static final Logger LOG = LoggerFactory.getLogger(Inlets.class);
    private static final long MOST_WAITING_BYTES = 16 << 20;
    private static final long MOST_BACKLOG_BYTES = 256 << 10;
    private static final long PATIENCE_NANOS = 2_000_000_000;
    /** For a line of 32 kbit/s. */
    private static final long PATIENCE_NANOS_A_BYTE = 250_000;

    private static final long WARNING_GAP_NANOS = 10_000_000_000L;
    private static final int WARNINGS_A_GAP = 100;

    private final Env env;
    private final String host;
    private final Map<String, Connector> connectors;
    private final Map<Long, CompletableFuture<Answer>> pending = new LinkedHashMap<>();
    /** Handed over by other threads. They must run even if the host's thread ends first, so that every record has a receipt. */
    private final Queue<Runnable> handed = new ConcurrentLinkedQueue<>();

    private final Map<String, String> connectorOf = new ConcurrentHashMap<>();
    /** By source, the events that were unsettled when the host stopped. */
    private final Map<String, Long> dropped = new ConcurrentHashMap<>();

    private final Set<String> unreachable = new ConcurrentSkipListSet<>();
    private final Set<String> warned = new HashSet<>();
    private final SourceWriters sources;
    private final EventSpool spool;
    private @Nullable Link uplink;
    /** That of its first session. A host that starts without the cluster may know none. */
    private long era;

    private long calls;
    private long unlogged;
    private String lastUnlogged = "";
    private boolean started;
    private boolean ended;
    private volatile boolean stopping;

    Inlets(
            Env env,
            String host,
            Map<String, Connector> connectors,
            SpoolDisk disk,
            DepotClock clock,
            BooleanSupplier inSession,
            long boot) {
        this.env = env;
        this.host = host;
        this.connectors = new TreeMap<>(connectors);
        this.sources = new SourceWriters(env, this::carry, MOST_WAITING_BYTES, this::handOver, this::report);
        SpoolHost forSpool = new SpoolHost() {
            @Override
            public CompletableFuture<Answer> carry(String agent, AgentRequest.Ingest ingest) {
                boolean known = uplink == null || Feature.EVENT_TAILS.existsAt(uplink.level());
                return Inlets.this.carry(agent, known ? withLife(ingest) : withoutSightings(ingest));
            }

            @Override
            public long micros() {
                return clock.micros();
            }

            @Override
            public boolean hasCheckedClock() {
                return clock.settled();
            }

            @Override
            public boolean inSession() {
                return inSession.getAsBoolean();
            }

            @Override
            public boolean hasUplink() {
                return uplink != null;
            }
        };
        this.spool =
                new EventSpool(env, disk, host + "/spool/", forSpool, this::handOver, this::warn, SpoolLife.of(boot));
    }

    /** Before any session, so that a host that is cut off listens to its devices. */
    void start() {
        started = true;
        spool.start();
        connectors.forEach((name, connector) -> connector.start(new Connector.Inlet() {
            @Override
            public String host() {
                return host;
            }

            @Override
            public Source source(String device) {
                claim(device, name);
                return sources.open(host + "/" + name + "/" + device, 0).retrying(Inlets.this::keepsTrying);
            }

            @Override
            public Spool spool(String device) {
                claim(device, name);
                return spool.of(device);
            }

            @Override
            public void reachable(String device, boolean now) {
                Limits.checkName("a device's", device);
                var _ = now ? unreachable.remove(device) : unreachable.add(device);
            }
        }));
    }

    private void claim(String device, String connector) {
        String other = connectorOf.putIfAbsent(device, connector);
        if (other != null && !other.equals(connector)) {
            throw new IllegalArgumentException("the connectors " + other + " and " + connector
                    + " both report a device named " + device + "; give each device a name of its own");
        }
    }

    void sessionBegan(@Nullable Link link) {
        uplink = link;
        era = era == 0 ? env.eras().own().number() : era;
        spool.inEra(era);
        List.copyOf(pending.keySet()).forEach(this::expire);
    }

    /** As {@link EventSpool#backlogs}. */
    long backlogs() {
        return spool.backlogs();
    }

    /** As {@link EventSpool#lost}. */
    long eventsLost() {
        return spool.lost();
    }

    /** Names a few of the devices that their connectors cannot reach. It is empty if there is none. */
    String unreachable() {
        return unreachable.isEmpty() ? "" : Names.summary(List.copyOf(unreachable));
    }

    /** Its {@link SpoolLife}, as far as the cluster may hear of one. */
    long spoolLife() {
        return connectors.isEmpty() || !env.levels().has(Feature.KNOWN_SPOOLS) ? SpoolLife.NONE : spool.life();
    }

    private AgentRequest.Ingest withLife(AgentRequest.Ingest ingest) {
        Declaration declared = ingest.declaration();
        return declared.onlyAfterJump() ? ingest.as(ingest.source(), declared.inLife(spoolLife())) : ingest;
    }

    private static AgentRequest.Ingest withoutSightings(AgentRequest.Ingest ingest) {
        return new AgentRequest.Ingest(
                ingest.source(),
                ingest.era(),
                ingest.after(),
                ingest.createAs(),
                ingest.byAdmin(),
                ingest.letters().stream().map(letter -> letter.with(null)).toList(),
                ingest.byHost(),
                ingest.declared());
    }

    private synchronized boolean handOver(Runnable task) {
        if (!ended) {
            handed.add(task);
            env.execute(this::runHanded);
        }
        return !ended;
    }

    private void runHanded() {
        for (Runnable task = handed.poll(); task != null; task = handed.poll()) {
            task.run();
        }
    }

    private CompletableFuture<Answer> carry(String agent, AgentRequest.Ingest ingest) {
        if (uplink == null || uplink.backlogBytes() > MOST_BACKLOG_BYTES) {
            return CompletableFuture.failedFuture(
                    new HopmailException(Problem.OVERLOADED, "this host's uplink is down or busy"));
        }
        long id = ++calls;
        CompletableFuture<Answer> answer = new CompletableFuture<>();
        pending.put(id, answer);
        env.schedule(
                PATIENCE_NANOS + PATIENCE_NANOS_A_BYTE * (uplink.backlogBytes() + ingest.bytes()), () -> expire(id));
        uplink.send(new CallFrame.Call(id, new AgentRequest.ToAgent(agent, 0, named(ingest.inEra(era))), null));
        return answer;
    }

    /** Writers know a device as {@code HOST/CONNECTOR/DEVICE}, which is also its source's name in marks from before level 8. */
    private static AgentRequest.Ingest named(AgentRequest.Ingest ingest) {

        Declaration declared = ingest.declared();
        return ingest.as(deviceSource(ingest.source()), declared == null ? null : declared.formerly(ingest.source()));
    }

    private static String deviceSource(String formerName) {
        return DeviceNames.sourceOf(formerName.split("/", 3)[2]);
    }

    void sessionEnded() {
        uplink = null;
    }

    void answered(CallFrame.Return returned) {
        CompletableFuture<Answer> waiting = pending.remove(returned.id());
        Answer answer = returned.answer() instanceof AgentAnswer.CopyRefused copy ? copy.refusal() : returned.answer();
        if (waiting != null && answer instanceof ServerAnswer.Refused refusal) {
            waiting.completeExceptionally(new HopmailException(refusal.problem(), refusal.detail()));
        } else if (waiting != null) {
            waiting.complete(answer);
        }
    }

    private void expire(long id) {
        answered(CallFrame.Return.of(id, new ServerAnswer.Refused(Problem.TIMEOUT, "no answer came")));
    }

    private boolean keepsTrying(SourceRecord record, Receipt failure) {
        warn(String.valueOf(failure.problem()), "Events for " + record.agent() + " wait: " + failure.detail());
        return true;
    }

    /** Its connector may not look at receipts. From any thread. */
    private void report(String source, SourceRecord event, Receipt receipt) {
        String device = deviceSource(source);
        if (receipt.status() == Receipt.Status.SAVED && receipt.missed() == 0) {
            return;
        }
        String text = receipt.missed() > 0
                ? "The counter of " + device + " has jumped: " + receipt.detail()
                : "Event " + event.position() + " of " + device + " was not delivered to " + event.agent() + ": "
                        + (receipt.detail().isEmpty() ? "it has had that one" : receipt.detail());
        String subject =
                device + " " + receipt.problem() + " " + receipt.detail().isEmpty();
        if (stopping && !Source.settles(receipt)) {
            dropped.merge(device, 1L, Long::sum);
        }
        var _ = handOver(() -> warn(subject, text));
    }

    private void warn(String subject, String text) {
        if (warned.isEmpty()) {
            env.schedule(WARNING_GAP_NANOS, this::endWarningGap);
        }
        if (warned.size() < WARNINGS_A_GAP && warned.add(subject)) {
            LOG.warn("{}", text);
        } else {
            unlogged++;
            lastUnlogged = text;
        }
    }

    private void endWarningGap() {
        if (unlogged > 0) {
            LOG.warn("{} more warnings of events were left out. The last: {}", unlogged, lastUnlogged);
        }
        unlogged = 0;
        warned.clear();
    }

    /** On the host's thread, or once that has ended. */
    void end() {
        synchronized (this) {
            if (ended) {
                return;
            }
            ended = true;
        }
        stopping = true;
        runHanded();
        sources.close();
        spool.end();
        new TreeMap<>(dropped)
                .forEach((source, count) -> LOG.warn(
                        "This host stops with {} events of {} that may not be saved. They are lost unless the device reports them again",
                        count,
                        source));
        if (started) {
            connectors.values().forEach(Connector::stop);
        }
    }
}
