package dev.hopmail.core.depot.state;

import dev.hopmail.core.codec.*;
import dev.hopmail.core.route.*;

final class Version {
    static final CompactRecords LAYOUT = new CompactRecords();
    static void write(Out out, DepotRecord record, long micros) { LAYOUT.write(out, record, micros); }
    static DepotRecord read(In in, long micros) { return LAYOUT.read(in, micros); }
    static DepotRecord copy(DepotRecord record, long micros) { Out out = new Out(512); write(out, record, micros); return read(new In(out.toBytes()), micros); }
    static DepotRecord settle(Resident agent, String receiver, long seq) { return new DepotRecord.Settle(agent.attachment, seq); }
    static DepotRecord forget(Resident agent, String sender, long seq) { return new DepotRecord.Forget(agent.attachment, sender, seq); }
    static void applied(DepotMachine machine, int bytes) { machine.rules.state.loans.applied(bytes); }
}
