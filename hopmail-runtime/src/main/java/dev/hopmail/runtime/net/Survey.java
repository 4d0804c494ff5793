package dev.hopmail.runtime.net;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Node;
import dev.hopmail.core.node.Release;
import dev.hopmail.runtime.tls.Credentials;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Dials servers once, to learn from their greetings which still run below this release's levels. It tells them no level. */
public final class Survey implements Node {
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** What is known of one server. */
    public enum Finding {
        /** Its machine refuses the connection, so nothing listens there. */
        STOPPED,
        /** It runs at a level of this release. */
        ABREAST,
        /** It runs, and may be at a lower level. */
        BEHIND,
        /** It neither greets nor refuses, so it may be running. */
        SILENT
    }

    private final NodeLoop loop;
    private final List<ClusterMap.Server> servers;
    private final Map<String, SocketLink> links = new HashMap<>();
    private final CompletableFuture<Map<String, Finding>> result = new CompletableFuture<>();

    private Survey(NodeLoop loop, List<ClusterMap.Server> servers) {
        this.loop = loop;
        this.servers = servers;
    }

    /** By the servers' names. It waits for at most the time that a link may take to open. */
    public static Map<String, Finding> of(Credentials own, boolean drill, List<ClusterMap.Server> servers) {
        // A network of its own has no level or era to pass on, and keeps none that it hears.
        try (Network network = new Network(own)) {
            if (drill) {
                network.eras().joinDrill();
            }
            Survey survey = new Survey(network.loop("survey"), servers);
            survey.loop.start(survey);
            return survey.result.join();
        }
    }

    @Override
    public void start() {
        servers.forEach(server ->
                links.put(server.name(), (SocketLink) loop.connect(server.name(), server.address(), Link.SUPERVISOR)));
        loop.schedule(TimeUnit.SECONDS.toNanos(Network.SETUP_SECONDS), this::finish);
        loop.every(LOOK_NANOS, () -> {
            if (links.values().stream().allMatch(link -> link.welcomed() || link.ended())) {
                finish();
            }
        });
    }

    private void finish() {
        Map<String, Finding> findings = new HashMap<>();
        links.forEach((server, link) -> findings.put(server, findingOf(link)));
        result.complete(findings);
    }

    private static Finding findingOf(SocketLink link) {
        Greeting.Standing theirs = link.standing;
        if (theirs != null) {
            int level = Math.max(theirs.level(), theirs.release().oldest());
            return level < Release.CURRENT.oldest() ? Finding.BEHIND : Finding.ABREAST;
        }
        return link.nobodyListens ? Finding.STOPPED : Finding.SILENT;
    }

    @Override
    public void receive(Link link, Frame frame) {}

    @Override
    public void closed(Link link) {}
}
