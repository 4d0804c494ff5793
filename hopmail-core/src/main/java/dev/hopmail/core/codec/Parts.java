package dev.hopmail.core.codec;

import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Codecs for what a record's components can be, other than primitives. */
@SuppressWarnings("NullAway") // A nullable component is the one place where a codec handles null.
final class Parts {
    private Parts() {}

    static boolean isNullable(AnnotatedType type) {
        return type.isAnnotationPresent(Nullable.class);
    }

    static Codec<Object> of(AnnotatedType type) {
        return isNullable(type) ? new Maybe(present(type)) : present(type);
    }

    @SuppressWarnings("unchecked")
    private static Codec<Object> present(AnnotatedType annotated) {
        if (annotated instanceof AnnotatedParameterizedType generic) {
            AnnotatedType[] arguments = generic.getAnnotatedActualTypeArguments();
            return arguments.length == 1 ? new Many(of(arguments[0])) : map(of(arguments[0]), of(arguments[1]));
        }
        Class<?> type = (Class<?>) annotated.getType();
        if (type == String.class) {
            return codec((out, value) -> out.writeString((String) value), In::readString);
        } else if (type == byte[].class) {
            return codec((out, value) -> out.writeBytes((byte[]) value), In::readBytes);
        } else if (type == long[].class) {
            return codec((out, value) -> writeLongs(out, (long[]) value), Parts::readLongs);
        } else if (type == Long.class) {
            return codec((out, value) -> out.writeLong((Long) value), In::readLong);
        } else if (type == Instant.class) {
            return codec(
                    (out, value) -> {
                        Instant instant = (Instant) value;
                        out.writeLong(instant.getEpochSecond());
                        out.writeInt(instant.getNano());
                    },
                    Parts::readInstant);
        } else if (type == Integer.class) {
            return codec((out, value) -> out.writeInt((Integer) value), In::readInt);
        }
        return type.isEnum() ? new EnumCodec(type) : (Codec<Object>) Codec.of(type);
    }

    private static void writeLongs(Out out, long[] values) {
        out.writeInt(values.length);
        for (long value : values) {
            out.writeLong(value);
        }
    }

    private static long[] readLongs(In in) {
        long[] values = new long[in.readItemCount()];
        for (int i = 0; i < values.length; i++) {
            values[i] = in.readLong();
        }
        return values;
    }

    private static Instant readInstant(In in) {
        try {
            return Instant.ofEpochSecond(in.readLong(), in.readInt());
        } catch (DateTimeException | ArithmeticException e) {
            throw new MalformedException("a time is out of range");
        }
    }

    private static Codec<Object> map(Codec<Object> keys, Codec<Object> values) {
        return codec(
                (out, value) -> {
                    Map<?, ?> map = (Map<?, ?>) value;
                    out.writeInt(map.size());
                    map.forEach((k, v) -> {
                        keys.write(out, k);
                        values.write(out, v);
                    });
                },
                in -> {
                    Map<Object, Object> map = new LinkedHashMap<>();
                    for (int left = in.readItemCount(); left > 0; left--) {
                        map.put(keys.read(in), values.read(in));
                    }
                    return map;
                });
    }

    private static final class Maybe extends Codec<Object> {
        private final Codec<Object> present;

        Maybe(Codec<Object> present) {
            this.present = present;
        }

        @Override
        public void write(Out out, Object value) {
            out.writeBoolean(value != null);
            if (value != null) {
                present.write(out, value);
            }
        }

        @Override
        public Object read(In in) {
            return in.readBoolean() ? present.read(in) : null;
        }
    }

    private static final class Many extends Codec<Object> {
        private final Codec<Object> element;

        Many(Codec<Object> element) {
            this.element = element;
        }

        @Override
        public void write(Out out, Object value) {
            List<?> list = (List<?>) value;
            out.writeInt(list.size());
            for (int i = 0; i < list.size(); i++) {
                element.write(out, list.get(i));
            }
        }

        @Override
        public Object read(In in) {
            int count = in.readItemCount();
            List<Object> list = count == 0 ? List.of() : new ArrayList<>(Math.min(count, 1024));
            for (int i = 0; i < count; i++) {
                list.add(element.read(in));
            }
            return list;
        }
    }

    private static Codec<Object> codec(BiConsumer<Out, Object> writer, Function<In, Object> reader) {
        return new Codec<>() {
            @Override
            public void write(Out out, Object value) {
                writer.accept(out, value);
            }

            @Override
            public Object read(In in) {
                return reader.apply(in);
            }
        };
    }
}
