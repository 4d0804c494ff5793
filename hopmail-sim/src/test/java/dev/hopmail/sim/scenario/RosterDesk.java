package dev.hopmail.sim.scenario;

import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.roster.protocol.Bundle;
import dev.hopmail.core.roster.protocol.RosterRequest;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** An operator's calls to a rig's roster. */
record RosterDesk(Rig rig) {
    Answer ask(Request request) {
        return rig.await(rig.client.call(ClusterMap.ROSTER, request));
    }

    Topology current() {
        return new Topology(((ServerAnswer.CurrentMap) ask(new RosterRequest.ReadMap())).map());
    }

    /** Deploys a jar of that one byte, which claims to have those types. */
    void deploy(int content, String... types) {
        deploy(new byte[] {(byte) content}, types);
    }

    void deploy(byte[] jar, String... types) {
        try {
            String digest = HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(jar));
            for (int at = 0; at < jar.length; at += Bundle.PIECE_BYTES) {
                byte[] piece = Arrays.copyOfRange(jar, at, Math.min(jar.length, at + Bundle.PIECE_BYTES));
                ask(new RosterRequest.PutPiece(digest, jar.length, at / Bundle.PIECE_BYTES, piece));
            }
            ask(new RosterRequest.Deploy(digest, jar.length, "app.jar", List.of(types), false));
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError(e);
        }
    }
}
