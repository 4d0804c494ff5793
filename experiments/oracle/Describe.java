package dev.hopmail.core.depot.state;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.parcel.Parcel;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;

/** All of a depot's state as text. It compiles against both machines. */
final class Describe {
    static Map<String, String> all(DepotState state) {
        Map<String, String> all = new TreeMap<>();
        for (Resident agent : state.agents()) {
            all.put(agent.name, agent.attachment + " " + agent.footprint() + " " + agent.mailbox().taken() + " "
                    + text(Codec.of(AgentImage.class).encode(agent.frozenImage())));
        }
        state.outbound.parcels().forEach(parcel -> all.put(" " + parcel.id(), text(Codec.of(Parcel.class).encode(parcel))));
        all.put(" rest", state.pointers + " " + state.audit + " " + state.inbound.landed() + " " + state.totals.effects());
        all.put(" unusual", state.totals.unusual().stream().map(agent -> agent.name).sorted().toList().toString());
        return all;
    }

    private static String text(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }
}
