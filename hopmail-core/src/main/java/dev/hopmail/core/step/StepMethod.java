package dev.hopmail.core.step;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Answer;
import dev.hopmail.api.Limits;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Step;
import dev.hopmail.api.Turn;
import dev.hopmail.api.json.Kinds;
import java.lang.invoke.MethodType;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One {@link Step} of an agent's class. It is examined only once a wait names it, so a faulty one fails no other's waits. */
public final class StepMethod {
    private static final ClassValue<Map<String, StepMethod>> OF_CLASS = new ClassValue<>() {
        @Override
        protected Map<String, StepMethod> computeValue(Class<?> type) {
            return new ConcurrentHashMap<>();
        }
    };

    private final Method method;
    private final boolean takesList;
    private final @Nullable StateKey<Object> context;

    @SuppressWarnings("unchecked")
    private StepMethod(Class<?> agent, Method method) {
        this.method = method;
        Type[] types = typesOf(agent, method);
        takesList = types.length > 1
                && types[1] instanceof ParameterizedType list
                && list.getRawType().equals(List.class)
                && list.getActualTypeArguments()[0].equals(Answer.class);
        if (types.length < 2
                || types.length > 3
                || !types[0].equals(Turn.class)
                || !(takesList || types[1].equals(Answer.class))) {
            throw new IllegalArgumentException(
                    this + " must take a Turn, then an Answer or a List<Answer>, and then at most one context");
        }
        if (method.getName().length() > Limits.STEP_CHARS) {
            throw new IllegalArgumentException("the name of " + this + " is over " + Limits.STEP_CHARS + " characters");
        }
        if (types.length == 3) {
            Class<?> declared = parametersOf(agent, method).get(2);
            Class<?> boxed = MethodType.methodType(declared).wrap().returnType();
            context = new StateKey<>("context", (Class<Object>) boxed, declared.isPrimitive() ? boxed : types[2]);
        } else {
            context = null;
        }
        method.setAccessible(true);
    }

    /** Throws unless a host could run that method as a step of that class. It runs none of the class's code. */
    public static void check(Class<?> agent, Method method) {
        var _ = new StepMethod(agent, method);
    }

    /** Where that class's steps may be declared. A step hides those of its name in later ones. */
    public static List<Class<?>> ownersOf(Class<?> agent) {
        List<Class<?>> owners = new ArrayList<>();
        for (Class<?> owner = agent; owner != null; owner = owner.getSuperclass()) {
            owners.add(owner);
        }
        for (int i = 0; i < owners.size(); i++) {
            owners.addAll(List.of(owners.get(i).getInterfaces()));
        }
        // Each at its last place, which is behind all that extend it.
        return owners.reversed().stream().distinct().toList().reversed();
    }

    /** The classes of a step's parameters, with the type arguments that the agent's class gives. */
    public static List<Class<?>> parametersOf(Class<?> agent, Method method) {
        Type[] types = typesOf(agent, method);
        return IntStream.range(0, types.length)
                .<Class<?>>mapToObj(i -> types[i] instanceof Class<?> || types[i] instanceof ParameterizedType
                        ? Kinds.erase(types[i])
                        : method.getParameterTypes()[i])
                .toList();
    }

    private static Type[] typesOf(Class<?> agent, Method method) {
        return Stream.of(method.getGenericParameterTypes())
                .map(new BoundTypes(agent)::resolve)
                .toArray(Type[]::new);
    }

    private static StepMethod declared(Class<?> type, String name) {
        Set<String> others = new TreeSet<>();
        for (Class<?> owner : ownersOf(type)) {
            Map<String, List<Method>> steps = Stream.of(owner.getDeclaredMethods())
                    .filter(method -> method.isAnnotationPresent(Step.class) && !method.isBridge())
                    .collect(Collectors.groupingBy(Method::getName));
            List<Method> named = steps.getOrDefault(name, List.of());
            if (named.size() > 1) {
                throw new IllegalArgumentException("the step " + owner.getSimpleName() + "." + name
                        + " is declared twice; give each step a name of its own");
            } else if (named.size() == 1) {
                return new StepMethod(type, named.getFirst());
            }
            others.addAll(steps.keySet());
        }
        throw new IllegalArgumentException(
                type.getSimpleName() + " has no step named " + name + "; its methods with @Step are " + others);
    }

    /** Throws unless the agent has that step, with parameters for one answer or a list, and for a context or none. */
    public static StepMethod find(Agent agent, String name, boolean list, boolean hasContext) {
        Class<?> type = inside(agent).getClass();
        StepMethod step = OF_CLASS.get(type).computeIfAbsent(name, _ -> declared(type, name));
        if (step.takesList != list) {
            throw new IllegalArgumentException(step
                    + (list
                            ? " must take a List<Answer>, since it follows turn.all"
                            : " takes a List<Answer>, so it must follow turn.all"));
        } else if ((step.context != null) != hasContext) {
            throw new IllegalArgumentException(
                    step + (hasContext ? " has no third parameter for its context" : " needs a context, but has none"));
        }
        return step;
    }

    private static Agent inside(Agent agent) {
        return agent instanceof WatchedAgent watched ? watched.inside() : agent;
    }

    public byte[] encodeContext(Object value) {
        StateKey<Object> key = Objects.requireNonNull(context);
        if (!key.type().isInstance(value)) {
            throw new IllegalArgumentException(this + " takes a context of the type "
                    + key.type().getSimpleName() + ", not " + value.getClass().getSimpleName());
        }
        return key.encode(value);
    }

    /** {@code answers} is an {@link Answer} or a list of them. */
    public void run(Agent agent, Turn turn, Object answers, byte @Nullable [] stored) {
        try {
            if (context == null) {
                method.invoke(inside(agent), turn, answers);
            } else {
                method.invoke(inside(agent), turn, answers, context.decode(Objects.requireNonNull(stored)));
            }
        } catch (ReflectiveOperationException e) {
            Throwable thrown = e instanceof InvocationTargetException ? Objects.requireNonNull(e.getCause()) : e;
            if (thrown instanceof Error error) {
                throw error;
            }
            throw thrown instanceof RuntimeException unchecked
                    ? unchecked
                    : new IllegalStateException(this + " threw " + thrown, thrown);
        }
    }

    @Override
    public String toString() {
        return "the step " + method.getDeclaringClass().getSimpleName() + "." + method.getName();
    }
}
