package dev.hopmail.core.host;

import dev.hopmail.core.host.CommandStore.Line;
import dev.hopmail.core.lock.Clearance;
import dev.hopmail.core.lock.Moment;
import dev.hopmail.core.node.Env;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a host's {@link CommandHistory} on its disk. One write is under way at a time, and all that comes meanwhile shares
 * the next. No command waits long for a disk that fails or hangs: the record then has a gap, and begins again after it.
 */
final class CommandLog {
    private static final Logger LOG = LoggerFactory.getLogger(CommandLog.class);
    private static final long HUNG_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int SPARE_LINES = 4_096;

    final CommandHistory history;

    private final Env env;
    private final CommandStore store;
    private final Runnable onGapChanged;
    private List<Line> unwritten = new ArrayList<>();
    private List<Runnable> waiting = new ArrayList<>();
    /** Those who wait for the write that is under way, if one is. */
    private @Nullable List<Runnable> writing;

    private @Nullable Clearance clearance;
    private @Nullable Moment now;
    private int storedLines;
    private boolean rewrite;
    private boolean broken;
    private boolean resting;
    private boolean watching;
    private long writeBeganNanos;
    // How often a command has gone without its line.
    private long unrecorded;
    private long gap;
    private boolean gapOpen;

    /** {@code onGapChanged} hears when {@link #gap} opens or closes. */
    CommandLog(Env env, String host, CommandStore store, Runnable onGapChanged) {
        this.env = env;
        this.store = store;
        this.onGapChanged = onGapChanged;
        history = new CommandHistory(host);
        List<Line> lines = store.load();
        storedLines = lines.size();
        for (Line line : lines) {
            switch (line) {
                case CommandStore.Since since -> history.beginAt(since.moment());
                case CommandStore.Sent sent -> history.add(sent);
                case CommandStore.Cleared cleared -> clearance = cleared.clearance();
            }
        }
    }

    /** Takes the depot's word that no command so far has had a later moment. */
    void reached(Moment moment) {
        now = now == null ? moment : now.orLater(moment);
        if (history.since() == null) {
            beginAgain();
        }
    }

    /** The roster's latest word, of whatever era. */
    @Nullable
    Clearance clearance() {
        return clearance;
    }

    void keep(Clearance latest) {
        if (!latest.equals(clearance)) {
            clearance = latest;
            // It may be large, so the file never has two.
            rewrite = true;
            write();
        }
    }

    /** Writes the line soon, with nobody waiting for it. */
    void note(CommandStore.Sent sent) {
        add(sent);
        write();
    }

    private void add(CommandStore.Sent sent) {
        reached(sent.moment());
        if (history.add(sent) && !broken) {
            unwritten.add(sent);
        }
    }

    /** Runs the task once the line is synced, or once the disk has failed. */
    void record(CommandStore.Sent sent, Runnable then) {
        add(sent);
        if (broken) {
            goUnrecorded(List.of(then));
        } else if (writing == null && unwritten.isEmpty() && !rewrite) {
            then.run();
        } else {
            waiting.add(then);
        }
        write();
    }

    /** The id of the last gap in the record, or 0. */
    long gap() {
        return gap;
    }

    /** Whether the disk may still claim that its record is whole. */
    boolean gapOpen() {
        return gapOpen;
    }

    /** An earlier process sent commands without recording them, and could not say so on the disk. */
    void inheritGap(long id) {
        gap = id;
        gapOpen = true;
        beginAgain();
    }

    private void beginAgain() {
        if (now != null) {
            history.beginAt(now);
        }
        unrecorded++;
        rewrite = true;
        write();
    }

    private void goUnrecorded(List<Runnable> commands) {
        if (!commands.isEmpty()) {
            boolean opens = !gapOpen;
            gap = opens ? env.random().nextLong() | 1 : gap;
            gapOpen = true;
            if (opens) {
                onGapChanged.run();
            }
            unrecorded++;
            commands.forEach(Runnable::run);
        }
    }

    private void write() {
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
        long unrecordedBefore = unrecorded;
        var _ = store.write(lines, replacing)
                .whenComplete((_, failure) ->
                        env.execute(() -> written(failure, replacing && unrecorded == unrecordedBefore)));
        watch();
    }

    private List<Line> everything() {
        List<Line> lines = new ArrayList<>();
        Moment since = history.since();
        // Commands do not wait for this write, so it cannot vouch for them.
        if (since != null && !broken) {
            lines.add(new CommandStore.Since(since));
        }
        history.all().forEach(lines::add);
        if (clearance != null) {
            lines.add(new CommandStore.Cleared(clearance));
        }
        return lines;
    }

    /** {@code whole} says that the disk now has all that this host knows. */
    private void written(@Nullable Throwable failure, boolean whole) {
        List<Runnable> done = writing == null ? List.of() : writing;
        writing = null;
        if (failure != null) {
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
        } else if (whole && gapOpen) {
            gapOpen = false;
            onGapChanged.run();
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
        goUnrecorded(commands);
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
                // Next in line, so that whoever reads the file does not take it for whole.
                var _ = store.write(List.of(), true);
                breakDown(unsynced, "its disk has not answered for 5 s");
            } else {
                watch();
            }
        });
    }
}
