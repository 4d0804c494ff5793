package dev.hopmail.core.depot.state;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Labelled;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.mail.Backlog;
import dev.hopmail.core.parcel.Cargo;
import dev.hopmail.core.parcel.Parcel;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A depot's agents, for whoever has replayed a backup into it. */
public final class AgentImages {
    private static final int PIECE_BYTES = 1 << 20;

    private AgentImages() {}

    /** Gives all of an agent in pieces, which are the same whichever member's state it is in. */
    public static void encode(Resident agent, Consumer<byte[]> sink) {
        Backlog backlog = Backlog.of(agent);
        encode(agent.frozenWithoutBacklog(), backlog, sink);
        backlog.release();
    }

    /** The same for what a parcel holds. */
    public static void encode(Cargo cargo, @Nullable Backlog backlog, Consumer<byte[]> sink) {
        // In the lowest format, so that every release gives the same bytes.
        Out out = new Out(256);
        Labelled.write(Codec.of(Cargo.class), out, cargo, Codec.FORMAT);
        sink.accept(out.toBytes());
        if (backlog != null) {
            encode(backlog, sink);
        }
    }

    /** The same for a backlog alone. */
    public static void encode(Backlog backlog, Consumer<byte[]> sink) {
        for (long from = 0; from < backlog.size(); ) {
            Backlog.Piece piece = backlog.piece(from, PIECE_BYTES);
            sink.accept(Codec.of(Backlog.Piece.class).encode(piece));
            from += piece.size();
        }
    }

    /** With all their mail, read into the heap. Each encodes to the same bytes whichever member's state this is. They share its values, so it must not change. */
    public static Stream<AgentImage> of(DepotState state) {
        return state.agents().stream().map(Resident::frozenImage);
    }

    /** The agent in one of that state's parcels, with all of its backlog. */
    public static AgentImage of(DepotState state, Parcel parcel) {
        Backlog backlog = state.outbound.backlog(parcel.id());
        if (backlog == null) {
            return (AgentImage) parcel.cargo();
        }
        Resident agent = new Resident((AgentImage) parcel.cargo(), state.totals.mail);
        backlog.copy().moveTo(agent);
        AgentImage image = agent.frozenImage();
        agent.discard();
        return image;
    }
}
