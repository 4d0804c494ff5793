package dev.hopmail.core.client;

import dev.hopmail.client.FeedBreak;
import dev.hopmail.client.FeedPage;
import dev.hopmail.client.FeedQuery;
import dev.hopmail.client.FeedRecord;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.feed.Feed;
import dev.hopmail.core.feed.FeedAnswer;
import dev.hopmail.core.feed.FeedCursor;
import dev.hopmail.core.feed.FeedPosition;
import dev.hopmail.core.feed.FeedRequest;
import dev.hopmail.core.node.Env;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads one page of a feed from all of its homes. It leaves nothing at any server. On the client's thread only. */
final class FeedRead {
    private static final int PAGE_BYTES = 4 << 20;
    private static final long FIRST_PAUSE_NANOS = 10_000_000;
    private static final long LONGEST_PAUSE_NANOS = 100_000_000;

    /** Lengthens that, so that an idle reader of a large cluster makes no more calls than one of a small. */
    private static final long PAUSE_PER_HOME_NANOS = 3_000_000;

    /** How far one home has been read. */
    private static final class Part {
        final int home;

        @Nullable
        FeedPosition position;

        boolean more = true;

        Part(int home, @Nullable FeedPosition position) {
            this.home = home;
            this.position = position;
        }
    }

    /** The first record of a home's answer that is not in the page yet. */
    private record Next(Part part, FeedAnswer.Records answer, int index, FeedRecord record) {}

    private final Env env;
    private final Calls calls;
    private final FeedQuery query;
    private final Feed feed;
    private final boolean fromEnd;
    private final @Nullable List<FeedPosition> given;
    private final long startNanos;
    private final List<Part> parts = new ArrayList<>();
    private final List<FeedRecord> records = new ArrayList<>();
    private final CompletableFuture<FeedPage> page = new CompletableFuture<>();
    private long pauseNanos = FIRST_PAUSE_NANOS;
    private int bytes;

    FeedRead(Env env, Calls calls, FeedQuery query, String cursor) {
        this.env = env;
        this.calls = calls;
        this.query = query;
        feed = Feed.named(query.feed());
        fromEnd = cursor.equals(FeedPage.END);
        given = fromEnd || cursor.equals(FeedPage.START) ? null : FeedCursor.decode(feed, query.agent(), cursor);
        startNanos = env.nanos();
    }

    CompletableFuture<FeedPage> read() {
        then(calls.anyTopology(), topology -> {
            List<Integer> homes = FeedSizes.homes(topology, query.agent());
            if (given != null && given.size() != homes.size()) {
                throw new HopmailException(Problem.INVALID, "the cursor is from another cluster");
            }
            homes.forEach(home -> parts.add(new Part(home, given == null ? null : given.get(parts.size()))));
            ask(parts);
        });
        return page;
    }

    private <T extends @Nullable Object> void then(CompletableFuture<T> awaited, Consumer<T> step) {
        var _ = awaited.thenAccept(step).whenComplete((_, thrown) -> {
            if (thrown != null) {
                page.completeExceptionally(thrown);
            }
        });
    }

    private void ask(List<Part> asked) {
        var filter = new FeedRequest.Filter(query.topic(), query.agent(), query.prefix(), query.device());
        int limit = Math.ceilDiv(query.limit() - records.size(), asked.size());
        int share = Math.ceilDiv(PAGE_BYTES - bytes, asked.size());
        Map<Part, CompletableFuture<Answer>> answers = new LinkedHashMap<>();
        for (Part part : asked) {
            Request read = new FeedRequest.Read(feed, filter, part.position, fromEnd, limit, share);
            answers.put(part, calls.start(calls.to(new Attempt.Leader(part.home), read)));
        }
        then(CompletableFuture.allOf(answers.values().toArray(CompletableFuture<?>[]::new)), _ -> {
            if (answers.values().stream().noneMatch(answer -> answer.join() instanceof FeedAnswer.Broken)) {
                merge(answers);
                goOn();
            } else if (records.isEmpty()) {
                throw breakIn(answers);
            } else {
                // The next read meets the break.
                finish(true);
            }
        });
    }

    /** Takes the oldest first, so that a small limit starves no home. Each home's keep their order, whatever their times. */
    private void merge(Map<Part, CompletableFuture<Answer>> answers) {
        PriorityQueue<Next> heads =
                new PriorityQueue<>(Comparator.comparing(next -> next.record().time()));
        answers.forEach((part, answer) -> advance(heads, part, (FeedAnswer.Records) answer.join(), 0));
        while (!heads.isEmpty() && !full()) {
            Next next = heads.remove();
            records.add(next.record());
            bytes += next.answer().found().get(next.index()).record().length;
            advance(heads, next.part(), next.answer(), next.index() + 1);
        }
    }

    private static void advance(PriorityQueue<Next> heads, Part part, FeedAnswer.Records answer, int taken) {
        part.more = taken < answer.found().size() || answer.more();
        if (taken == answer.found().size()) {
            part.position = answer.next();
            return;
        }
        FeedAnswer.Found last = taken == 0 ? null : answer.found().get(taken - 1);
        part.position = last == null
                ? answer.from()
                : new FeedPosition(
                        last.offset() + 1, last.check(), answer.from().forks());
        heads.add(new Next(part, answer, taken, answer.found().get(taken).decode(part.home)));
    }

    private boolean full() {
        return records.size() == query.limit() || bytes >= PAGE_BYTES;
    }

    private void goOn() {
        List<Part> unfinished = parts.stream().filter(part -> part.more).toList();
        long spent = env.nanos() - startNanos;
        long left = TimeUnit.NANOSECONDS.convert(query.patience()) - spent;
        boolean waits = records.isEmpty() && left > 0;
        if (!unfinished.isEmpty() && !full() && (waits || spent < LONGEST_PAUSE_NANOS)) {
            // All of them while it waits, or a home that never runs dry would hide a match at another.
            ask(waits ? parts : unfinished);
        } else if (waits) {
            calls.sleep(Math.min(pauseNanos, left), () -> ask(parts));
            pauseNanos = Math.min(2 * pauseNanos, Math.max(LONGEST_PAUSE_NANOS, PAUSE_PER_HOME_NANOS * parts.size()));
        } else {
            finish(!unfinished.isEmpty());
        }
    }

    private void finish(boolean more) {
        page.complete(new FeedPage(List.copyOf(records), cursor(), more));
    }

    private String cursor() {
        return FeedCursor.encode(
                feed,
                query.agent(),
                parts.stream()
                        .map(part -> Objects.requireNonNull(part.position))
                        .toList());
    }

    /** One kind at a time, and going back first, since what is left of a cursor after that may have been trimmed. */
    private FeedBreak breakIn(Map<Part, CompletableFuture<Answer>> answers) {
        boolean wentBack = answers.values().stream()
                .anyMatch(answer -> answer.join() instanceof FeedAnswer.Broken broken && broken.wentBack());
        List<FeedBreak.Range> ranges = new ArrayList<>();
        answers.forEach((part, answer) -> {
            if (answer.join() instanceof FeedAnswer.Broken broken && broken.wentBack() == wentBack) {
                long was = Objects.requireNonNull(part.position).offset();
                long now = broken.resume().offset();
                if (was != now) {
                    ranges.add(new FeedBreak.Range(part.home, Math.min(was, now), Math.max(was, now)));
                }
                part.position = broken.resume();
            }
        });
        return new FeedBreak(wentBack ? Problem.WENT_BACK : Problem.GAP, cursor(), ranges);
    }
}
