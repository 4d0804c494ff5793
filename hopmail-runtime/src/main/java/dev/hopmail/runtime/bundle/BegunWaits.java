package dev.hopmail.runtime.bundle;

import dev.hopmail.api.Wait;
import java.io.IOException;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.reflect.AccessFlag;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the steps for which a jar's code may begin a wait. */
final class BegunWaits {
    private static final String WAIT = Wait.class.getName().replace('.', '/');

    /**
     * A parameter that takes a step's name.
     *
     * @param owner empty for a helper, which may be called through any subclass or supertype
     */
    private record Taker(String owner, String method, String descriptor, int parameter) {
        boolean isOf(MemberRefEntry called) {
            return called.name().equalsString(method)
                    && called.type().equalsString(descriptor)
                    && (owner.isEmpty() || called.owner().name().equalsString(owner));
        }
    }

    private final Set<Taker> takers = new HashSet<>(List.of(
            new Taker(WAIT, "then", "(Ljava/lang/String;)V", 0),
            new Taker(WAIT, "then", "(Ljava/lang/String;Ljava/lang/Object;)V", 0)));
    private final Set<String> named = new HashSet<>();
    private final Set<String> steps;
    private boolean anyName;

    private BegunWaits(Set<String> steps) {
        this.steps = steps;
    }

    /** Gives those whose names reach {@link Wait#then} as constants, also through helpers. If any other text may, it gives all. */
    static Set<String> among(Set<String> steps, Path jar) throws IOException {
        BegunWaits found = new BegunWaits(steps);
        for (int known = 0; !steps.isEmpty() && !found.anyName && known < found.takers.size(); ) {
            known = found.takers.size();
            ApiUse.forEachClass(jar, found::read);
        }
        found.named.retainAll(steps);
        return found.anyName ? steps : found.named;
    }

    private void read(ClassModel model) {
        boolean calls = false;
        for (PoolEntry entry : model.constantPool()) {
            calls |= entry instanceof MemberRefEntry called && !takersOf(called).isEmpty();
            anyName |= entry instanceof MethodHandleEntry handle
                    && !takersOf(handle.reference()).isEmpty();
        }
        if (calls) {
            model.methods().forEach(this::read);
        }
    }

    private List<Taker> takersOf(MemberRefEntry called) {
        return takers.stream().filter(taker -> taker.isOf(called)).toList();
    }

    private void read(MethodModel method) {
        for (ArgumentOrigins.Origin origin : ArgumentOrigins.in(
                method,
                called -> takersOf(called).stream().map(Taker::parameter).toList())) {
            switch (origin) {
                case ArgumentOrigins.Text(String text) -> named.add(text);
                // A bridge's callers may be in the JDK, and a step's is the host.
                case ArgumentOrigins.Parameter(int index)
                when !method.flags().has(AccessFlag.BRIDGE)
                        && !steps.contains(method.methodName().stringValue()) ->
                    takers.add(new Taker(
                            "",
                            method.methodName().stringValue(),
                            method.methodType().stringValue(),
                            index));
                default -> anyName = true;
            }
        }
    }
}
