package dev.hopmail.runtime.bundle;

import dev.hopmail.api.Step;
import dev.hopmail.core.step.StepMethod;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.MethodModel;
import java.lang.invoke.MethodType;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One {@link Step} of one of a jar's agent types. A step with other parameters is another step, since it could not take what
 * was stored for this one.
 */
record DeclaredStep(String type, String name, String parameters) {
    private static final Pattern USUAL_PACKAGES =
            Pattern.compile("\\b(dev\\.hopmail\\.api|java\\.lang|java\\.util)\\.(?=[A-Z])");

    /** @throws IllegalArgumentException if a class has two steps of one name, of which a host would run neither */
    static List<DeclaredStep> allIn(Path jar, Collection<String> types) throws IOException {
        return allIn(jar, types, (_, _) -> {});
    }

    /** The same for a jar that is to be deployed. It also throws for any other step that a host could not run. */
    static List<DeclaredStep> checkedIn(Path jar, Collection<String> types) throws IOException {
        return allIn(jar, types, StepMethod::check);
    }

    private static List<DeclaredStep> allIn(Path jar, Collection<String> types, BiConsumer<Class<?>, Method> check)
            throws IOException {
        List<DeclaredStep> steps = new ArrayList<>();
        try (BundleLoader loader = new BundleLoader(jar)) {
            for (Class<?> agent : loader.agents(types::contains).values()) {
                try {
                    for (Method method : methodsOf(agent)) {
                        check.accept(agent, method);
                        steps.add(of(agent, method));
                    }
                } catch (LinkageError | TypeNotPresentException e) {
                    throw new IllegalArgumentException(
                            "the steps of " + agent.getName() + " need a class that is not in the jar: " + e, e);
                }
            }
        }
        return steps;
    }

    private static Collection<Method> methodsOf(Class<?> agent) throws IOException {
        Map<String, Method> byName = new TreeMap<>();
        for (Class<?> owner : StepMethod.ownersOf(agent)) {
            if (agent.getClassLoader().equals(owner.getClassLoader())) {
                declaredBy(owner, agent.getSimpleName()).forEach(byName::putIfAbsent);
            }
        }
        return byName.values();
    }

    /** Reads its class file, since reflection on annotations could run the jar's code in a server. */
    private static Map<String, Method> declaredBy(Class<?> owner, String type) throws IOException {
        String file = owner.getName().replace('.', '/') + ".class";
        try (InputStream in = Objects.requireNonNull(owner.getClassLoader().getResourceAsStream(file))) {
            return ClassFile.of().parse(in.readAllBytes()).methods().stream()
                    .filter(DeclaredStep::isStep)
                    .flatMap(model -> Stream.of(owner.getDeclaredMethods()).filter(method -> is(model, method)))
                    .collect(Collectors.toMap(Method::getName, step -> step, (step, _) -> {
                        throw new IllegalArgumentException("the step " + type + "." + step.getName()
                                + " is declared twice; give each step a name of its own");
                    }));
        }
    }

    private static boolean is(MethodModel model, Method method) {
        return model.methodName().equalsString(method.getName())
                && model.methodType()
                        .equalsString(MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                                .descriptorString());
    }

    private static boolean isStep(MethodModel method) {
        return !method.flags().has(AccessFlag.BRIDGE)
                && method.findAttribute(Attributes.runtimeVisibleAnnotations()).stream()
                        .flatMap(attribute -> attribute.annotations().stream())
                        .anyMatch(annotation -> annotation.className().equalsString(Step.class.descriptorString()));
    }

    private static DeclaredStep of(Class<?> agent, Method method) {
        return new DeclaredStep(
                agent.getSimpleName(),
                method.getName(),
                StepMethod.parametersOf(agent, method).stream()
                        .map(Class::getTypeName)
                        .collect(Collectors.joining(", ")));
    }

    @Override
    public String toString() {
        return type + "." + name + "(" + USUAL_PACKAGES.matcher(parameters).replaceAll("") + ")";
    }
}
