package dev.hopmail.cli.project;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Answer;
import dev.hopmail.api.Message;
import dev.hopmail.api.Step;
import dev.hopmail.api.Turn;
import java.time.Duration;

/** A release of {@link Release1}'s agent that has a step. It asks the agent that a string names. */
public final class AskingRelease {
    static final int NUMBER = 4;

    private AskingRelease() {}

    public abstract static class Asking implements Agent {
        @Step
        void answered(Turn turn, Answer answer) {
            turn.emit("answers", answer.toString());
        }
    }

    public static final class Meter extends Asking {
        @Override
        public void onMessage(Turn turn, Message message) {
            if (message.is(String.class)) {
                turn.ask(message.as(String.class), "volts", Duration.ofHours(1)).then("answered");
            }
            turn.reply(NUMBER);
        }
    }
}
