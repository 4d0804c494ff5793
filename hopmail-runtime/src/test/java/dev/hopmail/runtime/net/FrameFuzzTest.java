package dev.hopmail.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.link.FrameQueue;
import dev.hopmail.core.link.FrameReader;
import dev.hopmail.core.mail.Content;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.route.Rounds;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Actions;
import dev.hopmail.core.wire.WireTypes;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Seeded fuzzing of the frame parser and the codec, starting from random values of every frame that exists. */
final class FrameFuzzTest {
    private static final Codec<Frame> FRAMES = Codec.of(Frame.class);

    @Test
    void anySplitOfAStreamGivesBackItsFrames() throws Exception {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            List<Frame> sent = frames(random);
            assertThat(parse(stream(sent, random), random))
                    .as("seed %d", seed)
                    .containsExactlyElementsOf(sent.stream().map(FRAMES::encode).toList());
        }
    }

    @Test
    void aDamagedStreamGivesFramesOrIsCalledMalformed() throws Exception {
        int malformed = 0;
        for (int seed = 0; seed < 400; seed++) {
            Random random = new Random(seed);
            byte[] whole = stream(frames(random), random);
            for (int round = 0; round < 100; round++) {
                byte[] damaged = whole.clone();
                for (int flips = 1 + random.nextInt(4); flips > 0; flips--) {
                    int at = random.nextInt(damaged.length);
                    damaged[at] =
                            (byte) (random.nextBoolean() ? random.nextInt() : damaged[at] ^ (1 << random.nextInt(8)));
                }
                try {
                    parse(damaged, random);
                } catch (MalformedException expected) {
                    malformed++;
                } catch (RuntimeException e) {
                    throw new AssertionError("seed " + seed + ", round " + round, e);
                }
            }
        }
        assertThat(malformed).isBetween(1, 400 * 100 - 1);
    }

    private static List<Frame> frames(Random random) throws Exception {
        List<Frame> frames = new ArrayList<>();
        while (frames.size() < 8) {
            try {
                frames.add((Frame) draw(Frame.class, random));
            } catch (InvocationTargetException refusedByItsConstructor) {
                assertThat(refusedByItsConstructor).hasCauseInstanceOf(IllegalArgumentException.class);
            }
        }
        return frames;
    }

    private static byte[] stream(List<Frame> frames, Random random) {
        FrameQueue queue = new FrameQueue(8 << random.nextInt(12));
        ByteArrayOutputStream stream = new ByteArrayOutputStream();
        for (Frame frame : frames) {
            queue.add(frame);
            if (random.nextInt(4) == 0) {
                queue.addHeartbeat();
            }
            while (queue.bytes() > 0) {
                queue.take((_, bytes, offset, length) -> stream.write(bytes, offset, length));
            }
        }
        return stream.toByteArray();
    }

    /** Gives each frame encoded again, since it may borrow from the reader. */
    private static List<byte[]> parse(byte[] stream, Random random) {
        FrameReader reader = new FrameReader();
        List<byte[]> frames = new ArrayList<>();
        for (int at = 0; at < stream.length; ) {
            int length = Math.min(stream.length - at, 1 + random.nextInt(1 << random.nextInt(14)));
            byte[] lent = Arrays.copyOfRange(stream, at, at + length);
            reader.lend(lent, 0, length);
            at += length;
            for (Frame frame = reader.next(Frame.MAX_BYTES); frame != null; frame = reader.next(Frame.MAX_BYTES)) {
                // Damage may look like a link's word on levels, which no node is given.
                frames.add(frame.getClass().isAnnotationPresent(Tag.class) ? FRAMES.encode(frame) : new byte[0]);
            }
            reader.keepRest();
            Arrays.fill(lent, (byte) -1);
            if (random.nextBoolean()) {
                reader.trim();
            }
        }
        return frames;
    }

    private static Object draw(AnnotatedType type, Random random) throws Exception {
        if (type.isAnnotationPresent(Nullable.class) && random.nextBoolean()) {
            return null;
        }
        if (!(type instanceof AnnotatedParameterizedType generic)) {
            return draw((Class<?>) type.getType(), random);
        }
        AnnotatedType[] parts = generic.getAnnotatedActualTypeArguments();
        Map<Object, Object> pairs = new LinkedHashMap<>();
        for (int left = random.nextInt(3); left > 0; left--) {
            pairs.put(parts.length == 1 ? left : draw(parts[0], random), draw(parts[parts.length - 1], random));
        }
        return parts.length == 1 ? new ArrayList<>(pairs.values()) : pairs;
    }

    private static Object draw(Class<?> type, Random random) throws Exception {
        if (type == long.class || type == Long.class) {
            return random.nextLong() >> random.nextInt(64);
        } else if (type == int.class || type == Integer.class) {
            return random.nextInt() >> random.nextInt(32);
        } else if (type == boolean.class) {
            return random.nextBoolean();
        } else if (type == String.class) {
            return "né-" + random.nextInt(1000);
        } else if (type == byte[].class) {
            byte[] bytes = new byte[random.nextInt(20) == 0 ? 5_000 : random.nextInt(8)];
            random.nextBytes(bytes);
            return bytes;
        } else if (type == long[].class) {
            return random.longs(random.nextInt(8)).toArray();
        } else if (type == Slice.class) {
            return Slice.of((byte[]) draw(byte[].class, random));
        } else if (type == Rounds.class) {
            Rounds rounds = new Rounds(0);
            random.longs(random.nextInt(8)).forEach(rounds::add);
            return rounds;
        } else if (type == Actions.class) {
            List<Action> actions = new ArrayList<>();
            for (int left = random.nextInt(3); left > 0; left--) {
                actions.add((Action) draw(Action.class, random));
            }
            return Actions.of(actions);
        } else if (type == Content.class) {
            return new Entry.Letter("", 0, 0, (Payload) draw(Payload.class, random), null).content();
        } else if (type == Instant.class) {
            return Instant.ofEpochSecond(random.nextInt(), random.nextInt(1_000_000_000));
        } else if (type.isEnum()) {
            return type.getEnumConstants()[random.nextInt(type.getEnumConstants().length)];
        } else if (type.isRecord()) {
            RecordComponent[] components = type.getRecordComponents();
            Object[] values = new Object[components.length];
            for (int i = 0; i < values.length; i++) {
                values[i] = draw(components[i].getAnnotatedType(), random);
            }
            return type.getConstructor(Arrays.stream(components)
                            .map(RecordComponent::getType)
                            .toArray(Class<?>[]::new))
                    .newInstance(values);
        }
        List<Class<?>> alternatives = type.isSealed()
                ? List.of(type.getPermittedSubclasses())
                : new WireTypes().alternatives().get(type);
        return draw(alternatives.get(random.nextInt(alternatives.size())), random);
    }
}
