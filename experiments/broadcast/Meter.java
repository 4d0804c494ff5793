import dev.hopmail.api.Agent;
import dev.hopmail.api.Message;
import dev.hopmail.api.Turn;

/** Its first message is its feeder. A tag counts broadcasts, so that one search shows who has heard how many. */
public final class Meter implements Agent {
    @Override
    public void onMessage(Turn turn, Message message) {
        if (turn.tag("feeder").isEmpty()) {
            turn.tag("feeder", message.as(String.class));
        } else if (message.is(Integer.class)) {
            turn.emit("probes", true);
        } else {
            turn.tag("heard", String.valueOf(Integer.parseInt(turn.tag("heard").orElse("0")) + 1));
        }
    }
}
