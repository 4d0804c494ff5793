package dev.hopmail.gateway;

import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.Policy;
import dev.hopmail.core.node.Right;
import dev.hopmail.core.supervisor.Watchdog;
import dev.hopmail.gateway.access.CertificateDoor;
import dev.hopmail.gateway.api.Api;
import dev.hopmail.gateway.http.Handlers;
import dev.hopmail.gateway.http.HttpProblem;
import dev.hopmail.gateway.http.Json;
import dev.hopmail.gateway.http.Site;
import dev.hopmail.gateway.metrics.Metrics;
import dev.hopmail.gateway.metrics.OwnMembers;
import dev.hopmail.gateway.signon.SignOnDesk;
import dev.hopmail.gateway.status.Fresh;
import dev.hopmail.gateway.status.StatusFeed;
import dev.hopmail.runtime.Hopmail;
import dev.hopmail.runtime.net.Addresses;
import dev.hopmail.runtime.net.Network;
import io.javalin.Javalin;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A server's HTTPS port: the API, the console, metrics and health. */
public final class Gateway implements AutoCloseable {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);
    /** Short, so that a scrape or a probe is answered even when a member is not. */
    private static final Duration WATCH_TIMEOUT = Duration.ofSeconds(2);

    /** A status costs a depot a pass over its agents, and anyone may probe readiness. */
    private static final Duration MEMBERS_LIFE = Duration.ofSeconds(1);

    private final CertificateDoor door;
    private final ClientNode watcher;
    private final Supplier<OwnMembers> members;
    private final Supplier<Watchdog.@Nullable Verdict> verdicts;
    private final Metrics metrics;
    private final Javalin site;

    private Gateway(
            Network network, String address, List<String> seeds, Supplier<Watchdog.@Nullable Verdict> verdicts) {
        this.verdicts = verdicts;
        String server = network.credentials().identity().name();
        watcher = Hopmail.client(network, seeds, WATCH_TIMEOUT, null);
        // Refusals that wait together share one call.
        Supplier<Optional<Policy>> confirmed = new Fresh<>(Duration.ZERO, System::nanoTime, this::rosterPolicy);
        SignOnDesk signOn = new SignOnDesk(network::policy, confirmed, network.credentials());
        door = new CertificateDoor(
                network::isRevoked,
                network::disowns,
                signOn::bearerOf,
                network::policy,
                confirmed,
                Hopmail.clients(network, seeds, CALL_TIMEOUT));
        members = new Fresh<>(
                MEMBERS_LIFE, System::nanoTime, () -> OwnMembers.ask(watcher, server, network.credentials()));
        metrics = new Metrics(members);
        Api api = new Api(door, StatusFeed.of(watcher), network.credentials().authorityId(), metrics::served);
        site = Site.start(Addresses.parse(address), network.credentials().sslContext(), config -> {
            config.routes.before(context -> {
                // An HTTP client may not ask which servers were removed, so the server itself hangs up.
                if (network.isRevoked(network.credentials().identity())) {
                    Site.hangUp(context);
                }
            });
            api.mount(config.routes);
            signOn.mount(config.routes);
            mountMonitoring(config.routes);
            // Apart from the API, where each caller takes one of the door's few clients.
            Handlers.get(config.routes, "/v1/revoked-servers", context -> {
                door.identify(context);
                Json.respond(context, 200, Map.of("servers", network.serversToShun()));
            });
        });
    }

    /**
     * Starts serving, even if the cluster is not up yet.
     *
     * @param network the server's own, since only a server may act on a client's behalf
     */
    public static Gateway start(
            Network network, String address, List<String> seeds, Supplier<Watchdog.@Nullable Verdict> verdicts) {
        return new Gateway(network, address, seeds, verdicts);
    }

    private Optional<Policy> rosterPolicy() {
        return watcher.confirmedTopology()
                .thenApply(topology -> Optional.of(topology.map().rules()))
                .exceptionally(_ -> Optional.empty())
                .join();
    }

    public int port() {
        return site.port();
    }

    private void mountMonitoring(RoutesConfig routes) {
        Handlers.get(
                routes, "/healthz", context -> Json.respond(context, 200, Map.of("status", liveness(verdicts.get()))));
        Handlers.get(routes, "/readyz", this::readiness);
        Handlers.get(routes, "/metrics", context -> {
            HttpProblem denial = door.denial(door.identify(context), Right.STATUS);
            if (denial != null) {
                throw denial;
            }
            context.contentType(Metrics.CONTENT_TYPE).result(metrics.scrape());
        });
    }

    /** A supervisor restarts a server that fails this. That cures a stuck loop, but would add to a stalled group's trouble. */
    static String liveness(Watchdog.@Nullable Verdict verdict) {
        if (verdict != null && !verdict.stuck().isEmpty()) {
            throw new HttpProblem(503, "stuck", "one of this server's loops has stopped working, so restart it");
        }
        return verdict == null || verdict.stalled().isEmpty() ? "alive" : "commits-stalled";
    }

    /** Anyone may ask, but the causes name servers, so only a client of the cluster hears them. */
    private void readiness(Context context) {
        List<String> obstacles = members.get().obstacles();
        if (!obstacles.isEmpty()) {
            String detail =
                    door.admits(context) ? String.join("; ", obstacles) : "ask with a client certificate to see why";
            throw new HttpProblem(503, "not-ready", detail);
        }
        Json.respond(context, 200, Map.of("status", "ready"));
    }

    @Override
    public void close() {
        site.stop();
        metrics.close();
        watcher.close();
        door.close();
    }
}
