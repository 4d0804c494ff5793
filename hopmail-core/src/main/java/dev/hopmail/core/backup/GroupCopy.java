package dev.hopmail.core.backup;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps a usable {@link LogCopy} of one group. It replaces one that is lost, and one that has grown too long. */
final class GroupCopy {
    private final Function<Boolean, LogCopy> fresh;
    private LogCopy current;
    /** It catches up while cuts go on in the current one. */
    private @Nullable LogCopy successor;

    private int losses;
    private boolean resumed;

    /** {@code fresh} starts a copy, given whether it should keep to the pace. */
    GroupCopy(Function<Boolean, LogCopy> fresh) {
        this.fresh = fresh;
        this.current = fresh.apply(true);
    }

    LogCopy current() {
        return current;
    }

    /** How many copies have been lost since the last cut. */
    int losses() {
        return losses;
    }

    /** One loss may be bad luck, but after two the pace is too slow for this group's log. */
    void mend() {
        if (current.lost()) {
            // Members are not expected to keep their logs through a pause.
            losses += resumed ? 0 : 1;
            replace();
        }
    }

    private void replace() {
        current.close();
        current = successor != null ? successor : fresh.apply(losses < 2);
        successor = null;
        resumed = false;
    }

    /** After a cut, if copying goes on. */
    void renew() {
        losses = 0;
        if (successor == null) {
            successor = current.overgrown() ? fresh.apply(true) : null;
        } else if (successor.lost()) {
            successor.close();
            successor = fresh.apply(false);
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
        if (current.overgrown() || current.lost()) {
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
