package dev.hopmail.core.host;

import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Input;
import org.jspecify.annotations.Nullable;

/** One turn to run: on an entry of the mailbox, on a timer, or else on the arrival. It is in one {@link Steps} at a time. */
final class Step {
    final long attachment;
    final @Nullable Entry entry;
    final Action.@Nullable SetTimer timer;

    @Nullable
    Step next;

    private Step(long attachment, @Nullable Entry entry, Action.@Nullable SetTimer timer) {
        this.attachment = attachment;
        this.entry = entry;
        this.timer = timer;
    }

    static Step arrive(long attachment) {
        return new Step(attachment, null, null);
    }

    static Step handle(long attachment, Entry entry) {
        return new Step(attachment, entry, null);
    }

    static Step fire(long attachment, Action.SetTimer timer) {
        return new Step(attachment, null, timer);
    }

    Input input() {
        return entry != null ? Input.of(entry) : timer != null ? Input.timer(timer.name()) : Input.ARRIVAL;
    }
}
