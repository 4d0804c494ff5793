package dev.hopmail.gateway.api;

import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.client.Problem;
import dev.hopmail.gateway.http.Fields;
import dev.hopmail.gateway.http.HttpProblem;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** Devices that operators have put off limits. None of these needs a tag, so an emergency stop needs no roster. */
final class HoldRoutes {
    private static final Duration WAIT = Duration.ofSeconds(5);

    static final List<Route> ALL = List.of(
            Route.get("/v1/holds", HoldRoutes::list),
            Route.post("/v1/holds", HoldRoutes::place),
            Route.delete("/v1/holds/{id}", HoldRoutes::release, "era"));

    record Released(List<Integer> depotsUnconfirmed) {}

    private HoldRoutes() {}

    private static void list(Call call) {
        call.answer(HoldViews.of(call.await(call.client().knownHolds())));
    }

    private static void place(Call call) {
        Fields body = call.body("device", "host", "region", "all", "person", "reason");
        HoldScope scope =
                HoldScope.of(body.optionalText("region"), body.optionalText("host"), body.optionalText("device"));
        body.require(
                (body.has("all") && body.bool("all")) == scope.equals(HoldScope.EVERYTHING),
                "all",
                "true if, and only if, no device, host or region is given");
        HoldStatus status = call.client()
                .hold(
                        Long.toHexString(call.token("hold")),
                        scope,
                        Objects.requireNonNullElse(body.optionalText("person"), ""),
                        body.text("reason"),
                        WAIT)
                .join();
        call.answer(status.inForce() ? 200 : 202, HoldViews.whole(status));
    }

    private static void release(Call call) {
        String id = call.context().pathParam("id");
        String era = call.query("era");
        // No other id is ever used again, so only this one could be released by a late copy of an earlier request.
        if (era.isEmpty() && id.equals(Hold.RESTORE)) {
            throw HttpProblem.invalid("to release a restore's stop, add ?era= with the answer of GET /v1/era");
        } else if (!era.isEmpty() && !era.equals(call.client().era().join().toString())) {
            throw HttpProblem.of(
                    Problem.CONFLICT,
                    "that is not the cluster's era. If it has been restored again, review the holds again");
        }
        call.answer(new Released(call.client().releaseHold(id).join()));
    }
}
