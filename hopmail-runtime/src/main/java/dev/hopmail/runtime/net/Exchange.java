package dev.hopmail.runtime.net;

import dev.hopmail.core.node.Carriage;
import java.util.Map;

/**
 * Carries all that a server's members say to other groups, on links that they share. So they share packets and
 * handshakes too, and a leader's thread is spared the sockets. Each member sees only its own {@link Circuit}s.
 * Thread-safe.
 */
final class Exchange {
    /** Stands in for a group's number, as does the next. */
    static final int MAIL = -2;

    /** Bulk has links of its own, or on a slow network every group's mail would wait behind it. */
    static final int FREIGHT = -3;

    static final byte[] NO_FRAMES = {};

    final String server;
    final Trunks mail;
    final Trunks freight;
    private final Network network;
    volatile Map<String, String> addresses = Map.of();

    Exchange(Network network) {
        this.network = network;
        server = network.credentials().identity().name();
        mail = new Trunks(this, network.loop("exchange", MAIL));
        freight = new Trunks(this, network.loop("freight", FREIGHT));
    }

    void open() {
        mail.open();
        freight.open();
    }

    /** Gives a carriage from that server to its member here. */
    void hand(String from, Carriage carriage) {
        NodeLoop member = network.routeOf(carriage.to());
        if (member != null) {
            member.circuits().post(from, carriage);
        } else if (carriage.frames().length > 0) {
            mail.consign(from, new Carriage(carriage.to(), carriage.from(), NO_FRAMES));
            mail.dispatch();
        }
    }

    /** What was on its way to that server, or from it, may be lost. */
    void lost(String other) {
        network.routes().forEach(loop -> loop.execute(() -> loop.circuits().lost(other)));
    }
}
