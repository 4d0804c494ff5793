package dev.hopmail.core.group;

import dev.hopmail.core.call.BackupAnswer;
import dev.hopmail.core.call.BackupRequest;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.hold.HoldRequest;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.log.LogStatus;
import dev.hopmail.core.log.ReplicatedLog;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Link;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a member's log as it is while a salvage reads it. The member hears nothing else meanwhile, just as in a
 * partition. That ends with the salvage's link, so a command that is killed or declined leaves nothing frozen.
 * A member is also frozen while its server is bound by a promise to a restore, and once both of two sites have failed over.
 */
final class Freeze {
    /** For a salvage whose link has died unnoticed. One that is merely slow finds out that it has ended. */
    private static final long LONGEST_NANOS = TimeUnit.MINUTES.toNanos(15);

    private final Env env;
    private final ReplicatedLog log;
    private final Consumer<Link> onClosed;
    private final Set<Link> unheard = new LinkedHashSet<>();
    private @Nullable Link holder;
    private long id;
    private long renewedNanos;
    private LogPosition end = LogPosition.START;

    /** {@code onClosed} hears of each link that this closes. */
    Freeze(Env env, ReplicatedLog log, Consumer<Link> onClosed) {
        this.env = env;
        this.log = log;
        this.onClosed = onClosed;
    }

    /** Begins it, or renews it. */
    BackupAnswer.Frozen hold(Link link) {
        if (holder == null) {
            id = env.random().nextLong();
            end = log.committed().end();
        }
        holder = link;
        renewedNanos = env.nanos();
        LogStatus status = log.status();
        return new BackupAnswer.Frozen(
                id,
                log.committed().snapshot(),
                end,
                status.voters(),
                status.knownLoss().isEmpty(),
                log.committed().pedigree());
    }

    /** The last entry that this link may read. A salvage also gets those that are not known to have committed. */
    long readableThrough(Link link) {
        return link.equals(holder) ? end.index() : log.committed().commitIndex();
    }

    boolean holds() {
        return holder != null || env.eras().promised() || env.eras().failovers().split();
    }

    /** Whether the member must not hear that frame. */
    boolean drops(Link link, Frame frame) {
        if ((!holds() && !unheard.contains(link))
                || (frame instanceof CallFrame.Call call && onlyReads(call.request()))) {
            return false;
        }
        unheard.add(link);
        return true;
    }

    private static boolean onlyReads(Request request) {
        return request instanceof HoldRequest.Recall
                || (request instanceof BackupRequest && !(request instanceof BackupRequest.RaiseCut));
    }

    void closed(Link link) {
        unheard.remove(link);
        if (link.equals(holder)) {
            thaw();
        }
    }

    void tick() {
        if (holder != null ? env.nanos() - renewedNanos > LONGEST_NANOS : !unheard.isEmpty() && !holds()) {
            thaw();
        }
    }

    /** A peer may count on every frame of a link that has stayed open. */
    private void thaw() {
        holder = null;
        for (Link link : List.copyOf(unheard)) {
            unheard.remove(link);
            link.close();
            onClosed.accept(link);
        }
    }
}
