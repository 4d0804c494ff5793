package dev.hopmail.gateway.api;

import dev.hopmail.client.ApprovalRequest;
import dev.hopmail.client.ApprovalRequests;
import dev.hopmail.gateway.http.Fields;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** Commands that wait for a second person. An approval names one command, so it needs no tag. */
final class ApprovalRoutes {
    static final List<Route> ALL = List.of(
            Route.get("/v1/approvals", ApprovalRoutes::list), Route.post("/v1/approvals", ApprovalRoutes::approve));

    record View(
            String agent,
            String effect,
            String host,
            String connector,
            String device,
            Map<String, Object> command,
            Instant deadline,
            String requester,
            String cause,
            List<String> approvers,
            int missing) {
        static View of(ApprovalRequest request) {
            return new View(
                    request.agent(),
                    request.effect(),
                    request.host(),
                    request.connector(),
                    request.device(),
                    Payloads.write(request.command()),
                    request.deadline(),
                    request.requester(),
                    request.cause(),
                    request.approvers(),
                    request.missing());
        }
    }

    record Queue(List<View> requests, boolean complete) {}

    private ApprovalRoutes() {}

    private static void list(Call call) {
        ApprovalRequests waiting = call.await(
                call.client().approvals(),
                all -> all.requests().stream()
                        .mapToLong(request -> Payloads.bytes(request.command()))
                        .sum());
        call.answer(new Queue(waiting.requests().stream().map(View::of).toList(), waiting.complete()));
    }

    private static void approve(Call call) {
        Fields body = call.body("agent", "effect");
        call.finish(call.client().approve(body.text("agent"), body.text("effect")));
    }
}
