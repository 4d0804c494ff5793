package dev.hopmail.core.route;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.CodedBy;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import java.util.Arrays;
import java.util.Objects;

/**
 * A list of letters' rounds. Those of one sender's leader are close together, so most take one byte.
 *
 * <pre>rounds = count, (round less the one before)*</pre>
 */
@CodedBy(Rounds.Coder.class)
public final class Rounds {
    private long[] rounds;
    private int size;

    public Rounds(int capacity) {
        rounds = new long[capacity];
    }

    public void add(long round) {
        if (size == rounds.length) {
            rounds = Arrays.copyOf(rounds, 2 * size + 1);
        }
        rounds[size++] = round;
    }

    public long get(int index) {
        return rounds[Objects.checkIndex(index, size)];
    }

    public int size() {
        return size;
    }

    public void clear() {
        size = 0;
    }

    @Override
    public String toString() {
        return Arrays.toString(Arrays.copyOf(rounds, size));
    }

    /** Writes the layout above. */
    public static final class Coder extends Codec<Rounds> {
        @Override
        public void write(Out out, Rounds list) {
            out.writeInt(list.size);
            for (int i = 0; i < list.size; i++) {
                out.writeLong(list.rounds[i] - (i == 0 ? 0 : list.rounds[i - 1]));
            }
        }

        @Override
        public Rounds read(In in) {
            int count = in.readItemCount();
            Rounds list = new Rounds(count);
            for (long round = 0; count > 0; count--) {
                round += in.readLong();
                list.add(round);
            }
            return list;
        }
    }
}
