package dev.hopmail.api.json;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Reads the code of a user's class. */
final class ClassCode {
    private static final Pattern FILLING = Pattern.compile("(add|put|compute|merge|set|compareAndSet|update).*");

    private ClassCode() {}

    /** Empty if its class file cannot be read. */
    static List<MethodModel> methodsOf(Class<?> type) {
        try (InputStream file = type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
            return file == null
                    ? List.of()
                    : ClassFile.of().parse(file.readAllBytes()).methods();
        } catch (IOException _) {
            return List.of();
        }
    }

    static Optional<MethodModel> find(Class<?> owner, String name, String descriptor) {
        return methodsOf(owner).stream()
                .filter(method -> method.methodName().equalsString(name)
                        && method.methodType().equalsString(descriptor))
                .findFirst();
    }

    private static List<CodeElement> stepsOf(Executable code) {
        Class<?> result = code instanceof Method method ? method.getReturnType() : void.class;
        return stepsOf(
                code.getDeclaringClass(),
                code instanceof Method ? code.getName() : "<init>",
                MethodType.methodType(result, code.getParameterTypes()).descriptorString());
    }

    private static List<CodeElement> stepsOf(Class<?> owner, String name, String descriptor) {
        return find(owner, name, descriptor)
                .flatMap(MethodModel::code)
                .map(code -> code.elementList())
                .orElse(List.of());
    }

    /** Whether a getter does nothing but return that field of its object. */
    static boolean onlyReturns(Method getter, Field field) {
        List<CodeElement> steps =
                stepsOf(getter).stream().filter(Instruction.class::isInstance).toList();
        return steps.size() == 3
                && steps.get(1) instanceof FieldInstruction read
                && read.opcode() == Opcode.GETFIELD
                && read.name().equalsString(field.getName())
                && field.getDeclaringClass().isAssignableFrom(getter.getDeclaringClass());
    }

    /** Whether a getter, with the class's own methods that it calls, can fill the field and looks at the rest of the object. */
    static boolean fillsFromOthers(Class<?> type, Method getter, Field field) {
        List<Class<?>> lineage = Helpers.lineage(type).toList();
        Predicate<InvokeInstruction> isOwn = call -> lineage.stream()
                .anyMatch(owner -> call.owner().matches(ClassDesc.ofDescriptor(owner.descriptorString())));
        Deque<CodeElement> steps = new ArrayDeque<>(stepsOf(getter));
        Set<String> called = new HashSet<>();
        boolean sets = false;
        boolean looks = false;
        while (!steps.isEmpty()) {
            CodeElement step = steps.remove();
            if (step instanceof FieldInstruction access) {
                boolean own = access.name().equalsString(field.getName());
                sets |= own && access.opcode() == Opcode.PUTFIELD;
                looks |= !own && access.opcode() == Opcode.GETFIELD;
            } else if (step instanceof InvokeInstruction call
                    && isOwn.test(call)
                    && called.add(call.name().stringValue() + call.type().stringValue())) {
                List<CodeElement> inner = lineage.stream()
                        .flatMap(owner -> stepsOf(
                                owner, call.name().stringValue(), call.type().stringValue())
                                .stream())
                        .toList();
                // An interface has it.
                looks |= inner.isEmpty();
                steps.addAll(inner);
            } else if (step instanceof InvokeInstruction call) {
                // What a final field holds is filled through its own methods.
                sets |= Modifier.isFinal(field.getModifiers())
                        && call.owner()
                                .matches(ClassDesc.ofDescriptor(field.getType().descriptorString()))
                        && FILLING.matcher(call.name().stringValue()).matches();
            } else if (step instanceof LoadInstruction load && load.slot() == 0) {
                // The object is handed to other code.
                looks |= steps.peek() instanceof InvokeDynamicInstruction
                        || (steps.peek() instanceof InvokeInstruction next && !isOwn.test(next));
            }
        }
        return sets && looks;
    }

    /** The names of the fields that a setter or constructor sets from its arguments, whatever they held before. */
    static Set<String> fieldsSetBy(Executable setter) {
        Set<String> set = new HashSet<>();
        Set<String> read = new HashSet<>();
        boolean fromArgument = false;
        for (CodeElement step : stepsOf(setter)) {
            if (step instanceof LoadInstruction load) {
                fromArgument = load.slot() > 0;
            } else if (step instanceof FieldInstruction field) {
                String name = field.name().stringValue();
                if (field.opcode() != Opcode.PUTFIELD) {
                    read.add(name);
                } else if (fromArgument && !read.contains(name)) {
                    set.add(name);
                }
            }
        }
        return set;
    }
}
