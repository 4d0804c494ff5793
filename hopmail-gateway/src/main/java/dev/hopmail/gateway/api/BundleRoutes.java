package dev.hopmail.gateway.api;

import dev.hopmail.client.CanaryPlan;
import dev.hopmail.client.CanaryStatus;
import dev.hopmail.core.roster.protocol.Bundle;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.gateway.api.EntityTags.Subject;
import dev.hopmail.runtime.bundle.Bundles;
import dev.hopmail.runtime.bundle.Canaries;
import dev.hopmail.runtime.bundle.Jars;
import dev.hopmail.runtime.operate.Operator;
import io.javalin.http.HandlerType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Deploying agents' code, at once or as a canary, and rolling it back. */
final class BundleRoutes {
    static final List<Route> ALL = List.of(
            Route.get("/v1/bundles", BundleRoutes::list),
            upload("/v1/bundles", BundleRoutes::deploy, "name", "dropTypes", "dropSteps"),
            upload(
                    "/v1/canaries",
                    BundleRoutes::startCanary,
                    "name",
                    "shares",
                    "soakSeconds",
                    "turns",
                    "maxPaused",
                    "maxRejectedPercent",
                    "unchecked"),
            Route.bareOrder(
                    "/v1/canaries/{id}/promote",
                    call -> call.answer(canaries(call).promote(canaryId(call)))),
            Route.bareOrder(
                    "/v1/canaries/{id}/withdraw",
                    call -> call.answer(canaries(call).withdraw(canaryId(call)))),
            Route.bareOrder("/v1/bundles/{version}/activate", BundleRoutes::activate, "dropSteps"));

    record Shelf(
            long active,
            long previous,
            long staged,
            @Nullable CanaryStatus canary,
            List<Stored> bundles) {}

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

    private interface JarOrder {
        void give(Path jar, String name, Operator operator) throws IOException;
    }

    private static Route upload(String path, Consumer<Call> handler, String... query) {
        return new Route(HandlerType.POST, path, List.of(query), Bundle.MAX_BYTES, false, true, handler).needingTag();
    }

    private static void list(Call call) {
        CompletableFuture<Long> count = call.client().rosterOrders();
        RosterAnswer.Bundles shelf = new Bundles(call.client()).list();
        call.offerTag(Subject.CLUSTER, count.join());
        answer(call, shelf);
    }

    private static void deploy(Call call) {
        boolean dropTypes = call.queryFlag("dropTypes", false);
        boolean dropSteps = call.queryFlag("dropSteps", false);
        withJar(
                call,
                (jar, name, operator) -> answer(
                        call,
                        new Bundles(call.client(), operator)
                                .dropSteps(dropSteps)
                                .deploy(jar, name, dropTypes)));
    }

    private static void startCanary(Call call) {
        List<String> shares = words(call.query("shares"));
        if (!shares.stream().allMatch(share -> share.matches("[0-9]{1,3}"))) {
            throw new IllegalArgumentException("shares must be whole percentages, such as 1,10,50");
        }
        CanaryPlan plan = new CanaryPlan(
                        shares.stream().map(Integer::valueOf).toList(),
                        call.queryNumber("soakSeconds", CanaryPlan.DEFAULT_SOAK_SECONDS, Integer.MAX_VALUE),
                        call.queryNumber("turns", CanaryPlan.DEFAULT_TURNS, Integer.MAX_VALUE),
                        call.queryNumber("maxPaused", 0, 0, Integer.MAX_VALUE),
                        call.queryNumber("maxRejectedPercent", 0, 0, 100))
                .checked();
        withJar(
                call,
                (jar, name, operator) -> call.answer(
                        new Canaries(call.client(), operator).start(jar, name, plan, words(call.query("unchecked")))));
    }

    private static List<String> words(String list) {
        return Arrays.stream(list.split(",")).filter(word -> !word.isEmpty()).toList();
    }

    private static Canaries canaries(Call call) {
        return new Canaries(call.client(), call.operator());
    }

    private static long canaryId(Call call) {
        return call.pathNumber("id", 1, Long.MAX_VALUE);
    }

    private static void withJar(Call call, JarOrder order) {
        String name = call.query("name").isEmpty() ? "bundle.jar" : call.query("name");

        try {
            Path jar = Files.createTempFile("hopmail-upload", ".jar");
            try {
                call.saveBody(jar);
                order.give(jar, name, call.operator(Jars.sha256(jar)));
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
                new Bundles(call.client(), call.operator())
                        .dropSteps(call.queryFlag("dropSteps", false))
                        .activate(call.pathNumber("version", 0, Integer.MAX_VALUE)));
    }

    private static void answer(Call call, RosterAnswer.Bundles shelf) {
        call.answer(new Shelf(
                shelf.active(),
                shelf.previous(),
                shelf.staged(),
                shelf.canary(),
                shelf.bundles().stream().map(Stored::of).toList()));
    }
}
