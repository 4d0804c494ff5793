package dev.hopmail.api.json;

import java.lang.reflect.GenericArrayType;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which class a message's kind stands for. It uses no Jackson, so a host whose agents use only bytes never loads it. */
public final class Kinds {
    private static final List<Class<?>> INTERFACES =
            List.of(List.class, Set.class, Map.class, Collection.class, Path.class);

    // The kinds of raw bytes, of a webhook's answer, and of the classes that stand for JSON's own values.
    private static final Set<String> PLAIN =
            Set.of(("|Json|Object|String|Boolean|boolean|Character|char|Byte|byte|Short"
                            + "|short|Integer|int|Long|long|Float|float|Double|double|BigInteger|BigDecimal|Collection|List"
                            + "|ArrayList|LinkedList|Set|HashSet|LinkedHashSet|TreeSet|Map|HashMap|LinkedHashMap|TreeMap"
                            + "|EnumMap|ConcurrentHashMap|ObjectNode|ArrayNode")
                    .split("\\|"));

    private static final ClassValue<List<Class<?>>> PERMITTED = new ClassValue<>() {
        @Override
        protected List<Class<?>> computeValue(Class<?> type) {
            List<Class<?>> all = new ArrayList<>();
            if (type.isSealed() && !type.isEnum() && !inJdk(type)) {
                for (Class<?> subclass : type.getPermittedSubclasses()) {
                    if (isConcrete(subclass)) {
                        all.add(subclass);
                    }
                    all.addAll(get(subclass));
                }
            }
            return all.stream().distinct().toList();
        }
    };

    private Kinds() {}

    /** The class that a receiver can name: not an enum constant's body, nor the JDK's hidden class of a list. */
    public static Class<?> classOf(Object value) {
        if (value instanceof Enum<?> constant) {
            return constant.getDeclaringClass();
        }
        Class<?> type = value.getClass();
        if (!isHidden(type)) {
            return type;
        }
        for (Class<?> known : INTERFACES) {
            if (known.isInstance(value)) {
                return known;
            }
        }
        if (inJdk(type) && type.getSuperclass() != Object.class) {
            return type.getSuperclass();
        }
        throw new IllegalArgumentException(type.getName() + " has no name that a receiver could use; send a record");
    }

    private static boolean isHidden(Class<?> type) {
        return inJdk(type)
                ? !type.isArray() && !Modifier.isPublic(type.getModifiers())
                : type.isHidden() || type.getSimpleName().isEmpty();
    }

    /** The type itself or a class that it permits, if that has this simple name. */
    public static @Nullable Class<?> classNamed(String kind, Class<?> type) {
        if (kind.equals(type.getSimpleName())) {
            return type;
        }
        Class<?> found = null;
        for (Class<?> subclass : permitted(type)) {
            if (kind.equals(subclass.getSimpleName())) {
                if (found != null) {
                    throw new IllegalArgumentException(found.getName() + " and " + subclass.getName()
                            + " are both the kind " + kind + "; rename one");
                }
                found = subclass;
            }
        }
        return found;
    }

    /**
     * Whether a message of that kind may be read as that type: the kind is the type or one of its supertypes, or one of
     * the two is plain JSON. Kinds are compared by name, as the sender's class need not exist here.
     */
    static boolean suits(String kind, Type type) {
        Class<?> raw = erase(type);
        Type element = kind.endsWith("[]") ? elementOf(type) : null;
        if (element != null) {
            return suits(kind.substring(0, kind.length() - 2), element);
        }
        return PLAIN.contains(kind)
                || inJdk(raw)
                || raw.getName().startsWith("tools.jackson.")
                || classNamed(kind, raw) != null
                || inherits(raw, kind);
    }

    private static @Nullable Type elementOf(Type type) {
        if (type instanceof ParameterizedType generic && Collection.class.isAssignableFrom(erase(type))) {
            Type element = generic.getActualTypeArguments()[0];
            return element instanceof Class || element instanceof ParameterizedType ? element : null;
        }
        return erase(type).componentType();
    }

    private static boolean inherits(Class<?> type, String kind) {
        return kind.equals(type.getSimpleName()) || Mapping.supertypes(type).anyMatch(parent -> inherits(parent, kind));
    }

    /** The concrete classes under a sealed type, at any depth. */
    static List<Class<?>> permitted(Class<?> type) {
        return PERMITTED.get(type);
    }

    static boolean isConcrete(Class<?> type) {
        return type.isEnum() || !Modifier.isAbstract(type.getModifiers());
    }

    static boolean inJdk(Class<?> type) {
        ClassLoader loader = type.getClassLoader();
        return loader == null || loader.equals(ClassLoader.getPlatformClassLoader());
    }

    public static Class<?> erase(Type type) {
        return switch (type) {
            case Class<?> plain -> plain;
            case ParameterizedType generic -> erase(generic.getRawType());
            case GenericArrayType array ->
                erase(array.getGenericComponentType()).arrayType();
            default -> throw new IllegalArgumentException(type + " is a type variable; name the type itself");
        };
    }
}
