package dev.hopmail.core.host;

import dev.hopmail.api.DeviceReading;
import dev.hopmail.api.Payload;
import dev.hopmail.core.lock.CommandNote;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.step.MarkedMail;
import dev.hopmail.core.step.WaitNames;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Input;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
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

    /** That of its input. */
    @Nullable
    String cause(Guest guest) {
        return entry != null ? entry.cause() : timer != null ? timer.cause() : guest.arrivalCause;
    }

    /** Its input in a few words, for history. */
    String describe(Guest guest, boolean withContent) {
        Function<Payload, String> content =
                payload -> withContent || payload.kind().isEmpty() ? CommandNote.summaryOf(payload) : payload.kind();
        return switch (entry) {
            case Entry.Letter letter ->
                content.apply(letter.fromOutside() ? letter.payload() : MarkedMail.unmarked(letter.payload()))
                        + " from " + letter.sender();
            case Entry.HopFailed notice -> "a failed hop to " + notice.failure().host();
            case Entry.Returned notice ->
                "mail returned from " + notice.undeliverable().receiver();
            case Entry.EffectEnded notice ->
                "the outcome " + word(notice.outcome().status()) + " of "
                        + notice.outcome().device();
            case Entry.ReadEnded(long _, DeviceReading reading, String _) ->
                "the reading "
                        + (reading.status() == DeviceReading.Status.ANSWERED
                                ? content.apply(reading.value())
                                : word(reading.status()))
                        + " of " + reading.device();
            case null ->
                timer != null
                        ? (WaitNames.isWait(timer.name()) ? "the time limit of a wait" : "the timer " + timer.name())
                        : "its arrival ("
                                + word(Objects.requireNonNull(guest.arrival).cause()) + ")";
        };
    }

    private static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    Input input() {
        return entry != null ? Input.of(entry) : timer != null ? Input.timer(timer.name()) : Input.ARRIVAL;
    }
}
