package dev.hopmail.connectors;

import com.digitalpetri.modbus.FunctionCode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** The four tables of a Modbus unit, and how each is read. */
enum ModbusTable {
    COILS(FunctionCode.READ_COILS, true),
    DISCRETE_INPUTS(FunctionCode.READ_DISCRETE_INPUTS, true),
    REGISTERS(FunctionCode.READ_HOLDING_REGISTERS, false),
    INPUT_REGISTERS(FunctionCode.READ_INPUT_REGISTERS, false);

    final FunctionCode read;
    private final boolean bits;

    ModbusTable(FunctionCode read, boolean bits) {
        this.read = read;
        this.bits = bits;
    }

    String setting() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** The most that one request may read. */
    int mostValues() {
        return bits ? 2_000 : 125;
    }

    /** The booleans or integers in an answer, or none if it is not the answer to a read of that many. */
    List<?> values(byte[] answer, int count) {
        int size = bits ? Math.ceilDiv(count, Byte.SIZE) : 2 * count;
        if (answer.length != 2 + size || answer[0] != read.getCode() || Byte.toUnsignedInt(answer[1]) != size) {
            return List.of();
        }
        byte[] data = Arrays.copyOfRange(answer, 2, answer.length);
        BitSet set = BitSet.valueOf(data);
        return IntStream.range(0, count)
                .<Object>mapToObj(i -> bits
                        ? (Object) set.get(i)
                        : (Object) Short.toUnsignedInt(ByteBuffer.wrap(data).getShort(2 * i)))
                .toList();
    }
}
