package dev.hopmail.gateway;

import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.node.Identity;
import dev.hopmail.gateway.access.LinkDoor;
import dev.hopmail.gateway.api.Api;
import dev.hopmail.gateway.http.Fields;
import dev.hopmail.gateway.http.Json;
import dev.hopmail.gateway.http.Site;
import dev.hopmail.gateway.status.StatusFeed;
import io.javalin.Javalin;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The console on an operator's own loopback, with that operator's credentials. The browser needs no certificate. */
public final class LocalConsole implements AutoCloseable {
    private static final int SIGN_IN_BYTES = 1024;

    private final LinkDoor door;
    private final Javalin site;

    /** Starts serving on that port, or on a free one for 0. {@code authority} tells its cluster from every other. */
    public LocalConsole(ClientNode client, Identity operator, String authority, int port) {
        this(client, operator, authority, port, StatusFeed.of(client));
    }

    LocalConsole(ClientNode client, Identity operator, String authority, int port, StatusFeed status) {
        door = new LinkDoor(operator, client, InstantSource.system());
        Api api = new Api(door, status, authority, (_, _, _) -> {});
        site = Site.start(InetSocketAddress.createUnresolved("127.0.0.1", port), null, config -> {
            config.routes.before(LinkDoor::checkHost);
            config.routes.post("/sign-in", context -> {
                Fields body = Fields.parse(context.bodyInputStream().readNBytes(SIGN_IN_BYTES), List.of("code"));
                Json.respond(context, 200, Map.of("token", door.redeem(body.text("code"))));
            });
            api.mount(config.routes);
        });
    }

    /** A link that signs one browser in. It replaces the last. */
    public String newLink() {
        return "http://127.0.0.1:" + site.port() + "/#code=" + door.newCode();
    }

    /** Shows a link now, and another after each line of input, until the input ends. */
    public void offerLinks(InputStream in, Consumer<String> show) throws IOException {
        BufferedReader lines = new BufferedReader(new InputStreamReader(in, StandardCharsets.UTF_8));
        do {
            show.accept(newLink());
        } while (lines.readLine() != null);
    }

    @Override
    public void close() {
        site.stop();
    }
}
