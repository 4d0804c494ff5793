package dev.hopmail.core.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Numbers of fixed width in arrays of bytes.  The lowest byte comes first. */
public final class Bytes {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private Bytes() {}

    public static int intAt(byte[] array, int at) {
        return (int) INT.get(array, at);
    }

    public static void putInt(byte[] array, int at, int value) {
        INT.set(array, at, value);
    }

    public static long longAt(byte[] array, int at) {
        return (long) LONG.get(array, at);
    }

    public static void putLong(byte[] array, int at, long value) {
        LONG.set(array, at, value);
    }
}
