package dev.hopmail.gateway.api;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.client.Diagnosis;
import dev.hopmail.client.Failure;
import dev.hopmail.core.store.Footprint;
import dev.hopmail.gateway.http.Fields;
import dev.hopmail.runtime.operate.Retries;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Why an agent is stuck, and the ways to free it. */
final class FailureRoutes {
    static final List<Route> ALL = List.of(
            Route.get("/v1/agents/{agent}/diagnosis", FailureRoutes::diagnose),
            Route.get("/v1/agents/{agent}/failures/{id}", FailureRoutes::read),
            Route.post("/v1/agents/{agent}/retry", FailureRoutes::retry),
            Route.post(
                    "/v1/agents/{agent}/skip", call -> call.finish(call.client().skip(call.agent(), id(call)))),
            Route.post(
                    "/v1/agents/{agent}/resend",
                    call -> call.finish(call.client().resend(call.agent(), id(call)))),
            Route.post("/v1/retry", FailureRoutes::retryMany));

    record FailureView(
            String id, String what, int bytes, @Nullable Map<String, Object> content, String error) {
        static FailureView of(Failure failure) {
            return new FailureView(
                    failure.id(), failure.what(), failure.bytes(), written(failure.content()), failure.error());
        }
    }

    record TimerView(String name, Instant due) {}

    record CommandView(String effect, int bytes, @Nullable Map<String, Object> content) {}

    record SkippedView(FailureView failure, Instant time, String operator, boolean resendable) {}

    record DiagnosisView(
            @Nullable FailureView failure,
            List<TimerView> timers,
            List<Diagnosis.Receiver> receivers,
            List<CommandView> commands,
            List<SkippedView> skipped) {}

    private FailureRoutes() {}

    private static @Nullable Map<String, Object> written(@Nullable Payload content) {
        return content == null ? null : Payloads.write(content);
    }

    private static String id(Call call) {
        Fields body = call.body("id");
        body.require(body.has("id"), "id", "the id of the failure, from the agent's diagnosis");
        return Limits.checkText("a failure's", body.text("id"));
    }

    private static void diagnose(Call call) {
        Diagnosis found = call.await(
                call.client().diagnose(call.agent()),
                diagnosis -> diagnosis.commands().stream()
                        .mapToLong(command -> Footprint.ITEM + Payloads.bytes(command.content()))
                        .sum());
        call.answer(new DiagnosisView(
                found.failure() == null ? null : FailureView.of(found.failure()),
                found.timers().stream()
                        .map(timer -> new TimerView(timer.name(), AgentView.time(timer.dueMicros())))
                        .toList(),
                found.receivers(),
                found.commands().stream()
                        .map(command -> new CommandView(command.effect(), command.bytes(), written(command.content())))
                        .toList(),
                found.skipped().stream()
                        .map(each -> new SkippedView(
                                FailureView.of(each.failure()),
                                AgentView.time(each.micros()),
                                each.operator(),
                                each.resendable()))
                        .toList()));
    }

    private static void read(Call call) {
        call.answer(FailureView.of(call.await(
                call.client().failure(call.agent(), call.context().pathParam("id")),
                failure -> Payloads.bytes(failure.content()))));
    }

    private static void retry(Call call) {
        if (call.client().retryTurn(call.agent()).join()) {
            call.context().status(204);
        } else {
            call.answer(new Retries.Retried(call.agent(), Retries.Outcome.RESUMED, Retries.OVERTAKEN));
        }
    }

    private static void retryMany(Call call) {
        Fields body = call.body("prefix", "type", "host", "error", "after");
        var filter =
                new Retries.Filter(text(body, "prefix"), text(body, "type"), text(body, "host"), text(body, "error"));
        call.answer(Retries.run(call.client(), filter, text(body, "after")));
    }

    private static String text(Fields body, String name) {
        return Objects.requireNonNullElse(body.optionalText(name), "");
    }
}
