package dev.hopmail.gateway.api;

import dev.hopmail.client.FeedPage;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.call.AuditPage;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.client.AuditFeed;
import java.time.Instant;
import java.util.List;
import java.util.Objects;

/** The audit trail: its latest entries for people, and a feed for programs that keep them all. */
final class AuditRoutes {
    static final List<Route> ALL = List.of(
            Route.get("/v1/audit", AuditRoutes::latest, "limit"),
            Route.get("/v1/audit/feed", AuditRoutes::feed, "after", "limit"));

    record Action(Instant time, String operator, String action, String subject, String detail) {
        static Action of(AuditEntry entry) {
            return new Action(
                    AgentView.time(entry.micros()), entry.operator(), entry.action(), entry.subject(), entry.detail());
        }
    }

    record Latest(List<Action> entries, long dropped) {}

    record Page(List<Action> entries, List<AuditPage.Gap> gaps, String cursor, boolean more) {}

    private AuditRoutes() {}

    private static void latest(Call call) {
        int limit = call.queryNumber("limit", 100, AuditFeed.MOST_ENTRIES);
        ServerAnswer.Audit trail = call.await(call.client().auditTrail());
        call.answer(new Latest(
                trail.entries().reversed().stream().limit(limit).map(Action::of).toList(), trail.dropped()));
    }

    private static void feed(Call call) {
        // An empty one is refused, since a script that has lost its cursor would read all again.
        String cursor = Objects.requireNonNullElse(call.context().queryParam("after"), FeedPage.START);
        AuditPage page =
                call.await(call.client().auditFeed(cursor, call.queryNumber("limit", 100, AuditFeed.MOST_ENTRIES)));
        call.answer(
                new Page(page.entries().stream().map(Action::of).toList(), page.gaps(), page.cursor(), page.more()));
    }
}
