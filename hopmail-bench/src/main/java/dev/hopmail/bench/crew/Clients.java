package dev.hopmail.bench.crew;

import dev.hopmail.core.client.ClientNode;
import dev.hopmail.runtime.Hopmail;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.net.ProcessHooks;
import dev.hopmail.runtime.tls.Credentials;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/** A few clients with one identity, which share a load that one client's thread might not carry. */
public final class Clients implements AutoCloseable {
    private final AtomicBoolean open = new AtomicBoolean(true);
    private final Network network;
    private final List<ClientNode> nodes;

    Clients(Path credentials, ProcessHooks faults, List<String> seeds, Duration timeout, int count) {
        network = new Network(Credentials.load(credentials), faults);
        nodes = IntStream.range(0, count)
                .mapToObj(_ -> Hopmail.client(network, seeds, timeout, null))
                .toList();
    }

    public List<ClientNode> all() {
        return nodes;
    }

    /** The same client for the same number. */
    public ClientNode get(int number) {
        return nodes.get(number % nodes.size());
    }

    @Override
    public void close() {
        if (open.getAndSet(false)) {
            nodes.forEach(ClientNode::close);
            network.close();
        }
    }
}
