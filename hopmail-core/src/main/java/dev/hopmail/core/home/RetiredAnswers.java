package dev.hopmail.core.home;

import dev.hopmail.client.Problem;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer.Refused;
import dev.hopmail.core.route.LastLane;
import java.util.List;

/** What a home tells the callers of a retired agent. Of a message that was saved, it never says just "retired". */
final class RetiredAnswers {
    private RetiredAnswers() {}

    static Answer to(AgentRequest.Op op, String agent, List<LastLane> lanes) {
        Answer retired = new Refused(Problem.RETIRED, agent + " has retired");
        String sender = op instanceof AgentRequest.LaneOp laneOp ? laneOp.sender() : "";
        LastLane lane = lanes.stream()
                .filter(each -> each.sender().equals(sender))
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
}
