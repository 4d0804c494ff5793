package dev.hopmail.core.step;

import java.lang.reflect.GenericArrayType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What one class gives the type variables of all that it extends and implements. */
final class BoundTypes {
    private final Map<Type, Type> bound = new HashMap<>();

    BoundTypes(Class<?> type) {
        bindSupertypes(type);
    }

    private void bindSupertypes(Class<?> type) {
        bind(type.getGenericSuperclass());
        Arrays.stream(type.getGenericInterfaces()).forEach(this::bind);
    }

    private void bind(@Nullable Type supertype) {
        if (supertype instanceof ParameterizedType generic && generic.getRawType() instanceof Class<?> raw) {
            for (int i = 0; i < raw.getTypeParameters().length; i++) {
                bound.putIfAbsent(raw.getTypeParameters()[i], resolve(generic.getActualTypeArguments()[i]));
            }
            bindSupertypes(raw);
        } else if (supertype instanceof Class<?> plain) {
            bindSupertypes(plain);
        }
    }

    /** A variable that the class leaves open stays. */
    Type resolve(Type type) {
        return switch (type) {
            case TypeVariable<?> variable -> bound.getOrDefault(variable, variable);
            case ParameterizedType generic -> {
                List<Type> given = List.of(generic.getActualTypeArguments());
                List<Type> resolved = given.stream().map(this::resolve).toList();
                yield resolved.equals(given) ? generic : new Resolved(generic, resolved);
            }
            case GenericArrayType array ->
                resolve(array.getGenericComponentType()) instanceof Class<?> plain ? plain.arrayType() : array;
            case WildcardType wildcard -> {
                Type upper = resolve(wildcard.getUpperBounds()[0]);
                yield upper.equals(wildcard.getUpperBounds()[0]) ? wildcard : upper;
            }
            default -> type;
        };
    }

    private record Resolved(ParameterizedType declared, List<Type> arguments) implements ParameterizedType {
        @Override
        public Type[] getActualTypeArguments() {
            return arguments.toArray(Type[]::new);
        }

        @Override
        public Type getRawType() {
            return declared.getRawType();
        }

        @Override
        public @Nullable Type getOwnerType() {
            return declared.getOwnerType();
        }

        @Override
        public String toString() {
            return arguments.stream()
                    .map(Type::getTypeName)
                    .collect(Collectors.joining(", ", getRawType().getTypeName() + "<", ">"));
        }
    }
}
