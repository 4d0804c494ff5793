package dev.hopmail.core.mail;

import dev.hopmail.core.codec.Out;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** The bytes of a run of the spill file, in the heap. Those of a queue are {@link StoredEntry}s' blocks, end to end. */
final class Run {
    final byte[] bytes;
    /** The stretches that hold it until it is spilled. */
    int holders;

    private int @Nullable [] starts;

    Run(byte[] bytes) {
        this.bytes = bytes;
    }

    /** Of the blocks that were {@linkplain StoredEntry#copyTo copied} there, which it leaves empty. */
    static Run take(Out blocks) {
        Run run = new Run(blocks.toBytes());
        blocks.clear();
        return run;
    }

    private int[] starts() {
        if (starts == null) {
            IntArrayList found = new IntArrayList();
            for (int at = 0; at < bytes.length; at += new StoredEntry(bytes, at).length()) {
                found.addInt(at);
            }
            starts = found.toIntArray();
        }
        return starts;
    }

    int size() {
        return starts().length;
    }

    StoredEntry entry(int index) {
        return new StoredEntry(bytes, starts()[index]);
    }
}
