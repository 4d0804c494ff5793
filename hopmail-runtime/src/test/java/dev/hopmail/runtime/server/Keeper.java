package dev.hopmail.runtime.server;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Message;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import java.time.Duration;

/** Does as it is told, and keeps a diary. A fixture holds it as a bundle, compiled by the release that wrote it. */
public final class Keeper implements Agent {
    static final StateKey<String> DIARY = StateKey.of("diary", String.class);

    @Override
    public void onMessage(Turn turn, Message message) {
        String[] words = message.as(String.class).split(" ", 2);
        write(turn, words[0]);
        switch (words[0]) {
            case "tell" -> turn.send(words[1], "told");
            case "wait" -> turn.setTimer("bell", Duration.ofSeconds(Long.parseLong(words[1])));
            case "open" ->
                turn.effect(Effect.at(turn.host(), KeptCluster.CONNECTOR, words[1], "open")
                        .withoutDeadline());
            case "hop" -> turn.hop(words[1]);
            case "ask" -> turn.reply("answer");
            default -> {}
        }
    }

    @Override
    public void onTimer(Turn turn, Timer timer) {
        write(turn, timer.name());
    }

    @Override
    public void onOutcome(Turn turn, Outcome outcome) {
        write(turn, outcome.detail());
    }

    private static void write(Turn turn, String word) {
        turn.set(DIARY, (turn.get(DIARY, "") + " " + word).strip());
    }
}
