package dev.hopmail.sim.world;

import dev.hopmail.core.uplink.Actions;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Prints records for traces, without the object addresses that would make two runs of one seed look different. */
public final class Printer {
    private Printer() {}

    public static String print(@Nullable Object value) {
        return switch (value) {
            case null -> "-";
            case byte[] bytes -> bytes.length + "B";
            case long[] numbers -> Arrays.toString(numbers);
            case List<?> list -> list.stream().map(Printer::print).collect(Collectors.joining(", ", "[", "]"));
            case Map<?, ?> map -> print(List.copyOf(map.entrySet()));
            case Map.Entry<?, ?> entry -> print(entry.getKey()) + ":" + print(entry.getValue());
            case Actions actions -> print(actions.list());
            case Record record ->
                Arrays.stream(record.getClass().getRecordComponents())
                        .map(component -> component.getName() + "=" + print(get(record, component)))
                        .collect(Collectors.joining(" ", record.getClass().getSimpleName() + "(", ")"));
            default -> value.toString();
        };
    }

    private static @Nullable Object get(Record record, RecordComponent component) {
        try {
            return component.getAccessor().invoke(record);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException(record.getClass() + " must be public", e);
        }
    }
}
