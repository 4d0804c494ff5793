package dev.hopmail.runtime.net;

import dev.hopmail.core.link.FrameReader;
import dev.hopmail.core.node.BytePool;

/** What one link of a host holds of a server's heap. A host's links share one limit, since nothing limits how many it opens. */
final class HostBuffers {
    /** For the largest turn, and what a link that died unnoticed has of another. Buffers grow by doubling. */
    private static final long MOST_BYTES = 96 << 20;
    /** About what TLS and the link itself keep. */
    private static final long LINK_BYTES = 64 << 10;
    /** A smaller backlog is not counted, and takes no lock. */
    private static final long BACKLOG_STEP_BYTES = 16 << 10;

    private final BytePool.Account ofHost;
    private final BytePool.Account unreadByHost;
    private long charged;
    private long unread;

    HostBuffers(BytePool.Account ofHost, BytePool.Account unreadByHost) {
        this.ofHost = ofHost;
        this.unreadByHost = unreadByHost;
    }

    /** Counts what waits to be sent on this link. */
    void noteBacklog(long bytes) {
        long rounded = bytes / BACKLOG_STEP_BYTES * BACKLOG_STEP_BYTES;
        if (rounded != unread) {
            unreadByHost.add(rounded - unread);
            unread = rounded;
        }
    }

    /** What the host's other links leave to this one of a limit on their backlogs. */
    long shareOf(long mostBytes) {
        return unread == 0 ? mostBytes : Math.max(BACKLOG_STEP_BYTES, mostBytes - (unreadByHost.held() - unread));
    }

    /** Counts what the link holds now, and says whether its host may have that much. */
    boolean charge(FrameReader reader) {
        // Nearly every read changes nothing, and takes no lock.
        if (LINK_BYTES + reader.bufferBytes() != charged && ofHost.held() > MOST_BYTES / 4) {
            reader.dropIdleBuffer();
        }
        long more = LINK_BYTES + reader.bufferBytes() - charged;
        if (more < 0) {
            ofHost.add(more);
        } else if (more > 0 && !ofHost.tryTake(more, MOST_BYTES)) {
            return false;
        }
        charged += more;
        return true;
    }

    void release() {
        noteBacklog(0);
        ofHost.add(-charged);
        charged = 0;
    }
}
