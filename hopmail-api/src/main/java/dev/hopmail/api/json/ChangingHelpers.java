package dev.hopmail.api.json;

import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** Finds from its code whether a helper depends on more than stored fields, so that its value cannot be checked. */
final class ChangingHelpers {
    private static final Pattern CHANGING_CALL = Pattern.compile("java\\.time\\..*\\.(now|systemDefault)\\(.*"
            + "|java\\.time\\.(Clock|InstantSource)\\..*"
            + "|java\\.lang\\.(System|Runtime|Thread|ThreadLocal)\\..*"
            + "|java\\.util\\.(Date\\.<init>\\(\\)|Calendar\\.getInstance).*"
            + "|java\\.util\\.concurrent\\.atomic\\..*(AndGet|getAnd).*"
            + "|java\\.nio\\.file\\.Files\\..*"
            + "|.*[Rr]andom.*");

    private static final ClassValue<Map<Method, Boolean>> KNOWN = new ClassValue<>() {
        @Override
        protected Map<Method, Boolean> computeValue(Class<?> type) {
            return new ConcurrentHashMap<>();
        }
    };

    private final Class<?> root;
    private final Set<Object> seen = new HashSet<>();

    private ChangingHelpers(Class<?> root) {
        this.root = root;
    }

    static boolean mayChange(Class<?> type, Method helper) {
        return KNOWN.get(type).computeIfAbsent(helper, _ -> new ChangingHelpers(type).getter(type, helper));
    }

    private boolean getter(Class<?> type, Method getter) {
        String descriptor = MethodType.methodType(getter.getReturnType()).descriptorString();
        return call(type, getter.getName(), descriptor) || result(getter.getGenericReturnType());
    }

    /** What a helper gives is written with its own getters' values. */
    private boolean result(Type type) {
        if (type instanceof ParameterizedType generic) {
            return result(generic.getRawType())
                    || Arrays.stream(generic.getActualTypeArguments()).anyMatch(this::result);
        }
        if (!(type instanceof Class<?> plain) || !seen.add(plain)) {
            return false;
        }
        return plain.isArray()
                ? result(plain.componentType())
                : !plain.isEnum() && Helpers.gettersOf(plain).anyMatch(getter -> getter(plain, getter));
    }

    private boolean call(Class<?> owner, String name, String descriptor) {
        String signature = owner.getName() + "." + name + descriptor;
        if (owner.isArray() || !seen.add(signature)) {
            return false;
        } else if (Kinds.inJdk(owner)) {
            return CHANGING_CALL.matcher(signature).matches();
        }
        return ClassCode.find(owner, name, descriptor)
                .map(method -> method.code()
                        .map(code -> code.elementStream().anyMatch(step -> step(owner, name, step)))
                        .orElse(true))
                .orElseGet(() -> Mapping.supertypes(owner).anyMatch(parent -> call(parent, name, descriptor)));
    }

    private boolean step(Class<?> owner, String method, CodeElement step) {
        return switch (step) {
            case FieldInstruction field -> field(owner, method, field);
            case InvokeInstruction call ->
                call(
                        owner,
                        call.owner().asSymbol(),
                        call.name().stringValue(),
                        call.type().stringValue(),
                        call.opcode() == Opcode.INVOKEVIRTUAL || call.opcode() == Opcode.INVOKEINTERFACE);
            case InvokeDynamicInstruction lambda ->
                lambda.bootstrapArgs().stream()
                        .anyMatch(argument -> argument instanceof DirectMethodHandleDesc body
                                && call(owner, body.owner(), body.methodName(), body.lookupDescriptor(), false));
            default -> false;
        };
    }

    private boolean call(Class<?> caller, ClassDesc target, String name, String descriptor, boolean virtual) {
        try {
            Class<?> owner = load(caller, target);
            boolean inherited = virtual && !Kinds.inJdk(owner) && owner.isAssignableFrom(root);
            return call(inherited ? root : owner, name, descriptor);
        } catch (TypeNotPresentException | LinkageError _) {
            return true;
        }
    }

    private static boolean field(Class<?> caller, String method, FieldInstruction access) {
        if (access.opcode() == Opcode.PUTFIELD || access.opcode() == Opcode.PUTSTATIC) {
            return !method.equals("<init>");
        }
        String name = access.name().stringValue();
        try {
            Class<?> owner = load(caller, access.owner().asSymbol());
            if (access.opcode() == Opcode.GETFIELD) {
                return Helpers.fieldsOf(owner)
                        .anyMatch(field -> field.getName().equals(name) && Helpers.isLeftOut(field));
            }
            return Arrays.stream(owner.getDeclaredFields())
                    .anyMatch(field -> field.getName().equals(name)
                            && (!Modifier.isFinal(field.getModifiers())
                                    || field.getType().getPackageName().startsWith("java.util.concurrent")));
        } catch (TypeNotPresentException | LinkageError _) {
            return true;
        }
    }

    private static Class<?> load(Class<?> caller, ClassDesc type) {
        return MethodType.fromMethodDescriptorString("()" + type.descriptorString(), caller.getClassLoader())
                .returnType();
    }
}
