package dev.hopmail.gateway.api;

import dev.hopmail.core.node.Identity;
import dev.hopmail.core.roster.Bundle;
import dev.hopmail.core.roster.RosterAnswer;
import dev.hopmail.gateway.api.EntityTags.Subject;
import dev.hopmail.runtime.bundle.Bundles;
import dev.hopmail.runtime.bundle.Jars;
import io.javalin.http.HandlerType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Deploying agents' code, and rolling it back. */
final class BundleRoutes {
    static final List<Route> ALL = List.of(
            Route.get("/v1/bundles", BundleRoutes::list),
            new Route(
                            HandlerType.POST,
                            "/v1/bundles",
                            List.of("name", "dropTypes"),
                            Identity.Role.ADMIN,
                            Bundle.MAX_BYTES,
                            false,
                            BundleRoutes::deploy)
                    .needingTag(),
            Route.order("/v1/bundles/{version}/activate", BundleRoutes::activate));

    record Shelf(long active, long previous, long staged, List<Stored> bundles) {}

    record Stored(
            long version,
            String name,
            String sha256,
            int bytes,
            List<String> agentTypes,
            Instant time,
            String operator) {
        static Stored of(Bundle bundle) {
            return new Stored(
                    bundle.version(),
                    bundle.name(),
                    bundle.sha256(),
                    bundle.bytes(),
                    bundle.agentTypes(),
                    AgentView.time(bundle.micros()),
                    bundle.operator());
        }
    }

    private BundleRoutes() {}

    private static void list(Call call) {
        CompletableFuture<Long> count = call.client().rosterOrders();
        RosterAnswer.Bundles shelf = new Bundles(call.client()).list();
        call.offerTag(Subject.CLUSTER, count.join());
        answer(call, shelf);
    }

    private static void deploy(Call call) {
        String name = call.query("name").isEmpty() ? "bundle.jar" : call.query("name");
        boolean dropTypes = call.queryFlag("dropTypes", false);
        try {
            Path jar = Files.createTempFile("hopmail-upload", ".jar");
            try {
                call.saveBody(jar);
                answer(call, new Bundles(call.client(), call.operator(Jars.sha256(jar))).deploy(jar, name, dropTypes));
            } finally {
                Files.delete(jar);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void activate(Call call) {
        answer(
                call,
                new Bundles(call.client(), call.operator()).activate(call.pathNumber("version", 0, Integer.MAX_VALUE)));
    }

    private static void answer(Call call, RosterAnswer.Bundles shelf) {
        call.answer(new Shelf(
                shelf.active(),
                shelf.previous(),
                shelf.staged(),
                shelf.bundles().stream().map(Stored::of).toList()));
    }
}
