package dev.hopmail.gateway.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.gateway.http.Fields;
import dev.hopmail.gateway.http.HttpProblem;
import io.javalin.http.HandlerType;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Does what {@link MailRoutes} does for one lane, for many at once. Each lane succeeds or fails by itself. A request is
 * refused as a whole only before anything has begun.
 */
final class ManyLanesRoutes {
    static final List<Route> ALL = List.of(
            Route.post("/v1/lanes/open", ManyLanesRoutes::open),
            Route.send(HandlerType.POST, "/v1/lanes/send", ManyLanesRoutes::send),
            Route.post("/v1/lanes/close", ManyLanesRoutes::close));

    private static final int MOST_LANES = 1_000;
    private static final int MOST_MESSAGES = 4_000;

    /** What the route for one lane would have answered. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Result(@Nullable Object answer, @Nullable Map<String, Object> problem) {}

    private ManyLanesRoutes() {}

    private static void open(Call call) {
        Fields body = call.body("sender", "lanes");
        String sender = MailRoutes.sender(call, body);
        List<Fields> lanes = lanes(body, "agent", "ifMatch");
        long era = call.client().era().join();
        answerEach(
                call,
                lanes,
                lane -> MailRoutes.beginOpening(call, era, sender, lane.text("agent"), lane.optionalText("ifMatch")),
                UnaryOperator.identity());
    }

    private static void send(Call call) {
        Fields body = call.body("lanes");
        List<Fields> lanes = lanes(body, "id", "first", "messages");
        int messages = lanes.stream()
                .mapToInt(lane -> lane.objects("messages", Payloads.FIELDS).size())
                .sum();
        body.require(
                messages <= MOST_MESSAGES,
                "lanes",
                "a list with at most " + MOST_MESSAGES + " messages in all, not " + messages);
        answerEach(
                call,
                lanes,
                lane -> MailRoutes.beginBatch(call, MailRoutes.lane(call, lane.text("id")), lane),
                Verdict::explain);
    }

    private static void close(Call call) {
        answerEach(
                call,
                lanes(call.body("lanes"), "id"),
                lane -> call.client().closeLane(MailRoutes.lane(call, lane.text("id"))),
                UnaryOperator.identity());
    }

    private static List<Fields> lanes(Fields body, String... known) {
        List<Fields> lanes = body.objects("lanes", List.of(known));
        body.require(
                !lanes.isEmpty() && lanes.size() <= MOST_LANES,
                "lanes",
                "a list of 1 to " + MOST_LANES + " lanes, not " + lanes.size());
        return lanes;
    }

    private static void answerEach(
            Call call,
            List<Fields> lanes,
            Function<Fields, CompletableFuture<?>> begin,
            UnaryOperator<HttpProblem> explain) {
        // What begin throws is that lane's problem, since the lanes before it are under way.
        List<CompletableFuture<Result>> results = lanes.stream()
                .map(lane -> CompletableFuture.completedFuture(lane)
                        .thenCompose(fields -> begin.apply(fields).thenApply(answer -> new Result(answer, null)))
                        .exceptionally(failure -> new Result(
                                null, explain.apply(HttpProblem.from(failure)).members(null))))
                .toList();
        call.waitSeconds().ifPresent(seconds -> {
            HttpProblem late = HttpProblem.from(
                    new HopmailException(Problem.TIMEOUT, "this lane had no answer within " + seconds + " s"));
            Result unfinished = new Result(null, explain.apply(late).members(null));
            results.forEach(result -> result.completeOnTimeout(unfinished, seconds, TimeUnit.SECONDS));
        });
        call.answer(
                Map.of("results", results.stream().map(CompletableFuture::join).toList()));
    }
}
