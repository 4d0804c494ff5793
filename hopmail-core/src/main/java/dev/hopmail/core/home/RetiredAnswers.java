package dev.hopmail.core.home;

import dev.hopmail.client.Problem;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer.Refused;
import dev.hopmail.core.route.LastLane;
import dev.hopmail.core.source.Fate;
import dev.hopmail.core.source.SourceMark;
import java.util.List;
import java.util.Optional;

/** What a home tells the callers of a retired agent. Of a message that was saved, it never says just "retired". */
final class RetiredAnswers {
    private RetiredAnswers() {}

    static Answer to(AgentRequest.Op op, String agent, List<LastLane> lanes) {
        if (op instanceof AgentRequest.Ingest ingest) {
            return to(ingest, lanes);
        }
        Answer retired = new Refused(Problem.RETIRED, agent + " has retired");
        String sender = op instanceof AgentRequest.LaneOp laneOp ? laneOp.sender() : "";
        LastLane lane = lanes.stream()
                .filter(each -> each.mark() == null && each.sender().equals(sender))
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

    private static Answer to(AgentRequest.Ingest ingest, List<LastLane> lanes) {
        SourceMark mark = lanes.stream()
                .filter(lane -> lane.sender().equals(ingest.source()))
                .flatMap(lane -> Optional.ofNullable(lane.mark()).stream())
                .findAny()
                .orElse(SourceMark.EMPTY);
        List<Fate> fates = ingest.letters().stream()
                .map(letter -> mark.hasPassed(letter) ? mark.ofRepeat(letter) : Fate.RETIRED)
                .toList();
        return new AgentAnswer.Ingested(fates, null);
    }
}
