package dev.hopmail.sim.source;

import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.client.SourceRecord;
import dev.hopmail.core.source.SourceMark;
import dev.hopmail.sim.world.World;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** One life of a bridge or a connector. It starts at the committed offset, or after a restore at the first, and nothing fences it. */
final class Reader {
    private static final int MOST_UNSETTLED = 24;

    /** Sends a record. {@code after} is its agent's previous unsettled position. */
    interface Post {
        CompletableFuture<Receipt> send(int epoch, long after, SourceRecord record);
    }

    private final World world;
    private final Topic topic;
    private final long era;
    private final Post post;
    private final BooleanSupplier alive;
    private final NavigableSet<Integer> unsettled = new TreeSet<>();
    private int next;
    private boolean wentBack;
    private boolean endsEachEpoch;

    /** Its posts are held up by anything to {@code shuffleNanos}, so they pass each other. */
    Reader(World world, Topic topic, long era, Post post, long shuffleNanos, BooleanSupplier alive) {
        this.world = world;
        this.topic = topic;
        this.era = era;
        this.post = post;
        this.alive = alive;
        next = topic.committed.era() == era && topic.replayed == null ? topic.committed.offset() : 0;
        world.repeat(30 * World.MILLI, this::running, () -> read(shuffleNanos));
        world.repeat(
                World.SECOND,
                this::running,
                () -> topic.committed = new Topic.Commit(unsettled.isEmpty() ? next : unsettled.first(), era));
    }

    /** For posts that keep no order between epochs: it lets each epoch settle before it begins the next. */
    Reader endingEachEpoch() {
        endsEachEpoch = true;
        return this;
    }

    boolean running() {
        return !wentBack && alive.getAsBoolean();
    }

    private void read(long shuffleNanos) {
        while (next < topic.entries.size() && unsettled.size() < MOST_UNSETTLED && !awaitsEarlierEpoch()) {
            int offset = next++;
            unsettled.add(offset);
            if (shuffleNanos == 0) {
                send(offset);
            } else {
                world.after(world.dice().between(1, shuffleNanos), () -> send(offset));
            }
        }
    }

    private boolean awaitsEarlierEpoch() {
        return endsEachEpoch
                && !unsettled.isEmpty()
                && topic.place(unsettled.first()).epoch() != topic.place(next).epoch();
    }

    private void send(int offset) {
        if (!running()) {
            return;
        }
        SourceRecord record = topic.record(offset);
        long after = unsettled.headSet(offset).stream()
                .filter(earlier -> topic.entries.get(earlier).agent().equals(record.agent()))
                .mapToLong(earlier -> topic.place(earlier).position())
                .max()
                .orElse(SourceMark.NONE);
        var _ = post.send(topic.place(offset).epoch(), after, record)
                .exceptionally(Receipt::of)
                .thenAccept(receipt -> {
                    if (Source.settles(receipt)) {
                        topic.settled(offset, era, receipt);
                        unsettled.remove(offset);
                    } else {
                        world.reach("source told " + receipt.problem());
                        wentBack |= receipt.problem() == Problem.WENT_BACK;
                        world.after(world.dice().between(1, 40 * World.MILLI), () -> send(offset));
                    }
                });
    }
}
