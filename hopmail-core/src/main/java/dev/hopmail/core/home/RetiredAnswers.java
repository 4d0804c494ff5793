package dev.hopmail.core.home;

import dev.hopmail.client.Problem;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer.Refused;
import dev.hopmail.core.route.LastLane;
import dev.hopmail.core.source.Declaration;
import dev.hopmail.core.source.Deduplicator;
import dev.hopmail.core.source.Fate;
import dev.hopmail.core.source.SourceLetter;
import dev.hopmail.core.source.SourceMark;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a home tells the callers of a retired agent. Of a message that was saved, it never says just "retired". */
final class RetiredAnswers {
    /** Other hosts' marks are read from disk at each call. With more, one that was not read may have had the event. */
    private static final int MOST_COMPARED = 16;

    private RetiredAnswers() {}

    static Answer to(AgentRequest.Op op, String agent, Function<String, Stream<LastLane>> lanesOf) {
        if (op instanceof AgentRequest.Ingest ingest) {
            return to(ingest, lanesOf);
        }
        Answer retired = new Refused(Problem.RETIRED, agent + " has retired");
        String sender = op instanceof AgentRequest.LaneOp laneOp ? laneOp.sender() : "";
        LastLane lane = lanesOf.apply(sender)
                .filter(each -> each.mark() == null)
                .findAny()
                .orElse(null);
        return switch (op) {
            case AgentRequest.Post post
            when lane == null || lane.epoch() != post.epoch() ->
                new Refused(Problem.FENCED, "this lane ended before " + agent + " retired");
            case AgentRequest.Post post
            when lane != null && post.number() <= lane.last() ->
                new Refused(Problem.TOO_OLD, "a message with this number was saved before " + agent + " retired");
            case AgentRequest.AwaitReply await
            when lane != null && lane.epoch() == await.epoch() && await.number() <= lane.last() ->
                new Refused(Problem.TOO_OLD, "it was saved, but " + agent + " has retired, and its replies are gone");
            // Nothing more can be saved, so there is nobody to fence.
            case AgentRequest.Open open
            when lane != null ->
                open.after() == lane.epoch()
                        ? new AgentAnswer.Opened(lane.epoch(), lane.last())
                        : new AgentAnswer.Held(lane.epoch());
            default -> retired;
        };
    }

    private static Answer to(AgentRequest.Ingest ingest, Function<String, Stream<LastLane>> lanesOf) {
        LastMarks marks = new LastMarks(lanesOf);
        Declaration declared = ingest.declaration();
        boolean underHostsName = ingest.byHost() && declared.formerName().isEmpty();
        Deduplicator source = new Deduplicator(
                ingest.source(), underHostsName ? declared.formerly(ingest.source()) : declared, marks);
        String conflict = source.conflict();
        List<Fate> fates = new ArrayList<>();
        for (SourceLetter letter : ingest.letters()) {
            Fate fate = source.judge(letter);
            if (fate == null && conflict != null) {
                // It may have been saved under the source's other numbering.
                return new AgentAnswer.Ingested(fates, new Refused(Problem.CONFLICT, conflict), source.gaps());
            } else if (marks.someUnread && (fate == null || fate == Fate.REUSED)) {
                fate = Fate.REPORTED_ELSEWHERE;
            }
            fates.add(Objects.requireNonNullElse(fate, Fate.RETIRED));
        }
        return new AgentAnswer.Ingested(fates, null, source.gaps());
    }

    private static final class LastMarks implements Deduplicator.Marks {
        private final Function<String, Stream<LastLane>> lanesOf;
        private boolean someUnread;

        LastMarks(Function<String, Stream<LastLane>> lanesOf) {
            this.lanesOf = lanesOf;
        }

        @Override
        public @Nullable SourceMark of(String source) {
            return lanesOf.apply(source)
                    .flatMap(lane -> Stream.ofNullable(lane.mark()))
                    .findAny()
                    .orElse(null);
        }

        @Override
        public Map<String, SourceMark> atAnyHost(String rest) {
            Map<String, SourceMark> found = new LinkedHashMap<>();
            lanesOf.apply(rest)
                    .filter(lane -> lane.mark() != null)
                    .limit(MOST_COMPARED + 2)
                    .forEach(lane -> found.put(lane.sender(), Objects.requireNonNull(lane.mark())));
            someUnread |= found.size() > MOST_COMPARED + 1;
            return found;
        }
    }
}
