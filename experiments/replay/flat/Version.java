package dev.hopmail.core.depot.state;

import dev.hopmail.core.codec.*;
import dev.hopmail.core.parcel.*;
import java.util.*;
import dev.hopmail.core.route.*;

final class Version {
    static final CompactRecords LAYOUT = new CompactRecords();
    static void write(Out out, DepotRecord record, long micros) { LAYOUT.write(out, record, micros); }
    static DepotRecord read(In in, long micros) { return LAYOUT.read(in, micros); }
    static DepotRecord copy(DepotRecord record, long micros) { Out out = new Out(512); write(out, record, micros); return read(new In(out.toBytes()), micros); }
    static DepotRecord settle(Resident agent, String receiver, long seq) { return new DepotRecord.Settle(agent.attachment, seq); }
    static DepotRecord forget(Resident agent, String sender, long seq) { return new DepotRecord.Forget(agent.attachment, sender, seq); }
    static DepotRecord create(long number, String name) {
        byte[] cargo = Codec.of(Cargo.class).encode(new Newborn(name, "T", "host-0", "@bench", null, List.of()));
        return new DepotRecord.Receive(1, new ParcelFrame.Piece(number, 0, 1, Slice.of(cargo), null, Codec.FORMAT));
    }
    static long issued(Resident agent) { return agent.outbox().issued(); }
    static void apply(DepotMachine machine, In in, long stamp, int bytes) { machine.apply(in, stamp); }
}
