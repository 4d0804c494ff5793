package dev.hopmail.core.store;

import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.node.SpillDisk;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One server's {@link SpillDisk}s in memory, for simulations and tests. They can be made slow, full or damaged. */
public final class MemorySpill {
    private final Set<Piece> pieces = new LinkedHashSet<>();
    private Runnable onAccess = () -> {};
    private long quotaBytes = Long.MAX_VALUE;
    private long usedBytes;
    private long keptBytes;
    private long reads;
    private boolean full;
    private boolean damaged;

    /** One member's. */
    public final class Disk implements SpillDisk {
        private final Sizes sizes;
        private final boolean holdsMail;
        private long ownBytes;

        private Disk(Sizes sizes, boolean holdsMail) {
            this.sizes = sizes;
            this.holdsMail = holdsMail;
        }

        @Override
        public @Nullable Segment create() {
            Piece piece = new Piece(this);
            pieces.add(piece);
            return piece;
        }

        @Override
        public Sizes sizes() {
            return sizes;
        }

        @Override
        public long usedBytes() {
            return usedBytes;
        }

        @Override
        public long keptBytes() {
            return keptBytes;
        }

        /** This member's part of {@link #usedBytes}. */
        public long ownBytes() {
            return ownBytes;
        }

        private void grew(long bytes) {
            ownBytes += bytes;
            usedBytes += bytes;
            keptBytes += holdsMail ? 0 : bytes;
        }

        @Override
        public long quotaBytes() {
            return quotaBytes;
        }

        /** Deletes its segments, once its member has stopped. */
        public void close() {
            List.copyOf(pieces).stream()
                    .filter(piece -> piece.owner.equals(this))
                    .forEach(Piece::delete);
        }
    }

    private final class Piece implements SpillDisk.Segment {
        final Disk owner;
        byte[] contents = {};
        int size;

        Piece(Disk owner) {
            this.owner = owner;
        }

        @Override
        public boolean write(int position, byte[] bytes, int from, int length) {
            Invariant.check(position == size && pieces.contains(this), "a segment is written in order");
            onAccess.run();
            if (full) {
                return false;
            }
            if (size + length > contents.length) {
                contents = Arrays.copyOf(contents, size + Math.max(size / 2, length));
            }
            System.arraycopy(bytes, from, contents, size, length);
            size += length;
            owner.grew(length);
            return true;
        }

        @Override
        public boolean read(int position, byte[] into) {
            Invariant.check(position + into.length <= size && pieces.contains(this), "only what is there is read");
            onAccess.run();
            reads++;
            System.arraycopy(contents, position, into, 0, into.length);
            return true;
        }

        @Override
        public void delete() {
            Invariant.check(pieces.remove(this), "a segment is deleted once");
            owner.grew(-size);
        }
    }

    public Disk disk(SpillDisk.Sizes sizes) {
        return disk(sizes, true);
    }

    public Disk disk(SpillDisk.Sizes sizes, boolean holdsMail) {
        return new Disk(sizes, holdsMail);
    }

    /** While set, every write is refused. */
    public void full(boolean refusing) {
        full = refusing;
    }

    public void quota(long bytes) {
        quotaBytes = bytes;
    }

    /** Sets what precedes each read and write, such as a pause. */
    public void onAccess(Runnable action) {
        onAccess = action;
    }

    /** Flips a bit in about one byte of so many. */
    public void damage(RandomGenerator random, int everyBytes) {
        for (Piece piece : pieces) {
            for (int at = random.nextInt(everyBytes); at < piece.size; at += 1 + random.nextInt(2 * everyBytes)) {
                piece.contents[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                damaged = true;
            }
        }
    }

    public long usedBytes() {
        return usedBytes;
    }

    public boolean damaged() {
        return damaged;
    }

    public long reads() {
        return reads;
    }
}
