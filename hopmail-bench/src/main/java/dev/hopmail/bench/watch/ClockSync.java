package dev.hopmail.bench.watch;

import dev.hopmail.bench.crew.Participants;
import dev.hopmail.bench.crew.Reply;
import dev.hopmail.bench.crew.Task;
import dev.hopmail.bench.deploy.Deployment;
import dev.hopmail.bench.wire.Futures;
import dev.hopmail.runtime.Clocks;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Measures each machine's clock against the coordinator's, again and again, and tells it when its time zero is. */
public final class ClockSync {
    private static final int PINGS = 4;

    /** Clocks drift, so only the last few rounds count. */
    private static final int REMEMBERED = 5 * PINGS;

    /** The true offset is within {@code error} of {@code offset}. */
    private record Reading(long offset, long error) {}

    private final Participants crew;
    private final int self;
    private final List<Deque<Reading>> readings;
    private volatile @Nullable Long zero;
    private long worstError;
    private long widestOffset;

    public ClockSync(Deployment deployment, Participants crew) {
        this.crew = crew;
        self = deployment.coordinator();
        readings = deployment.everyone().stream()
                .<Deque<Reading>>map(_ -> new ArrayDeque<>())
                .toList();
    }

    /** Fixes time zero, on the coordinator's clock. */
    public void begin(long wallMicros) throws InterruptedException {
        zero = wallMicros;
        round();
    }

    public synchronized void round() throws InterruptedException {
        Futures.await(
                "comparing clocks",
                Participants.PATIENCE,
                Futures.all(IntStream.range(0, readings.size())
                        .mapToObj(this::compare)
                        .toList()));
        Long wallMicros = zero;
        if (wallMicros == null) {
            return;
        }
        List<CompletableFuture<Reply>> told = new ArrayList<>();
        for (int participant = 0; participant < readings.size(); participant++) {
            Reading best = participant == self
                    ? new Reading(0, 0)
                    : Collections.min(readings.get(participant), Comparator.comparingLong(Reading::error));
            worstError = Math.max(worstError, best.error());
            widestOffset = Math.max(widestOffset, Math.abs(best.offset()));
            told.add(crew.ask(participant, new Task.SetZero(wallMicros + best.offset())));
        }
        Futures.await("setting time zero", Participants.PATIENCE, Futures.all(told));
    }

    private CompletableFuture<Void> compare(int participant) {
        CompletableFuture<Void> pings = CompletableFuture.completedFuture(null);
        for (int i = 0; i < PINGS && participant != self; i++) {
            pings = pings.thenCompose(_ -> ping(participant));
        }
        return pings;
    }

    private CompletableFuture<Void> ping(int participant) {
        long asked = Clocks.trueMicros();
        return crew.ask(participant, new Task.TellTime()).thenAccept(reply -> {
            long half = (Clocks.trueMicros() - asked) / 2;
            Deque<Reading> recent = readings.get(participant);
            recent.add(new Reading(((Reply.Time) reply).wallMicros() - asked - half, half));
            if (recent.size() > REMEMBERED) {
                recent.remove();
            }
        });
    }

    /** The most by which any machine's corrected clock can have differed from the coordinator's. */
    public synchronized long worstError() {
        return worstError;
    }

    /** The largest correction. */
    public synchronized long widestOffset() {
        return widestOffset;
    }
}
