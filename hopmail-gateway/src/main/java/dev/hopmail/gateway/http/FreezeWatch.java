package dev.hopmail.gateway.http;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.component.AbstractLifeCycle;

/**
 * Knows which connections were open while this process stood still. A request may have lain in one of them until its
 * caller gave up. Under TLS none can have lain in a later one, since a handshake needs both sides. Without it,
 * the kernel may have accepted a connection that this process sees only afterwards.
 */
final class FreezeWatch extends AbstractLifeCycle {
    static final Duration FREEZE = Duration.ofSeconds(3);
    private static final Duration TICK = Duration.ofMillis(250);
    private static final Duration ACCEPTING = Duration.ofSeconds(2);

    private final Connector connector;
    private final LongSupplier nanos;
    private final Set<EndPoint> frozen = new HashSet<>();
    private long lookedAt;
    private long suspectUntil;

    FreezeWatch(Connector connector, LongSupplier nanos) {
        this.connector = connector;
        this.nanos = nanos;
        this.lookedAt = nanos.getAsLong();
        this.suspectUntil = lookedAt - 1;
    }

    @Override
    protected void doStart() {
        tick();
    }

    private void tick() {
        look();
        var _ = connector.getScheduler().schedule(this::tick, TICK);
    }

    private synchronized void look() {
        long now = nanos.getAsLong();
        if (now - lookedAt >= FREEZE.toNanos()) {
            boolean tls = connector.getConnectionFactory(SslConnectionFactory.class) != null;
            suspectUntil = now + (tls ? 0 : ACCEPTING.toNanos());
        }
        if (suspectUntil - now >= 0) {
            frozen.addAll(connector.getConnectedEndPoints());
        }
        lookedAt = now;
        frozen.removeIf(endPoint -> !endPoint.isOpen());
    }

    synchronized boolean wasFrozen(EndPoint endPoint) {
        // After a freeze, a request's thread may run before the next tick.
        look();
        return frozen.contains(endPoint instanceof EndPoint.Wrapper tls ? tls.unwrap() : endPoint);
    }
}
