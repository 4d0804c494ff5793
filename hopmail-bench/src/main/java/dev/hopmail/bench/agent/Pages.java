package dev.hopmail.bench.agent;

import dev.hopmail.api.Limits;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import dev.hopmail.client.AgentState;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** An agent's state bytes, which it keeps in pages. The checker repeats the same writes on a plain array. */
public final class Pages {
    private static final int PAGE_BYTES = 64 << 10;
    private static final List<StateKey<byte[]>> KEYS = IntStream.range(0, Limits.STATE_BYTES / PAGE_BYTES)
            .mapToObj(page -> StateKey.bytes(Integer.toString(page)))
            .toList();

    /** What one turn rewrites. It follows from the running hash, so it shows every message that came before. */
    public record Smudge(int offset, byte[] bytes) {
        public static Smudge of(long hash, int stateBytes, int dirty) {
            return of(new KeyedRandom(hash), stateBytes, new byte[Math.min(dirty, stateBytes)]);
        }

        static Smudge of(KeyedRandom dice, int stateBytes, byte[] room) {
            return new Smudge(dice.below(stateBytes - room.length + 1), dice.fill(room, 0));
        }
    }

    private Pages() {}

    static int count(int stateBytes) {
        return Math.ceilDiv(stateBytes, PAGE_BYTES);
    }

    private static byte[] fresh(LoadSchedule script, int agent, int stateBytes, int page) {
        byte[] bytes = new byte[Math.min(PAGE_BYTES, stateBytes - page * PAGE_BYTES)];
        return script.dice(KeyedRandom.Purpose.STATE, agent, page).fill(bytes, 0);
    }

    static void create(Turn turn, LoadSchedule script, int agent, int stateBytes, int page) {
        turn.set(KEYS.get(page), fresh(script, agent, stateBytes, page));
    }

    static void patch(Turn turn, Smudge smudge) {
        byte[] bytes = smudge.bytes();
        for (int done = 0; done < bytes.length; ) {
            int at = smudge.offset() + done;
            int length = Math.min(bytes.length - done, PAGE_BYTES - at % PAGE_BYTES);
            turn.patch(
                    KEYS.get(at / PAGE_BYTES),
                    at % PAGE_BYTES,
                    length == bytes.length ? bytes : Arrays.copyOfRange(bytes, done, done + length));
            done += length;
        }
    }

    /** All the bytes that an agent starts with. */
    public static byte[] initial(LoadSchedule script, int agent) {
        int stateBytes = script.modelBytes(agent);
        ByteBuffer all = ByteBuffer.allocate(stateBytes);
        for (int page = 0; page < count(stateBytes); page++) {
            all.put(fresh(script, agent, stateBytes, page));
        }
        return all.array();
    }

    /** The checksum of the pages or readings in a state, which equals that of the checker's array. */
    public static long checksum(AgentState state) {
        CRC32C crc = new CRC32C();
        crc.update(Readings.model(state));
        for (StateKey<byte[]> key : KEYS) {
            byte[] page = state.values().get(key.name());
            if (page == null) {
                break;
            }
            crc.update(page);
        }
        return crc.getValue();
    }
}
