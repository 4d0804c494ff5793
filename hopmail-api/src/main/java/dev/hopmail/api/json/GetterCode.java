package dev.hopmail.api.json;

import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import tools.jackson.databind.util.ClassUtil;

/**
 * Reads what a getter, with the class's own methods that it calls, does with its transient field. It knows a few plain
 * forms, and says that any other is unclear: a guess would drop a value or send a secret.
 */
final class GetterCode {
    enum Verdict {
        /** It fills the field, and looks at the rest of its object. */
        FILLS,
        /** It cannot change the field, or looks at nothing else. */
        SHOWS,
        UNCLEAR
    }

    private static final Pattern FILLING =
            Pattern.compile("(add|put|offer|push|compute|merge|set|compareAndSet|update).*");
    // Not get, since what it gives may be a part of the field, and be filled.
    private static final Pattern READING = Pattern.compile("isEmpty|size|contains.*|stream|toArray|toString|clone");
    private static final Pattern COPYING = Pattern.compile("copyOf|unmodifiable.*|of|ofNullable|addAll|putAll|<init>");
    private static final Set<Class<?>> CONSTANTS = Set.of(String.class, BigDecimal.class, BigInteger.class, UUID.class);

    private final List<Class<?>> lineage;
    private final Field field;
    private final Set<String> called = new HashSet<>();
    private boolean fills;
    private boolean readsOthers;
    private boolean readsStored;
    // To a lambda, or to any other code that is not read.
    private boolean handsOutObject;
    private boolean handsOutField;

    private GetterCode(Class<?> type, Field field) {
        this.lineage = Helpers.lineage(type).toList();
        this.field = field;
    }

    static Verdict judge(Class<?> type, Method getter, Field field) {
        List<CodeElement> steps = ClassCode.stepsOf(getter);
        if (steps.isEmpty()) {
            return Verdict.UNCLEAR;
        }
        GetterCode code = new GetterCode(type, field);
        code.read(steps, true, true);
        return code.verdict();
    }

    private Verdict verdict() {
        if (!readsOthers && !handsOutObject) {
            // A user's own holder may have been given the object, as a memoizing supplier is.
            boolean mayBeLazy = handsOutField
                    && Modifier.isFinal(field.getModifiers())
                    && !Kinds.inJdk(field.getType())
                    && !field.getType().isEnum();
            return mayBeLazy ? Verdict.UNCLEAR : Verdict.SHOWS;
        } else if (fills) {
            // Another transient field may be only a lock, and this one a secret that is loaded late.
            return readsStored || handsOutObject ? Verdict.FILLS : Verdict.UNCLEAR;
        }
        boolean mayChange = isConstant(field.getType())
                ? handsOutObject && !Modifier.isFinal(field.getModifiers())
                : handsOutObject || handsOutField;
        return mayChange ? Verdict.UNCLEAR : Verdict.SHOWS;
    }

    private void read(List<CodeElement> steps, boolean hasObject, boolean isGetter) {
        for (int at = 0; at < steps.size(); at++) {
            switch (steps.get(at)) {
                case FieldInstruction access when !access.name().equalsString(field.getName()) -> noteOther(access);
                case FieldInstruction access
                when access.opcode() == Opcode.GETFIELD -> noteField(ValueUse.of(steps, at), isGetter);
                case FieldInstruction access -> fills |= access.opcode() == Opcode.PUTFIELD;
                case InvokeInstruction call when isOwn(call.owner()) -> follow(call);
                case LoadInstruction load
                when hasObject && load.slot() == 0 ->
                    handsOutObject |= switch (ValueUse.of(steps, at)) {
                        case ValueUse.Receiver use -> !isOwn(use.call().owner());
                        case ValueUse.Argument _, ValueUse.Captured _ -> true;
                        case ValueUse.Tested _, ValueUse.Returned _, ValueUse.Other _ -> false;
                    };
                default -> {}
            }
        }
    }

    private void noteOther(FieldInstruction access) {
        if (access.opcode() == Opcode.GETFIELD) {
            readsOthers = true;
            readsStored |= isOwn(access.owner())
                    && Helpers.fieldsOf(lineage.getFirst())
                            .anyMatch(
                                    other -> access.name().equalsString(other.getName()) && !Helpers.isLeftOut(other));
        }
    }

    private void follow(InvokeInstruction call) {
        String name = call.name().stringValue();
        String descriptor = call.type().stringValue();
        if (called.add(name + descriptor)) {
            List<List<CodeElement>> bodies = lineage.stream()
                    .map(owner -> ClassCode.stepsOf(owner, name, descriptor))
                    .filter(steps -> !steps.isEmpty())
                    .toList();
            // An interface has it.
            handsOutObject |= bodies.isEmpty();
            bodies.forEach(steps -> read(steps, call.opcode() != Opcode.INVOKESTATIC, false));
        }
    }

    private void noteField(ValueUse use, boolean inGetter) {
        if (use instanceof ValueUse.Receiver(InvokeInstruction call)
                && isHolder(field.getType())
                && isNamed(call, FILLING)) {
            fills = true;
            return;
        }
        handsOutField |= switch (use) {
            case ValueUse.Tested _ -> false;
            case ValueUse.Returned _ -> !inGetter;
            case ValueUse.Receiver(InvokeInstruction call) -> !(inJavaUtil(call) && isNamed(call, READING));
            case ValueUse.Argument(InvokeInstruction call, boolean last) ->
                !(last && inJavaUtil(call) && isNamed(call, COPYING));
            case ValueUse.Captured _, ValueUse.Other _ -> true;
        };
    }

    private boolean isOwn(ClassEntry type) {
        return lineage.stream().anyMatch(owner -> type.matches(ClassDesc.ofDescriptor(owner.descriptorString())));
    }

    private static boolean isNamed(InvokeInstruction call, Pattern names) {
        return names.matcher(call.name().stringValue()).matches();
    }

    private static boolean inJavaUtil(InvokeInstruction call) {
        return call.owner().asInternalName().startsWith("java/util/");
    }

    private static boolean isHolder(Class<?> type) {
        return Collection.class.isAssignableFrom(type)
                || Map.class.isAssignableFrom(type)
                || type.getPackageName().equals(AtomicReference.class.getPackageName());
    }

    private static boolean isConstant(Class<?> type) {
        return ClassUtil.primitiveType(type) != null
                || type.isEnum()
                || CONSTANTS.contains(type)
                || (!type.isArray() && type.getPackageName().equals(Instant.class.getPackageName()));
    }
}
