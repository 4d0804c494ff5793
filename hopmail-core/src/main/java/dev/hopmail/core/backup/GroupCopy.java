package dev.hopmail.core.backup;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps a usable {@link LogCopy} of one group. It replaces one that is lost, and one that has grown too long. */
final class GroupCopy {
    private final Function<LogCopy.Mode, LogCopy> fresh;
    private LogCopy current;
    /** It catches up while cuts go on in the current one. */
    private @Nullable LogCopy successor;

    private int losses;
    private boolean resumed;

    /** {@code fresh} starts a copy, given the mode that this group needs. */
    GroupCopy(Function<LogCopy.Mode, LogCopy> fresh) {
        this.fresh = fresh;
        this.current = fresh.apply(LogCopy.Mode.PACED);
    }

    LogCopy current() {
        return current;
    }

    /** How many copies have been lost since the last cut. */
    int losses() {
        return losses;
    }

    /** One loss may be bad luck. After two the pace is too slow for this group's log, and after three so is the line. */
    private LogCopy.Mode nextMode() {
        return switch (losses) {
            case 0, 1 -> LogCopy.Mode.PACED;
            // In turns, since a member may be unable to pin anything.
            default -> losses % 2 == 1 ? LogCopy.Mode.CUT_FIRST : LogCopy.Mode.UNPACED;
        };
    }

    void mend() {
        if (current.lost()) {
            // Members are not expected to keep their logs through a pause.
            losses += resumed ? 0 : 1;
            replace();
        }
    }

    private void replace() {
        current.close();
        current = successor != null ? successor : fresh.apply(nextMode());
        successor = null;
        resumed = false;
    }

    /** After a cut, if copying goes on. */
    void renew() {
        losses = 0;
        if (!current.follows()) {
            replace();
        } else if (successor == null) {
            successor = current.overgrown() ? fresh.apply(LogCopy.Mode.PACED) : null;
        } else if (successor.lost()) {
            successor.close();
            successor = fresh.apply(LogCopy.Mode.UNPACED);
        } else if (successor.ready()) {
            replace();
        }
    }

    /** After a cut, if it does not. */
    void pause() {
        losses = 0;
        current.pause();
    }

    void resume() {
        if (current.overgrown() || current.lost() || !current.follows()) {
            replace();
        } else {
            resumed = true;
            current.resume();
        }
    }

    void close() {
        current.close();
        if (successor != null) {
            successor.close();
        }
    }
}
