package dev.hopmail.core.codec;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/** Encodes an interface as the tag of an alternative and then that record. */
final class UnionCodec extends Codec<Object> {
    private static final Map<Class<?>, List<Class<?>>> UNSEALED = ServiceLoader.load(
                    Unions.class, Unions.class.getClassLoader())
            .findFirst()
            .orElseThrow()
            .alternatives();

    private final Class<?> type;
    private final @Nullable Class<?>[] types = new Class<?>[256];
    // Filled on first use: a process makes codecs only for the records that it meets.
    private final @Nullable Codec<?>[] codecs = new Codec<?>[256];
    private final int[] since = new int[256];
    private final Map<Class<?>, Integer> tags = new HashMap<>();

    UnionCodec(Class<?> type) {
        this.type = type;
        add(type);
    }

    private void add(Class<?> alternative) {
        if (alternative.isRecord()) {
            int tag = Objects.requireNonNull(alternative.getAnnotation(Tag.class), alternative + " needs a @Tag")
                    .value();
            if (tag == Labelled.MARK) {
                throw new IllegalArgumentException(alternative + " has the tag that begins a label");
            } else if (types[tag] != null && types[tag] != alternative) {
                throw new IllegalArgumentException(alternative + " and " + types[tag] + " share tag " + tag);
            }
            types[tag] = alternative;
            since[tag] = Origin.of(alternative).format();
            tags.put(alternative, tag);
            return;
        }
        Class<?>[] permitted = alternative.getPermittedSubclasses();
        List<Class<?>> members = permitted != null ? List.of(permitted) : UNSEALED.get(alternative);
        for (Class<?> member : Objects.requireNonNull(members, alternative + " must be sealed, or listed in Unions")) {
            add(member);
        }
    }

    @Override
    public void write(Out out, Object value) {
        if (value instanceof Preencoded encoded) {
            encoded.copyTo(out);
            return;
        }
        Integer tag = tags.get(value.getClass());
        if (tag == null) {
            throw new IllegalArgumentException(value.getClass() + " is not listed in " + type);
        }
        var _ = out.lacks(since[tag], true);
        out.writeByte(tag);
        codec(tag).write(out, value);
    }

    @Override
    public Object read(In in) {
        int tag = in.readByte();
        if (since[tag] > in.format()) {
            throw new MalformedException(
                    "no " + type.getSimpleName() + " of format " + in.format() + " has tag " + tag);
        }
        return codec(tag).read(in);
    }

    @SuppressWarnings("unchecked")
    private Codec<Object> codec(int tag) {
        Codec<?> codec = codecs[tag];
        if (codec == null) {
            Class<?> alternative = types[tag];
            if (alternative == null) {
                throw new MalformedException("no " + type.getSimpleName() + " has tag " + tag);
            }
            codec = Codec.of(alternative);
            codecs[tag] = codec;
        }
        return (Codec<Object>) codec;
    }
}
