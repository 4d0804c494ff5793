package dev.hopmail.core.home;

import dev.hopmail.client.Problem;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer.Refused;
import dev.hopmail.core.depot.state.Namesakes;
import dev.hopmail.core.route.LastLane;
import dev.hopmail.core.source.Fate;
import dev.hopmail.core.source.SourceLetter;
import dev.hopmail.core.source.SourceMark;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** What a home tells the callers of a retired agent. Of a message that was saved, it never says just "retired". */
final class RetiredAnswers {
    /** Namesakes are read from disk at each call. With more, one that was not read may have had the event. */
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
        SourceMark mark = lanesOf.apply(ingest.source())
                .flatMap(lane -> Optional.ofNullable(lane.mark()).stream())
                .findAny()
                .orElse(SourceMark.EMPTY);
        List<LastLane> namesakes = ingest.byHost()
                ? lanesOf.apply(Namesakes.deviceOf(ingest.source()))
                        .filter(lane -> lane.mark() != null && !lane.sender().equals(ingest.source()))
                        .limit(MOST_COMPARED + 1)
                        .toList()
                : List.of();
        return new AgentAnswer.Ingested(
                ingest.letters().stream()
                        .map(letter -> fateOf(letter, ingest.source(), mark, namesakes))
                        .toList(),
                null);
    }

    private static Fate fateOf(SourceLetter letter, String source, SourceMark own, List<LastLane> namesakes) {
        Fate fate = own.hasPassed(letter) ? own.ofRepeat(letter) : Fate.RETIRED;
        if (fate != Fate.RETIRED && fate != Fate.REUSED) {
            return fate;
        }
        boolean elsewhere = namesakes.size() > MOST_COMPARED
                || namesakes.stream()
                        .anyMatch(lane -> Namesakes.mayHaveHad(
                                letter, source, own, lane.sender(), Objects.requireNonNull(lane.mark())));
        return elsewhere ? Fate.REPORTED_ELSEWHERE : fate;
    }
}
