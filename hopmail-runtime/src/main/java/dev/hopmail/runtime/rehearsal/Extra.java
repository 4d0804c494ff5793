package dev.hopmail.runtime.rehearsal;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import dev.hopmail.core.host.Code;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The agent of a rehearsal. The compiler leaves out each path that it has not seen taken, so these do a little of all that
 * agents commonly do. A message's length says what it is.
 */
final class Extra implements Agent {
    static final String TYPE = "Extra";
    static final int COUNT = 1_500;
    static final int FIRST_BYTES = 1;
    static final int QUESTION_BYTES = 100;

    private static final int REPLY_BYTES = 64;
    private static final int RELAY_BYTES = 256;
    private static final int LONG_BYTES = 1_024;
    private static final int CREW = 10;
    /** The first few are sent much and hop often, so that mail chases them. */
    private static final int POPULAR = 6;

    private static final int PAGE_BYTES = 4_096;
    private static final int MEAN_REST_MILLIS = 600;
    private static final String DEVICES = "devices";
    private static final StateKey<byte[]> PAGE = StateKey.bytes("p");
    private static final StateKey<byte[]> COUNTS = StateKey.bytes("c");
    private static final StateKey<byte[]> BULK = StateKey.bytes("b");

    static final Code CODE = new Code() {
        @Override
        public void require(long bundle, Runnable ready) {
            ready.run();
        }

        @Override
        public long bundle() {
            return 0;
        }

        @Override
        public Agent instantiate(String type) {
            return new Extra();
        }
    };

    /** It reaches nothing, and confirms every command. */
    static final Map<String, Connector> CONNECTORS = Map.of(DEVICES, new Connector() {
        @Override
        public boolean storesIds() {
            return true;
        }

        @Override
        public boolean shared() {
            return true;
        }

        @Override
        public CompletableFuture<Result> perform(Command command) {
            return CompletableFuture.completedFuture(new Result(true, ""));
        }
    });

    static String name(int number) {
        return "x-" + number;
    }

    private static int number(Turn turn) {
        return Integer.parseInt(turn.self(), 2, turn.self().length(), 10);
    }

    private static int below(int bound) {
        return ThreadLocalRandom.current().nextInt(bound);
    }

    private static boolean oneIn(int times) {
        return below(times) == 0;
    }

    @Override
    public void onMessage(Turn turn, Message message) {
        int bytes = message.payload().bytes().length;
        if (bytes == FIRST_BYTES) {
            begin(turn);
            return;
        }
        write(turn);
        if (bytes == QUESTION_BYTES && oneIn(2)) {
            turn.reply(new byte[REPLY_BYTES]);
        } else if (bytes == QUESTION_BYTES && oneIn(5)) {
            turn.send(receiver(turn), new byte[RELAY_BYTES]);
        }
        if (oneIn(150)) {
            Effect command = Effect.shared(DEVICES, "device-" + below(3), new byte[8]);
            turn.effect(oneIn(2) ? command : command.withoutDeadline());
        }
    }

    private static void begin(Turn turn) {
        turn.set(PAGE, new byte[PAGE_BYTES]);
        turn.set(COUNTS, new byte[64]);
        if (number(turn) % 100 == 50) {
            // The largest travel in several pieces.
            turn.set(BULK, new byte[oneIn(4) ? 300 << 10 : 60 << 10]);
        }
        rest(turn);
    }

    private static void write(Turn turn) {
        byte[] noise = new byte[1 + below(64)];
        ThreadLocalRandom.current().nextBytes(noise);
        if (oneIn(8)) {
            turn.set(COUNTS, noise);
        } else {
            turn.patch(PAGE, below(PAGE_BYTES - noise.length), noise);
            turn.patch(COUNTS, 0, new byte[] {noise[0]});
        }
        if (oneIn(2)) {
            turn.note(noise);
        }
    }

    @Override
    public void onTimer(Turn turn, Timer timer) {
        write(turn);
        String receiver = receiver(turn);
        for (int letters = oneIn(10) ? 3 : 1; letters > 0; letters--) {
            turn.send(receiver, new byte[oneIn(10) ? LONG_BYTES : QUESTION_BYTES]);
        }
        rest(turn);
        int self = number(turn);
        if (self < POPULAR || (self % 2 == 0 && oneIn(10))) {
            turn.hop(PrivateCluster.host(below(PrivateCluster.HOSTS)));
        }
    }

    private static void rest(Turn turn) {
        turn.setTimer("t", Duration.ofMillis(below(2 * MEAN_REST_MILLIS)));
    }

    private static String receiver(Turn turn) {
        if (oneIn(20)) {
            return name(below(POPULAR));
        }
        return name(oneIn(2) ? below(COUNT) : number(turn) / CREW * CREW + below(CREW));
    }
}
