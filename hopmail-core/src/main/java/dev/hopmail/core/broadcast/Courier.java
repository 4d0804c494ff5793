package dev.hopmail.core.broadcast;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Message;
import dev.hopmail.api.Payload;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import dev.hopmail.api.Undeliverable;
import dev.hopmail.core.broadcast.Coordinator.Progress;
import dev.hopmail.core.mail.Recall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds some of a broadcast's receivers, and sends to them once its {@link Coordinator} says so. It sends from a timer,
 * so that flow control can hold it back. It then retires, and so ends when all that it sent has been settled.
 */
public final class Courier implements Agent {
    public static final String TYPE = "hopmail.Courier";

    private static final StateKey<Errand> ERRAND = StateKey.of("errand", Errand.class);
    private static final StateKey<byte[]> NAMES = StateKey.bytes("names");
    /** Where the next name begins. Absent until it has been started. */
    private static final StateKey<Integer> OFFSET = StateKey.of("offset", Integer.class);

    private static final String TIMER = "send";
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    /** Without it, a host would run most of its turns before its depot could hold its timer. */
    private static final Duration LETTER_GAP = Duration.ofNanos(100_000);

    private static final int TURN_LETTERS = 256;
    /** A turn ends once it has sent this much, and so reads no more names than that. */
    private static final int TURN_BYTES = 32 << 10;

    /** Its first message. A line feed, which no name has, ends each of the names. */
    public record Load(String coordinator, String kind, byte[] content, byte[] names) {
        public static Load of(String coordinator, Payload message, List<String> receivers) {
            byte[] names = (String.join("\n", receivers) + "\n").getBytes(UTF_8);
            return new Load(coordinator, message.kind(), message.bytes(), names);
        }
    }

    /** From its coordinator: whether it belongs to the attempt that counts. */
    public record Verdict(boolean wanted) {}

    /** Its load without the names, and who gave it. */
    public record Errand(String caller, String coordinator, String kind, byte[] content, int namesLength) {}

    @Override
    public void onMessage(Turn turn, Message message) {
        Errand errand = turn.get(ERRAND).orElse(null);
        if (errand == null) {
            take(turn, message.sender(), message.as(Load.class));
        } else if (message.sender().equals(errand.coordinator())) {
            obey(turn, message.as(Verdict.class));
        }
    }

    private static void take(Turn turn, String caller, Load load) {
        turn.set(ERRAND, new Errand(caller, load.coordinator(), load.kind(), load.content(), load.names().length));
        turn.set(NAMES, load.names());
        turn.setTimer(TIMER, PATIENCE);
    }

    private static void obey(Turn turn, Verdict verdict) {
        if (verdict.wanted()) {
            turn.set(OFFSET, 0);
            turn.setTimer(TIMER, Duration.ZERO);
        } else {
            turn.retire();
        }
    }

    @Override
    public void onTimer(Turn turn, Timer timer) {
        Errand errand = turn.get(ERRAND).orElseThrow();
        // Time proves nothing, so one that was never started asks. Its question waits until the coordinator exists.
        turn.get(OFFSET)
                .ifPresentOrElse(
                        offset -> sendSome(turn, errand, offset), () -> turn.send(errand.coordinator(), Progress.NONE));
    }

    private static void sendSome(Turn turn, Errand errand, int offset) {
        byte[] names = turn.read(NAMES, offset, Math.min(TURN_BYTES, errand.namesLength() - offset));
        int most = Math.clamp(TURN_BYTES / (errand.content().length + 1), 1, TURN_LETTERS);
        List<String> receivers = new ArrayList<>();
        int start = 0;
        for (int end = 0; end < names.length && receivers.size() < most; end++) {
            if (names[end] == '\n') {
                receivers.add(new String(names, start, end - start, UTF_8));
                start = end + 1;
            }
        }
        turn.set(OFFSET, offset + start);
        turn.send(errand.coordinator(), new Progress(receivers.size(), 0));
        if (offset + start < errand.namesLength()) {
            turn.setTimer(TIMER, LETTER_GAP.multipliedBy(receivers.size()));
        } else {
            turn.retire();
        }
        // After the timer is set, or each letter's cause would list the earlier turns too.
        turn.because("a broadcast by " + errand.caller());
        Payload message = new Payload(errand.kind(), errand.content());
        receivers.forEach(receiver -> turn.send(receiver, message));
    }

    @Override
    public void onUndeliverable(Turn turn, Undeliverable mail) {
        String coordinator = turn.get(ERRAND).orElseThrow().coordinator();
        if (mail.receiver().equals(coordinator)) {
            Progress report = mail.payload().as(Progress.class);
            if (!mail.reason().equals(Recall.REASON)) {
                turn.retire();
            } else if (!report.equals(Progress.NONE)) {
                // The counts would be wrong without it.
                turn.send(coordinator, report);
            } else if (turn.get(OFFSET).isEmpty()) {
                // Only its coordinator can say that it is not wanted.
                turn.setTimer(TIMER, PATIENCE);
            }
        } else {
            turn.send(coordinator, new Progress(0, 1));
        }
    }
}
