package dev.hopmail.bench.breaker;

import dev.hopmail.api.Connector;
import dev.hopmail.bench.wire.TaskCaller;
import dev.hopmail.core.cluster.Names;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** A host's way to a {@link BreakerServer}. */
public final class BreakerConnector implements Connector {
    public static final String NAME = "breaker";

    private static final int TIMEOUT_MILLIS = 2_000;
    /** Each connection takes one of the coordinator's files, and a large fleet has more hosts than it may open. */
    private static final Executor AFTER_A_LULL =
            CompletableFuture.delayedExecutor(TIMEOUT_MILLIS * 3 / 2, TimeUnit.MILLISECONDS, Runnable::run);

    private final String host;
    private final AtomicLong commands = new AtomicLong();
    private final TaskCaller<BreakerServer.Call, Result> caller;

    /** Connects to the setting {@code address} on first use. The setting {@code host} names the host that runs this. */
    public BreakerConnector(Map<String, String> settings) {
        host = settings.getOrDefault("host", "");
        String address = Names.checkAddress(settings.getOrDefault("address", ""));
        caller = new TaskCaller<>(BreakerServer.Call.class, Result.class, "the breaker", () -> {
            Socket socket = new Socket();
            socket.connect(new InetSocketAddress(Names.hostOf(address), Names.portOf(address)), TIMEOUT_MILLIS);
            return socket;
        });
    }

    /** The flags that give a host this connector. */
    public static List<String> hostArguments(String host, String address) {
        return List.of(
                "--connector", NAME + ".class=" + BreakerConnector.class.getName(),
                "--connector", NAME + ".address=" + address,
                "--connector", NAME + ".host=" + host);
    }

    @Override
    public boolean storesIds() {
        return true;
    }

    @Override
    public boolean shared() {
        return true;
    }

    @Override
    public CompletableFuture<Result> perform(Command command) {
        long number = commands.incrementAndGet();
        AFTER_A_LULL.execute(() -> {
            if (commands.get() == number) {
                var _ = caller.hangUpIfIdle();
            }
        });
        return caller.call(BreakerServer.Call.of(host, command)).orTimeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }
}
