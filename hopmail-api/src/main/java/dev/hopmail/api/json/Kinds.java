package dev.hopmail.api.json;

import java.lang.reflect.GenericArrayType;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which class a message's kind stands for. It uses no Jackson, so a host whose agents use only bytes never loads it. */
public final class Kinds {
    private static final List<Class<?>> INTERFACES =
            List.of(List.class, Set.class, Map.class, Collection.class, Path.class);

    private static final Set<String> HOLDERS = Set.of("Optional", "AtomicReference");

    // The kinds of raw bytes, of a webhook's answer, and of the classes that stand for JSON's own values.
    private static final Set<String> PLAIN =
            Set.of(("|Json|Object|String|Boolean|boolean|Character|char|Byte|byte|Short"
                            + "|short|Integer|int|Long|long|Float|float|Double|double|BigInteger|BigDecimal|Collection|List"
                            + "|ArrayList|LinkedList|Set|HashSet|LinkedHashSet|TreeSet|Map|HashMap|LinkedHashMap|TreeMap"
                            + "|EnumMap|ConcurrentHashMap|ObjectNode|ArrayNode|Optional|AtomicReference")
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
    public static @Nullable Class<?> classNamed(String full, Class<?> type) {
        String kind = withoutArguments(full);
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
     * The kind of a value that is written as that type. Type arguments are added if they name a user's class, since
     * {@code List<Open>} and {@code List<Close>} may have the same JSON.
     */
    public static String of(Object value, Type type) {
        Class<?> own = classOf(value);
        boolean generic = own.getTypeParameters().length > 0;
        return own.getSimpleName()
                + (generic
                                && type instanceof ParameterizedType full
                                && argumentsOf(full).anyMatch(Kinds::namesOwnClass)
                        ? spelled(full)
                        : "");
    }

    private static Stream<Type> argumentsOf(ParameterizedType type) {
        return Arrays.stream(type.getActualTypeArguments())
                .map(argument -> argument instanceof WildcardType any ? any.getUpperBounds()[0] : argument)
                .map(argument -> argument instanceof TypeVariable ? Object.class : argument);
    }

    private static boolean namesOwnClass(Type type) {
        return !isUntyped(erase(type))
                || (type instanceof ParameterizedType generic
                        && argumentsOf(generic).anyMatch(Kinds::namesOwnClass));
    }

    private static String spelled(ParameterizedType type) {
        return argumentsOf(type).map(Kinds::nameOf).collect(Collectors.joining(",", "<", ">"));
    }

    static String nameOf(Type type) {
        return erase(type).getSimpleName() + (type instanceof ParameterizedType generic ? spelled(generic) : "");
    }

    public static String withoutArguments(String kind) {
        int open = kind.indexOf('<');
        return open > 0 && kind.endsWith(">") ? kind.substring(0, open) : kind;
    }

    /** The kinds of a kind's type arguments, or of its array's elements. */
    private static List<String> partsOf(String kind) {
        if (kind.endsWith("[]")) {
            return List.of(kind.substring(0, kind.length() - 2));
        }
        List<String> parts = new ArrayList<>();
        int from = withoutArguments(kind).length() + 1;
        for (int i = from, depth = 0; i < kind.length(); i++) {
            char next = kind.charAt(i);
            depth += next == '<' ? 1 : next == '>' ? -1 : 0;
            if (depth < 0 || (depth == 0 && next == ',')) {
                parts.add(kind.substring(from, i));
                from = i + 1;
            }
        }
        return parts;
    }

    private static List<Type> partsOf(Type type) {
        return switch (type) {
            case ParameterizedType generic -> argumentsOf(generic).toList();
            case GenericArrayType array -> List.of(array.getGenericComponentType());
            default -> Stream.<Type>ofNullable(erase(type).componentType()).toList();
        };
    }

    /**
     * Whether a message of that kind may be read as that type: the kind is the type or one of its supertypes, or one of
     * the two is plain JSON, and so too for their elements. Kinds are compared by name, as the sender's class need not
     * exist here.
     */
    static boolean suits(String kind, Type type) {
        String name = withoutArguments(kind);
        Class<?> raw = erase(type);
        List<String> kinds = partsOf(kind);
        List<Type> types = partsOf(type);
        // These have the JSON of what they hold.
        if (HOLDERS.contains(name) && kinds.size() == 1) {
            return partSuits(kinds.getFirst(), type);
        } else if (inJdk(raw) && HOLDERS.contains(raw.getSimpleName()) && types.size() == 1) {
            return partSuits(kind, types.getFirst());
        }
        boolean partsSuit = kinds.size() != types.size()
                || IntStream.range(0, kinds.size()).allMatch(i -> partSuits(kinds.get(i), types.get(i)));
        boolean sequences = !kinds.isEmpty() && (raw.isArray() || Collection.class.isAssignableFrom(raw));
        return partsSuit
                && (PLAIN.contains(name)
                        || isUntyped(raw)
                        || (sequences && (kind.endsWith("[]") || raw.isArray()))
                        || classNamed(kind, raw) != null
                        || inherits(raw, name));
    }

    /** Where a type finds its own subclasses, the JSON says which each element is. */
    private static boolean partSuits(String kind, Type type) {
        return suits(kind, type) || Mapping.choosesSubclass(erase(type));
    }

    private static boolean isUntyped(Class<?> type) {
        return inJdk(type) || type.getName().startsWith("tools.jackson.");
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
