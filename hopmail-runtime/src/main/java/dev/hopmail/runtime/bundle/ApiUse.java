package dev.hopmail.runtime.bundle;

import static java.lang.invoke.MethodType.methodType;

import dev.hopmail.api.Agent;
import dev.hopmail.api.NeedsLevel;
import dev.hopmail.core.node.Release;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.invoke.TypeDescriptor;
import java.lang.reflect.AnnotatedElement;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * The newest part of the API that a jar's classes name. A jar that was compiled against a new release, and uses nothing new,
 * can therefore be deployed in the middle of an upgrade.
 *
 * @param level is 0 if any level will do
 */
record ApiUse(int level, String name) {
    private static final ApiUse NONE = new ApiUse(0, "");
    private static final String API = Agent.class.getPackageName().replace('.', '/') + "/";

    static ApiUse newestIn(Path jar) throws IOException {
        List<ApiUse> uses = new ArrayList<>();
        forEachClass(jar, model -> uses.add(newestIn(model)));
        return uses.stream().reduce(NONE, ApiUse::orNewer);
    }

    static void forEachClass(Path jar, Consumer<ClassModel> reader) throws IOException {
        try (ZipFile zip = new ZipFile(jar.toFile())) {
            for (ZipEntry file : Collections.list(zip.entries())) {
                // A host never loads a jar's own copy of the API.
                if (file.getName().endsWith(".class") && !file.getName().startsWith(API)) {
                    try (InputStream in = zip.getInputStream(file)) {
                        reader.accept(ClassFile.of().parse(in.readAllBytes()));
                    } catch (IllegalArgumentException damaged) {
                        // No host could load it either.
                    }
                }
            }
        }
    }

    private static ApiUse newestIn(ClassModel model) {
        ApiUse newest = NONE;
        for (MethodModel method : model.methods()) {
            newest = newest.orNewer(overriddenBy(method));
        }
        for (PoolEntry entry : model.constantPool()) {
            if (entry instanceof ClassEntry type) {
                newest = newest.orNewer(of(type, "", Optional::of));
            } else if (entry instanceof MemberRefEntry member) {
                newest = newest.orNewer(
                        of(member.owner(), "." + member.name().stringValue(), owner -> find(owner, member)));
            }
        }
        return newest;
    }

    /** Empty unless it is a part of this release's API. */
    static Optional<AnnotatedElement> resolve(MemberRefEntry member) {
        String owner = member.owner().asInternalName();
        return owner.startsWith(API)
                ? load(owner.replace('/', '.')).flatMap(type -> find(type, member))
                : Optional.empty();
    }

    /** An older host would never call a new handler. */
    private static ApiUse overriddenBy(MethodModel method) {
        return Stream.of(Agent.class.getMethods())
                .filter(handler -> handler.isAnnotationPresent(NeedsLevel.class)
                        && method.methodName().equalsString(handler.getName())
                        && method.methodType()
                                .equalsString(methodType(handler.getReturnType(), handler.getParameterTypes())
                                        .descriptorString()))
                .map(handler ->
                        new ApiUse(handler.getAnnotation(NeedsLevel.class).value(), "Agent." + handler.getName()))
                .findFirst()
                .orElse(NONE);
    }

    private static ApiUse of(ClassEntry type, String member, Function<Class<?>, Optional<AnnotatedElement>> finder) {
        String internal = type.asInternalName();
        if (!internal.startsWith(API)) {
            return NONE;
        }
        String name = internal.substring(API.length()) + member;
        return load(internal.replace('/', '.'))
                .flatMap(finder)
                .map(found -> found.isAnnotationPresent(NeedsLevel.class)
                        ? new ApiUse(found.getAnnotation(NeedsLevel.class).value(), name)
                        : NONE)
                .orElseGet(() -> new ApiUse(
                        Release.CURRENT.newest() + 1, name + ", which release " + Release.CURRENT.name() + " lacks"));
    }

    private static Optional<Class<?>> load(String name) {
        try {
            return Optional.of(Class.forName(name, false, Agent.class.getClassLoader()));
        } catch (ClassNotFoundException e) {
            return Optional.empty();
        }
    }

    private static Optional<AnnotatedElement> find(Class<?> owner, MemberRefEntry member) {
        Stream<AnnotatedElement> methods = Stream.concat(
                        Stream.of(owner.getMethods()), Stream.of(Object.class.getMethods()))
                .filter(method ->
                        is(member, method.getName(), methodType(method.getReturnType(), method.getParameterTypes())))
                .map(AnnotatedElement.class::cast);
        Stream<AnnotatedElement> others = Stream.concat(
                Stream.of(owner.getDeclaredConstructors())
                        .filter(maker -> is(member, "<init>", methodType(void.class, maker.getParameterTypes()))),
                Stream.of(owner.getFields()).filter(field -> is(member, field.getName(), field.getType())));
        return Stream.concat(methods, others).findFirst();
    }

    private static boolean is(MemberRefEntry member, String name, TypeDescriptor type) {
        return member.name().equalsString(name) && member.type().equalsString(type.descriptorString());
    }

    private ApiUse orNewer(ApiUse other) {
        return other.level > level ? other : this;
    }
}
