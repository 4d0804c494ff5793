package dev.hopmail.core.host;

import dev.hopmail.core.uplink.Caution;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The jobs of guests that may have killed hosts. Each is announced before it runs. They run side by side, except that one
 * which the next death would pause runs alone among them, so that this death points at it. Soon after a crash they all take
 * turns, or the first killer would end the host before the others had left any evidence.
 */
final class Suspects {
    private final Consumer<Job> announce;
    private final Consumer<Job> discard;
    private final BooleanSupplier crashedLately;
    private final ArrayDeque<Job> waiting = new ArrayDeque<>();
    // By attachment, until they end.
    private final Map<Long, Job> announced = new LinkedHashMap<>();
    // Whether what is announced is a job that runs alone.
    private boolean alone;

    /** {@code discard} gets each job whose guest was dropped before it could be announced. */
    Suspects(Consumer<Job> announce, Consumer<Job> discard, BooleanSupplier crashedLately) {
        this.crashedLately = crashedLately;
        this.discard = discard;
        this.announce = announce;
    }

    void add(Job job) {
        waiting.add(job);
        proceed();
    }

    @Nullable
    Job announced(long attachment) {
        return announced.get(attachment);
    }

    void end(Job job) {
        if (!announced.isEmpty() && announced.remove(job.guest.attachment, job)) {
            proceed();
        }
    }

    private void proceed() {
        for (Job job = waiting.peek(); job != null; job = waiting.peek()) {
            if (!job.guest.dropped) {
                job.alone = job.guest.caution == Caution.ALONE;
                job.apart = job.guest.caution == Caution.APART;
                if (!announced.isEmpty() && (alone || job.alone || job.apart || crashedLately.getAsBoolean())) {
                    return;
                }
                alone = job.alone || job.apart;
                announced.put(job.guest.attachment, job);
                announce.accept(job);
            } else {
                discard.accept(job);
            }
            waiting.remove();
        }
    }
}
