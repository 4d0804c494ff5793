package dev.hopmail.runtime.fault;

import dev.hopmail.core.node.Observer;
import dev.hopmail.runtime.net.Conduit;
import dev.hopmail.runtime.net.LinkHook;
import dev.hopmail.runtime.net.ProcessHooks;
import dev.hopmail.runtime.net.TlsConnection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The faults in force in one process. */
public final class Faults extends ProcessHooks implements Impairable {
    /** An impairment, with the times until which its cap is used up in each direction. */
    record Rule(Impairment impairment, Set<String> peers, AtomicLong inboundFreeAt, AtomicLong outboundFreeAt) {}

    private final HopTrap trap = new HopTrap();
    private final LongAdder written;
    private final LongAdder read;
    // Replaced whole, so that a link can tell by identity whether anything has changed.
    private volatile Map<Long, Rule> rules = Map.of();

    /** Live faults for a client that runs inside a test. */
    public Faults() {
        this(() -> {});
    }

    Faults(Runnable onReady) {
        this(onReady, new LongAdder(), new LongAdder());
    }

    private Faults(Runnable onReady, LongAdder written, LongAdder read) {
        super(onReady);
        this.written = written;
        this.read = read;
    }

    /** Separate faults for one of many hosts in this process. Its bytes count as the process's. */
    public Faults guest() {
        return new Faults(() -> {}, written, read);
    }

    @Override
    public ProcessHooks apart() {
        return new Faults();
    }

    /** With the trap for hops. */
    @Override
    public Observer observer(@Nullable Path trace) throws IOException {
        Observer inner = trace == null ? Observer.NONE : new TraceWriter(trace);
        return new Observer() {
            @Override
            public void hopReached(HopStep step, Observer.Hop hop) {
                inner.hopReached(step, hop);
                trap.reached(step, hop);
            }

            @Override
            public void turnCommitted(String agent, long incarnation, long turn, String host, byte[] note) {
                inner.turnCommitted(agent, incarnation, turn, host, note);
            }
        };
    }

    @Override
    public synchronized CompletableFuture<Void> impair(long id, Impairment impairment) {
        long now = System.nanoTime();
        Map<Long, Rule> next = new HashMap<>(rules);
        next.put(id, new Rule(impairment, Set.copyOf(impairment.peers()), new AtomicLong(now), new AtomicLong(now)));
        rules = next;
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public synchronized CompletableFuture<Void> heal(long id) {
        Map<Long, Rule> next = new HashMap<>(rules);
        next.remove(id);
        rules = next;
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public LinkHook linkHook() {
        return new ImpairedLinks();
    }

    private final class ImpairedLinks implements LinkHook {
        @Override
        public void countRead(int bytes) {
            read.add(bytes);
        }

        @Override
        public void countWritten(int bytes) {
            written.add(bytes);
        }

        @Override
        public boolean silences(String peer) {
            return rules.values().stream()
                    .anyMatch(rule -> rule.impairment().cut() != Impairment.Cut.NONE
                            && rule.peers().contains(peer));
        }

        @Override
        public Conduit connected(TlsConnection connection, String peer, Conduit.Receiver link) {
            return new Impairer(Faults.this, connection, peer, link);
        }
    }

    public SocketBytes socketBytes() {
        return new SocketBytes(written.sum(), read.sum());
    }

    Map<Long, Rule> rules() {
        return rules;
    }

    HopTrap trap() {
        return trap;
    }
}
