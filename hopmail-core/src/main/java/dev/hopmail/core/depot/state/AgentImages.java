package dev.hopmail.core.depot.state;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.mail.Backlog;
import dev.hopmail.core.parcel.Cargo;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A depot's agents, for whoever has replayed a backup into it. */
public final class AgentImages {
    private static final int PIECE_BYTES = 1 << 20;

    private AgentImages() {}

    /** Gives all of an agent in pieces, which are the same whichever member's state it is in. */
    public static void encode(Resident agent, Consumer<byte[]> sink) {
        sink.accept(Codec.of(Cargo.class).encode(agent.frozenWithoutBacklog()));
        Backlog backlog = Backlog.of(agent);
        encode(backlog, sink);
        backlog.release();
    }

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
}
