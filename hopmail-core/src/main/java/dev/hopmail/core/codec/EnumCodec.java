package dev.hopmail.core.codec;

import java.util.Arrays;
import java.util.List;

/** Encodes an enum's constant as its ordinal. */
final class EnumCodec extends Codec<Object> {
    private final Class<?> type;
    private final Enum<?>[] constants;
    private final int[] since;
    // The ordinal of each constant's stand-in, or -1.
    private final int[] earlier;

    EnumCodec(Class<?> type) {
        this.type = type;
        constants = (Enum<?>[]) type.getEnumConstants();
        List<String> names = Arrays.stream(constants).map(Enum::name).toList();
        since = Arrays.stream(constants)
                .mapToInt(each -> Origin.of(each).format())
                .toArray();
        earlier = Arrays.stream(constants)
                .mapToInt(each -> names.indexOf(Origin.of(each).earlier()))
                .toArray();
    }

    @Override
    public void write(Out out, Object value) {
        int ordinal = ((Enum<?>) value).ordinal();
        while (out.lacks(since[ordinal], earlier[ordinal] < 0) && earlier[ordinal] >= 0) {
            ordinal = earlier[ordinal];
        }
        out.writeInt(ordinal);
    }

    @Override
    public Object read(In in) {
        int ordinal = in.readInt();
        if (ordinal < 0 || ordinal >= constants.length || since[ordinal] > in.format()) {
            throw new MalformedException("no " + type.getSimpleName() + " has number " + ordinal);
        }
        return constants[ordinal];
    }
}
