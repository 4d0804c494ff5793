package dev.hopmail.core.codec;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes a record's components in order, through one composed method handle each way, so that nothing is boxed. */
final class RecordCodec extends Codec<Object> {
    private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();
    private static final Map<Class<?>, String> BUILT_IN = Map.of(
            int.class,
            "Int",
            long.class,
            "Long",
            boolean.class,
            "Boolean",
            String.class,
            "String",
            byte[].class,
            "Bytes");

    private final MethodHandle writer;
    private final MethodHandle reader;

    RecordCodec(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        Class<?>[] types =
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        try {
            MethodHandle write = MethodHandles.empty(methodType(void.class, Out.class, Object.class));
            MethodHandle read = MethodHandles.dropArguments(
                    LOOKUP.findConstructor(type, methodType(void.class, types)), types.length, In.class);
            // Each fold runs before those already made, so the last component is folded first.
            for (int i = components.length - 1; i >= 0; i--) {
                MethodHandle get =
                        LOOKUP.unreflect(components[i].getAccessor()).asType(methodType(types[i], Object.class));
                write = MethodHandles.foldArguments(
                        write, MethodHandles.filterArguments(writerOf(components[i]), 1, get));
                read = MethodHandles.foldArguments(read, i, readerOf(components[i]));
            }
            writer = write;
            reader = read.asType(methodType(Object.class, In.class));
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("cannot encode " + type, e);
        }
    }

    private static @Nullable String builtIn(RecordComponent component) {
        return Parts.isNullable(component.getAnnotatedType()) ? null : BUILT_IN.get(component.getType());
    }

    private static MethodHandle writerOf(RecordComponent component) throws ReflectiveOperationException {
        Class<?> type = component.getType();
        String builtIn = builtIn(component);
        return builtIn != null
                ? LOOKUP.findVirtual(Out.class, "write" + builtIn, methodType(void.class, type))
                : LOOKUP.findVirtual(Codec.class, "write", methodType(void.class, Out.class, Object.class))
                        .bindTo(Parts.of(component.getAnnotatedType()))
                        .asType(methodType(void.class, Out.class, type));
    }

    private static MethodHandle readerOf(RecordComponent component) throws ReflectiveOperationException {
        Class<?> type = component.getType();
        String builtIn = builtIn(component);
        return builtIn != null
                ? LOOKUP.findVirtual(In.class, "read" + builtIn, methodType(type))
                : LOOKUP.findVirtual(Codec.class, "read", methodType(Object.class, In.class))
                        .bindTo(Parts.of(component.getAnnotatedType()))
                        .asType(methodType(type, In.class));
    }

    @Override
    public void write(Out out, Object value) {
        try {
            writer.invokeExact(out, value);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public Object read(In in) {
        try {
            return (Object) reader.invokeExact(in);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
