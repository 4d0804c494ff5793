package dev.hopmail.bench.breaker;

import dev.hopmail.api.Connector;
import dev.hopmail.api.Payload;
import dev.hopmail.bench.wire.Answerer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves a {@link Breaker} over TCP. */
public final class BreakerServer implements AutoCloseable {
    /** A command, and the host that it came from. */
    public record Call(String host, String id, String agent, long incarnation, String device, Payload payload) {
        static Call of(String host, Connector.Command command) {
            return new Call(
                    host, command.id(), command.agent(), command.incarnation(), command.device(), command.payload());
        }

        Connector.Command command() {
            return new Connector.Command(id, agent, incarnation, device, payload, host, null, null);
        }
    }

    /** The network between hosts and the breaker. */
    public interface Route {
        Route PERFECT = (_, _) -> 0;

        /** How long a packet takes, in microseconds, or -1 if it vanishes. */
        long transit(String host, boolean toBreaker);
    }

    private final Breaker breaker;
    private final Route route;
    private final int port;
    private final Answerer<Call, Connector.Result> answerer;

    /** Listens at once. Port 0 takes any free one. */
    public BreakerServer(Breaker breaker, InetSocketAddress address, Route route) throws IOException {
        this.breaker = breaker;
        this.route = route;
        ServerSocket listener = new ServerSocket(address.getPort(), 4096, address.getAddress());
        port = listener.getLocalPort();
        answerer = new Answerer<>(Call.class, Connector.Result.class, listener, _ -> {}, this::answer);
    }

    public int port() {
        return port;
    }

    private Connector.@Nullable Result answer(Call call) throws InterruptedException {
        if (!crosses(call.host(), true)) {
            return null;
        }
        Connector.Result result = breaker.perform(call.command());
        return crosses(call.host(), false) ? result : null;
    }

    private boolean crosses(String host, boolean toBreaker) throws InterruptedException {
        long micros = route.transit(host, toBreaker);
        TimeUnit.MICROSECONDS.sleep(micros);
        return micros >= 0;
    }

    @Override
    public void close() throws IOException {
        answerer.close();
    }
}
