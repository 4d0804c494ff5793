package dev.hopmail.gateway.api;

import dev.hopmail.api.Limits;
import dev.hopmail.client.FeedBreak;
import dev.hopmail.client.FeedPage;
import dev.hopmail.client.FeedQuery;
import dev.hopmail.core.feed.FeedCursor;
import dev.hopmail.gateway.http.HttpProblem;
import dev.hopmail.runtime.operate.History;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/** History, and live feeds. */
final class FeedRoutes {
    private static final Route READ = Route.get(
            "/v1/feeds/{feed}", FeedRoutes::read, "after", "topic", "agent", "prefix", "device", "limit", "wait");

    static final List<Route> ALL = List.of(
            Route.get(
                    "/v1/feeds",
                    call -> call.answer(Map.of("feeds", call.client().feeds().join()))),
            READ,
            READ.withInBody("after", call -> read(call, call.body("after").text("after"))),
            Route.get("/v1/agents/{agent}/history", FeedRoutes::history, "limit"),
            Route.get("/v1/why", FeedRoutes::why, "device", "agent", "limit"));

    private static final int MOST_WAIT_SECONDS = 60;
    private static final int PAGE_ROOM = 12 << 20;
    private static final int USUAL_FOUND = 50;
    private static final int MOST_FOUND = 200;

    private FeedRoutes() {}

    private static void read(Call call) {
        // An empty one is refused, since a script that has lost its cursor would read all again.
        read(call, Objects.requireNonNullElse(call.context().queryParam("after"), FeedPage.START));
    }

    private static void read(Call call, String cursor) {
        int wait = call.query("wait").equals("0") ? 0 : call.queryNumber("wait", 0, MOST_WAIT_SECONDS);
        FeedQuery query = new FeedQuery(
                call.context().pathParam("feed"),
                call.query("topic"),
                call.query("agent"),
                call.query("prefix"),
                call.query("device"),
                call.queryNumber("limit", FeedQuery.USUAL_LIMIT, FeedQuery.MOST_LIMIT),
                Duration.ofSeconds(wait));
        call.share().cover((long) FeedCursor.HEAP_PER_CHAR * Math.min(cursor.length(), FeedCursor.MOST_CHARS));
        try {
            // A reader that waits holds no room for a page.
            FeedPage first = call.await(call.client().feed(query.limit(1), cursor));
            call.answer(FeedViews.page(filled(call, query, first)));
        } catch (CompletionException e) {
            HttpProblem problem = HttpProblem.from(e);
            if (e.getCause() instanceof FeedBreak broken) {
                FeedViews.broken(broken).forEach(problem::with);
            }
            throw problem;
        }
    }

    /** Adds what else the feed has. Short of room or of an answer, the first record alone is a true page too. */
    private static FeedPage filled(Call call, FeedQuery query, FeedPage first) {
        int left = query.limit() - first.records().size();
        if (!first.more() || left == 0) {
            return first;
        }
        try {
            call.share().cover(PAGE_ROOM);
            FeedPage rest = call.client()
                    .feed(query.limit(left).waiting(Duration.ZERO), first.cursor())
                    .join();
            return new FeedPage(
                    Stream.concat(first.records().stream(), rest.records().stream())
                            .toList(),
                    rest.cursor(),
                    rest.more());
        } catch (HttpProblem | CompletionException _) {
            return first;
        }
    }

    private static void history(Call call) {
        call.answer(FeedViews.history(History.of(call.client(), call.agent(), coveredLimit(call))));
    }

    private static void why(Call call) {
        call.answer(FeedViews.why(
                History.why(call.client(), call.query("device"), call.query("agent"), coveredLimit(call))));
    }

    private static int coveredLimit(Call call) {
        int limit = call.queryNumber("limit", USUAL_FOUND, MOST_FOUND);
        call.share().cover(Math.max(PAGE_ROOM, 2L * limit * Limits.EMIT_BYTES));
        return limit;
    }
}
