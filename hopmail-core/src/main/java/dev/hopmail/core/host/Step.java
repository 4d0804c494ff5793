package dev.hopmail.core.host;

import dev.hopmail.api.Arrival;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Input;

/** One turn to run. */
sealed interface Step {
    Input input();

    record Arrive(Arrival arrival) implements Step {
        @Override
        public Input input() {
            return Input.ARRIVAL;
        }
    }

    record Fire(Action.SetTimer timer) implements Step {
        @Override
        public Input input() {
            return Input.timer(timer.name());
        }
    }

    record Handle(Entry entry) implements Step {
        @Override
        public Input input() {
            return Input.of(entry);
        }
    }
}
