package dev.hopmail.cli.agent;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Effect;
import dev.hopmail.api.HostFilter;
import dev.hopmail.api.Message;
import dev.hopmail.api.Payload;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import java.util.Map;

/** Keeps what it is told, fails when told to, and operates a device. */
public final class Scribe implements Agent {
    public record Say(String text) {}

    static final StateKey<String> HEARD = StateKey.of("heard", String.class);

    @Override
    public void onMessage(Turn turn, Message message) {
        String text = Payload.of(message.as(Map.class)).as(Say.class).text();
        switch (message.payload().kind()) {
            case "Fail" -> throw new IllegalStateException(text);
            case "Operate" -> turn.effect(Effect.at(turn.host(), "hook", text, true));
            case "Join" -> turn.tag("feeder", text);
            case "Stay" -> turn.stay();
            case "Find" ->
                turn.set(HEARD, String.join(" ", turn.hosts(HostFilter.all().withDevice(text))));
            default -> turn.set(HEARD, turn.get(HEARD, "") + text);
        }
        turn.reply(new Say(turn.get(HEARD, "")));
    }
}
