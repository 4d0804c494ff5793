package dev.hopmail.bench.check;

import dev.hopmail.bench.agent.BenchLetter;
import dev.hopmail.core.codec.In;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Where one agent's rows are in its bucket's bytes. */
final class Dossier {
    private final byte[] data;

    /** Each is a turn's number above its row's position, so that they sort by turn. */
    final Longs turns = new Longs();

    final Longs sent = new Longs();
    final Longs operated = new Longs();

    /** By the message's id. */
    final Map<Long, Stamp> sendStamps = new HashMap<>();

    final Map<Long, Stamp> applyStamps = new HashMap<>();

    private Dossier(byte[] data) {
        this.data = data;
    }

    /** Element i is for the bucket's i-th agent. */
    static Dossier[] index(byte[] data, int bucketCount, int agentsInBucket) {
        Dossier[] all = new Dossier[agentsInBucket];
        Arrays.setAll(all, _ -> new Dossier(data));
        ByteBuffer rows = ByteBuffer.wrap(data);
        for (int at = 0; at < data.length; at += Rows.HEADER_BYTES + rows.getChar(at + Integer.BYTES)) {
            Dossier dossier = all[rows.getInt(at) / bucketCount];
            switch (data[at + Rows.HEADER_BYTES]) {
                case Rows.TURN -> dossier.turns.add(dossier.open(at).readLong() << 32 | at);
                case Rows.SENT -> dossier.sent.add(at);
                case Rows.SEND_STAMP -> file(dossier.open(at), dossier.sendStamps);
                case Rows.APPLY_STAMP -> file(dossier.open(at), dossier.applyStamps);
                default -> dossier.operated.add(at);
            }
        }
        return all;
    }

    private static void file(In row, Map<Long, Stamp> stamps) {
        stamps.merge(BenchLetter.id(row.readInt(), row.readInt()), Stamp.read(row), Stamp::earlier);
    }

    /** The row that an element of one of the lists points to, after its kind. */
    In open(long pointer) {
        int at = (int) pointer;
        return new In(data, at + Rows.HEADER_BYTES + 1, length(at) - 1);
    }

    private int length(int at) {
        return (data[at + Integer.BYTES] & 0xFF) << 8 | (data[at + Integer.BYTES + 1] & 0xFF);
    }
}
