package dev.hopmail.bench.check;

import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;

/**
 * The times of the turn that sent or applied a timed message.
 *
 * @param arrived when the agent's latest arrival committed, or 0 for none since time zero
 * @param ran when the handler ran
 * @param machine the place, in the list of machines, of the one whose server committed the turn
 */
record Stamp(long arrived, long ran, long committed, int machine) {
    void write(Out out) {
        out.writeLong(arrived);
        out.writeLong(ran);
        out.writeLong(committed);
        out.writeInt(machine);
    }

    static Stamp read(In in) {
        return new Stamp(in.readLong(), in.readLong(), in.readLong(), in.readInt());
    }

    /** A turn that two leaders applied was committed by the first. */
    Stamp earlier(Stamp other) {
        return other.committed < committed ? other : this;
    }
}
