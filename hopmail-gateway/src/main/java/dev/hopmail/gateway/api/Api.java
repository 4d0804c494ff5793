package dev.hopmail.gateway.api;

import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Right;
import dev.hopmail.gateway.access.Door;
import dev.hopmail.gateway.http.Allowance;
import dev.hopmail.gateway.http.Handlers;
import dev.hopmail.gateway.http.HttpProblem;
import dev.hopmail.gateway.status.StatusFeed;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.javalin.http.Header;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Every route under {@code /v1}, and what happens before and after each. */
public final class Api {
    /** Hears of each request once it is answered. */
    public interface Meter {
        void served(String route, int status, long nanos);
    }

    private final Door door;
    private final Meter meter;
    private final List<Route> routes;
    private final Allowance allowance = new Allowance();

    public Api(Door door, StatusFeed status, String authority, Meter meter) {
        this.door = door;
        this.meter = meter;
        this.routes = routes(status, authority);
    }

    public static List<Route> routes(StatusFeed status, String authority) {
        return Stream.of(
                        AgentRoutes.ALL,
                        ApprovalRoutes.ALL,
                        AuditRoutes.ALL,
                        BroadcastRoutes.ALL,
                        FailureRoutes.ALL,
                        FeedRoutes.ALL,
                        HoldRoutes.ALL,
                        LockRoutes.ALL,
                        MailRoutes.ALL,
                        ManyLanesRoutes.ALL,
                        SourceRoutes.ALL,
                        ClusterRoutes.all(status),
                        RightRoutes.all(authority),
                        BundleRoutes.ALL,
                        DeviceRoutes.ALL,
                        UpgradeRoutes.ALL)
                .flatMap(List::stream)
                .toList();
    }

    public void mount(RoutesConfig config) {
        for (Route route : routes) {
            Right right = RouteRights.of(route).orElse(Right.RECOVER);
            Handlers.add(config, route.method(), route.path(), context -> serve(route, right, context));
        }
    }

    private void serve(Route route, Right right, Context context) {
        long start = System.nanoTime();
        try {
            Identity caller = door.identify(context);
            checkQuery(route, context);
            try (Allowance.Share share = allowance.admit(context, caller.name(), route.bodyBytes())) {
                HttpProblem denial = door.denial(caller, right);
                if (denial != null) {
                    share.discardBody();
                    throw denial;
                }
                if (ignoresTag(route, context)) {
                    share.discardBody();
                    throw HttpProblem.invalid("this route takes no If-Match header, so leave it out");
                }
                route.handler().accept(new Call(context, door, caller, door.clientFor(caller), share));
            }
        } catch (RuntimeException failure) {
            HttpProblem problem = HttpProblem.from(failure);
            (route.sends() ? Verdict.explain(problem) : problem).respond(context);
        }
        meter.served(route.method() + " " + route.path(), context.statusCode(), System.nanoTime() - start);
    }

    /** Its caller would think that the request cannot act late. */
    private static boolean ignoresTag(Route route, Context context) {
        return !route.takesTag()
                && !route.method().equals(HandlerType.GET)
                && EntityTags.opaque(context.header(Header.IF_MATCH)) != null;
    }

    private static void checkQuery(Route route, Context context) {
        try {
            // Javalin would leave out a parameter that it cannot decode.
            var _ = URLDecoder.decode(Objects.requireNonNullElse(context.queryString(), ""), StandardCharsets.UTF_8);
        } catch (IllegalArgumentException e) {
            throw HttpProblem.invalid("the query has a % that begins no escape; write a percent sign as %25");
        }
        for (String name : context.queryParamMap().keySet()) {
            if (!route.query().contains(name)) {
                String known = route.query().isEmpty() ? "none" : String.join(", ", route.query());
                throw HttpProblem.invalid("unknown query parameter \"" + name + "\"; this route takes " + known);
            }
            if (!name.equals("tag") && context.queryParams(name).size() > 1) {
                throw HttpProblem.invalid("the query parameter \"" + name + "\" is given twice; give it once");
            }
        }
    }
}
