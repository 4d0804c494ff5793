package dev.hopmail.sim.load;

import dev.hopmail.client.Client;
import dev.hopmail.client.OpenLane;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.sim.check.Violation;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.World;
import java.util.List;

/**
 * Holds back copies of an order that closes a lane, until the lane is open again and its agent has forgotten the order.
 * They must then close nothing.
 */
final class LateOrders {
    private static final String SENDER = "ops/late";
    private static final String AGENT = "pinned-0";
    private static final int MORE_THAN_ARE_REMEMBERED = 34;

    private final Stage stage;
    private final Network network;
    private final Client client;
    private Runnable release = () -> {};

    LateOrders(Stage stage, Network network, Client client) {
        this.stage = stage;
        this.network = network;
        this.client = client;
    }

    void round() {
        release.run();
        if (stage.busy()) {
            stage.call(AGENT, () -> client.openLane(SENDER, AGENT), _ -> order(), _ -> nextRound());
        }
    }

    private void nextRound() {
        stage.world.after(200 * World.MILLI, this::round);
    }

    private void order() {
        release = network.hold(frame -> closesLanes(frame) && stage.dice.chance(0.5));
        stage.call(
                AGENT,
                () -> client.closeLanes(AGENT, SENDER),
                _ -> bury(MORE_THAN_ARE_REMEMBERED),
                _ -> bury(MORE_THAN_ARE_REMEMBERED));
    }

    private static boolean closesLanes(Frame frame) {
        AgentRequest.Op op = switch (frame) {
            case CallFrame.Call call when call.request() instanceof AgentRequest.ToAgent request -> request.op();
            case Envelope envelope when envelope.body() instanceof Body.Query query -> query.op();
            default -> null;
        };
        return op instanceof AgentRequest.Command order && order.verb() == AgentRequest.Verb.CLOSE_LANES;
    }

    private void bury(int orders) {
        if (!stage.busy()) {
            nextRound();
        } else if (orders == 0) {
            stage.call(AGENT, () -> client.openLane(SENDER, AGENT), _ -> letThrough(), _ -> nextRound());
        } else {
            stage.call(
                    AGENT,
                    () -> client.withdraw(AGENT, "none"),
                    _ -> {},
                    problem -> stage.world.after(
                            World.MILLI, () -> bury(problem == Problem.CONFLICT ? orders - 1 : orders)));
        }
    }

    private void letThrough() {
        release.run();
        int eraChanges = stage.eraChanges;
        stage.world.after(300 * World.MILLI, () -> {
            if (stage.eraChanges != eraChanges) {
                nextRound();
            } else if (stage.busy()) {
                stage.call(AGENT, () -> client.lanes(AGENT), this::check, _ -> nextRound());
            }
        });
    }

    private void check(List<OpenLane> lanes) {
        stage.world.reach("late order let through");
        if (stage.busy() && lanes.stream().map(OpenLane::sender).noneMatch(SENDER::equals)) {
            stage.world.fail(new Violation("OrdersOnce", "a late copy of an order closed the lane of " + SENDER));
        }
        nextRound();
    }
}
