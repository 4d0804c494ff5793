package dev.hopmail.runtime.bundle;

import dev.hopmail.api.Step;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.MethodModel;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * One {@link Step} of one of a jar's agent types. A step with other parameters is another step, since it could not take what
 * was stored for this one.
 */
record DeclaredStep(String type, String name, String parameters) {
    /**
     * Reads class files, since reflection on annotations could run the jar's code in a server.
     *
     * @throws IllegalArgumentException if a class has two steps of one name, of which a host would run neither
     */
    static List<DeclaredStep> allIn(Path jar, Collection<String> types) throws IOException {
        List<DeclaredStep> steps = new ArrayList<>();
        try (BundleLoader loader = new BundleLoader(jar)) {
            for (Class<?> agent : loader.agents(types::contains).values()) {
                // A step hides any inherited one of its name.
                Map<String, DeclaredStep> byName = new TreeMap<>();
                for (Class<?> owner = agent; loader.equals(owner.getClassLoader()); owner = owner.getSuperclass()) {
                    declaredBy(owner, agent.getSimpleName()).forEach(byName::putIfAbsent);
                }
                steps.addAll(byName.values());
            }
        }
        return steps;
    }

    private static Map<String, DeclaredStep> declaredBy(Class<?> owner, String type) throws IOException {
        String file = owner.getName().replace('.', '/') + ".class";
        try (InputStream in = Objects.requireNonNull(owner.getClassLoader().getResourceAsStream(file))) {
            return ClassFile.of().parse(in.readAllBytes()).methods().stream()
                    .filter(DeclaredStep::isStep)
                    .map(method -> of(type, method))
                    .collect(Collectors.toMap(DeclaredStep::name, step -> step, (step, _) -> {
                        throw new IllegalArgumentException("the step " + type + "." + step.name()
                                + " is declared twice; give each step a name of its own");
                    }));
        }
    }

    private static boolean isStep(MethodModel method) {
        return !method.flags().has(AccessFlag.BRIDGE)
                && method.findAttribute(Attributes.runtimeVisibleAnnotations()).stream()
                        .flatMap(attribute -> attribute.annotations().stream())
                        .anyMatch(annotation -> annotation.className().equalsString(Step.class.descriptorString()));
    }

    private static DeclaredStep of(String type, MethodModel method) {
        return new DeclaredStep(
                type,
                method.methodName().stringValue(),
                method.methodTypeSymbol().parameterList().stream()
                        .map(ClassDesc::displayName)
                        .map(name -> name.substring(name.lastIndexOf('$') + 1))
                        .collect(Collectors.joining(", ")));
    }

    @Override
    public String toString() {
        return type + "." + name + "(" + parameters + ")";
    }
}
