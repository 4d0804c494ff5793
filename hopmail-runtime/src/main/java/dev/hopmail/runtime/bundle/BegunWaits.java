package dev.hopmail.runtime.bundle;

import dev.hopmail.api.Wait;
import java.io.IOException;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.StringEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;

/** Finds the steps for which a jar's code may begin a wait. */
final class BegunWaits {
    private static final String WAIT = Wait.class.getName().replace('.', '/');

    private final Set<String> steps;
    private final Set<String> named = new HashSet<>();
    private final Set<String> mentioned = new HashSet<>();
    private boolean passesNames;

    private BegunWaits(Set<String> steps) {
        this.steps = steps;
    }

    /**
     * Gives those that are named in a method which calls {@link Wait#then}. If such a method names none, it gets the name from
     * elsewhere, and then any mention in the jar counts.
     */
    static Set<String> among(Set<String> steps, Path jar) throws IOException {
        BegunWaits found = new BegunWaits(steps);
        if (!steps.isEmpty()) {
            ApiUse.forEachClass(jar, found::read);
        }
        return found.passesNames ? found.mentioned : found.named;
    }

    private void read(ClassModel model) {
        for (PoolEntry entry : model.constantPool()) {
            if (entry instanceof StringEntry text && steps.contains(text.stringValue())) {
                mentioned.add(text.stringValue());
            }
        }
        model.methods().forEach(this::read);
    }

    private void read(MethodModel method) {
        Set<String> names = new HashSet<>();
        boolean callsThen = false;
        for (CodeElement element :
                method.code().stream().flatMap(code -> code.elementStream()).toList()) {
            if (element instanceof ConstantInstruction constant
                    && constant.constantValue() instanceof String text
                    && steps.contains(text)) {
                names.add(text);
            } else if (element instanceof InvokeInstruction call) {
                callsThen |= call.owner().name().equalsString(WAIT);
            }
        }
        if (callsThen) {
            named.addAll(names);
            passesNames |= names.isEmpty();
        }
    }
}
