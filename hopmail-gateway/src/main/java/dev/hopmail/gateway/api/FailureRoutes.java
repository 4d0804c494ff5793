package dev.hopmail.gateway.api;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.client.Diagnosis;
import dev.hopmail.client.Failure;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest.Verb;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.store.Footprint;
import dev.hopmail.gateway.api.EntityTags.Subject;
import dev.hopmail.gateway.http.Fields;
import dev.hopmail.gateway.http.HttpProblem;
import dev.hopmail.runtime.operate.Retries;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Why an agent is stuck, and the ways to free it. */
final class FailureRoutes {
    static final List<Route> ALL = List.of(
            Route.get("/v1/agents/{agent}/diagnosis", FailureRoutes::diagnose),
            Route.get("/v1/agents/{agent}/failures/{id}", FailureRoutes::read),
            Route.bareOrder("/v1/agents/{agent}/retry", FailureRoutes::retry),
            Route.order("/v1/agents/{agent}/skip", call -> call.finish(call.order(Verb.SKIP, id(call)))),
            Route.order("/v1/agents/{agent}/resend", call -> call.finish(call.order(Verb.RESEND, id(call)))),
            Route.get("/v1/retry", FailureRoutes::listFailed, "prefix", "type", "host", "region", "error", "after"),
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

    record Candidate(String name, String problem, String etag) {}

    record Candidates(List<Candidate> agents, @Nullable String next) {}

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
        if (ran(call.order(Verb.RETRY, "").join())) {
            call.context().status(204);
        } else {
            call.answer(new Retries.Retried(call.agent(), Retries.Outcome.RESUMED, Retries.OVERTAKEN));
        }
    }

    private static boolean ran(Answer retried) {
        return !(retried instanceof AgentAnswer.Overtaken);
    }

    private static void listFailed(Call call) {
        var filter = new Retries.Filter(
                call.query("prefix"),
                call.query("type"),
                call.query("host"),
                call.query("region"),
                call.query("error"));
        Retries.Candidates found = Retries.find(call.client(), filter, call.query("after"));
        EntityTags tags = call.tags();
        List<Candidate> agents = found.agents().stream()
                .map(agent -> new Candidate(
                        agent.name(), agent.problem(), tags.of(Subject.agent(agent.name()), agent.orders())))
                .toList();
        call.answer(new Candidates(agents, found.next()));
    }

    /** Takes the listing as it came. A filter would be judged late, on agents that its caller never saw. */
    private static void retryMany(Call call) {
        Fields body = call.body("agents", "next");
        if (!body.has("agents")) {
            throw HttpProblem.tagRequired("the body must list agents with their tags, as GET /v1/retry gives them");
        }
        List<Fields> listed = body.objects("agents", List.of("name", "problem", "etag"));
        body.require(listed.size() <= Retries.PAGE, "agents", "a list of at most " + Retries.PAGE);
        EntityTags known = call.tags();
        Map<String, String> tags = new LinkedHashMap<>();
        for (Fields agent : listed) {
            String name = Limits.checkName("an agent's", agent.text("name"));
            // Every tag is checked before any order is given, since a refusal says that nothing was done.
            known.count(Subject.agent(name), agent.text("etag"));
            tags.put(name, agent.text("etag"));
        }
        List<Retries.Retried> retried = Retries.each(
                List.copyOf(tags.keySet()),
                agent -> call.order(agent, Verb.RETRY, "", tags.get(agent)).thenApply(FailureRoutes::ran));
        call.answer(Map.of("agents", Retries.unlessAllDenied(retried)));
    }
}
