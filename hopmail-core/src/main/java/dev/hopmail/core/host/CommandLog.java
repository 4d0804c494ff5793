package dev.hopmail.core.host;

import dev.hopmail.core.host.CommandStore.Line;
import dev.hopmail.core.lock.Clearance;
import dev.hopmail.core.lock.Moment;
import dev.hopmail.core.node.Env;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a host's {@link CommandHistory} on its disk. One write is under way at a time, and all that comes meanwhile shares
 * the next. No command waits long for a disk that fails or hangs: the disk proves nothing after a restore, and only
 * tells which commands a process that has ended is known to have sent.
 */
final class CommandLog {
    private static final Logger LOG = LoggerFactory.getLogger(CommandLog.class);
    private static final long HUNG_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int SPARE_LINES = 4_096;

    private final CommandHistory history;
    private final Env env;
    private final CommandStore store;
    private List<Line> unwritten = new ArrayList<>();
    private List<Runnable> waiting = new ArrayList<>();
    /** Those who wait for the write that is under way, if one is. */
    private @Nullable List<Runnable> writing;

    private @Nullable Moment lastSent;
    private int storedLines;
    // The file may be missing or torn, or have an earlier release's word that it is whole.
    private boolean rewrite = true;
    private boolean broken;
    private boolean resting;
    private boolean watching;
    private long writeBeganNanos;

    CommandLog(Env env, CommandStore store, CommandHistory history) {
        this.env = env;
        this.store = store;
        this.history = history;
    }

    void keep(Clearance latest) {
        if (!latest.equals(history.clearance())) {
            history.keep(latest);
            // It may be large, so the file never has two.
            rewrite = true;
            write();
        }
    }

    /** Runs the task once those holds, or that there are none, is synced, or once the disk has failed. */
    void keep(CommandStore.@Nullable Held latest, Runnable then) {
        if (!Objects.equals(latest, history.held())) {
            history.keepHolds(latest);
            rewrite = true;
        }
        whenSynced(then);
    }

    /** Writes the line soon, with nobody waiting for it. */
    void note(CommandStore.Sent sent) {
        add(sent);
        write();
    }

    private void add(CommandStore.Sent sent) {
        lastSent = sent.moment();
        if (history.add(sent) && !broken) {
            unwritten.add(sent);
        }
    }

    /** Runs the task once the line is synced, or once the disk has failed. */
    void record(CommandStore.Sent sent, Runnable then) {
        add(sent);
        whenSynced(then);
    }

    private void whenSynced(Runnable then) {
        if (broken || (writing == null && unwritten.isEmpty() && !rewrite)) {
            then.run();
        } else {
            waiting.add(then);
        }
        write();
    }

    /** Brings the disk up to date. */
    void write() {
        rewrite |= storedLines > 2 * history.lines() + SPARE_LINES;
        if (writing != null || resting || (unwritten.isEmpty() && !rewrite)) {
            return;
        }
        boolean replacing = rewrite;
        List<Line> lines = replacing ? everything() : unwritten;
        storedLines = (replacing ? 0 : storedLines) + lines.size();
        writing = waiting;
        waiting = new ArrayList<>();
        unwritten = new ArrayList<>();
        rewrite = false;
        writeBeganNanos = env.nanos();
        var _ = store.write(lines, replacing).whenComplete((_, failure) -> env.execute(() -> written(failure)));
        watch();
    }

    private List<Line> everything() {
        List<Line> lines = new ArrayList<>();
        Clearance clearance = history.clearance();
        history.all().forEach(lines::add);
        if (clearance != null) {
            lines.add(new CommandStore.Cleared(clearance));
        }
        Optional.ofNullable(history.held()).ifPresent(lines::add);
        return lines;
    }

    private void written(@Nullable Throwable failure) {
        List<Runnable> done = writing == null ? List.of() : writing;
        writing = null;
        if (failure != null) {
            if (lastSent != null) {
                history.failedToWrite(lastSent);
            }
            breakDown(done, failure.toString());
            resting = true;
            env.schedule(RETRY_NANOS, () -> {
                resting = false;
                write();
            });
            return;
        }
        if (broken) {
            // Commands wait again from here, and the next write catches up with those that did not.
            broken = false;
            rewrite = true;
            LOG.info("This host can record its commands again");
        }
        done.forEach(Runnable::run);
        if (unwritten.isEmpty() && !rewrite) {
            // They repeat a line of the write that has just ended.
            List<Runnable> repeats = waiting;
            waiting = new ArrayList<>();
            repeats.forEach(Runnable::run);
        }
        write();
    }

    private void breakDown(List<Runnable> unsynced, String why) {
        if (!broken) {
            LOG.warn("This host cannot record its commands, so a restore would lock all its devices: {}", why);
        }
        broken = true;
        rewrite = true;
        unwritten.clear();
        List<Runnable> commands = new ArrayList<>(unsynced);
        commands.addAll(waiting);
        waiting.clear();
        commands.forEach(Runnable::run);
    }

    private void watch() {
        if (watching || writing == null) {
            return;
        }
        watching = true;
        env.schedule(writeBeganNanos + HUNG_NANOS - env.nanos(), () -> {
            watching = false;
            if (writing != null && env.nanos() - writeBeganNanos >= HUNG_NANOS) {
                List<Runnable> unsynced = writing;
                writing = List.of();
                breakDown(unsynced, "its disk has not answered for 5 s");
            } else {
                watch();
            }
        });
    }
}
