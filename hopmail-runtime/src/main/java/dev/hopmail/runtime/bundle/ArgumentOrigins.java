package dev.hopmail.runtime.bundle;

import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Tells where the arguments of some of a method's calls come from. It follows the top of the operand stack through the code, again
 * and again until it learns no more. An instruction that it does not follow makes every value on the stack {@link Unknown}.
 */
final class ArgumentOrigins {
    sealed interface Origin {}

    record Text(String text) implements Origin {}

    record Parameter(int index) implements Origin {}

    record Unknown() implements Origin {}

    private static final Set<Origin> UNKNOWN = Set.of(new Unknown());

    /** The top of the stack, with one entry for each value of any size, and the locals by slot. What they lack is unknown. */
    private record Frame(List<Set<Origin>> stack, Map<Integer, Set<Origin>> locals) {
        Frame copy() {
            return new Frame(new ArrayList<>(stack), new HashMap<>(locals));
        }

        Set<Origin> peek(int depth) {
            return depth < stack.size() ? stack.get(stack.size() - 1 - depth) : UNKNOWN;
        }

        /** Takes that many values, and leaves an unknown one if it {@code gives} any. */
        void replace(int taken, boolean gives) {
            stack.subList(Math.max(0, stack.size() - taken), stack.size()).clear();
            if (gives) {
                stack.add(UNKNOWN);
            }
        }

        Frame merged(Frame other) {
            Frame both = new Frame(new ArrayList<>(), new HashMap<>());
            for (int depth = Math.min(stack.size(), other.stack.size()) - 1; depth >= 0; depth--) {
                both.stack.add(union(peek(depth), other.peek(depth)));
            }
            locals.forEach((slot, origins) -> {
                if (other.locals.containsKey(slot)) {
                    both.locals.put(slot, union(origins, other.locals.get(slot)));
                }
            });
            return both;
        }

        private static Set<Origin> union(Set<Origin> some, Set<Origin> others) {
            Set<Origin> all = new HashSet<>(some);
            all.addAll(others);
            return all;
        }
    }

    private final Function<MemberRefEntry, List<Integer>> watched;
    private final Map<Label, Frame> atLabels = new HashMap<>();
    private final Set<Origin> found = new HashSet<>();
    private boolean learned = true;

    private ArgumentOrigins(Function<MemberRefEntry, List<Integer>> watched) {
        this.watched = watched;
    }

    /** {@code watched} gives the indexes of the parameters that matter, for each method that is called. */
    static Set<Origin> in(MethodModel method, Function<MemberRefEntry, List<Integer>> watched) {
        ArgumentOrigins origins = new ArgumentOrigins(watched);
        CodeModel code = method.code().orElse(null);
        if (code != null) {
            List<CodeElement> elements = code.elementList();
            code.exceptionHandlers().forEach(caught -> origins.reach(caught.handler(), new Frame(List.of(), Map.of())));
            while (origins.learned) {
                origins.learned = false;
                Frame frame = atStartOf(method);
                for (CodeElement element : elements) {
                    if (element instanceof LabelTarget target) {
                        frame = origins.reach(target.label(), frame);
                    } else if (frame != null && element instanceof Instruction instruction) {
                        frame = origins.follow(instruction, frame) ? frame : null;
                    }
                }
            }
        }
        return origins.found;
    }

    private static Frame atStartOf(MethodModel method) {
        Frame frame = new Frame(new ArrayList<>(), new HashMap<>());
        MethodTypeDesc type = method.methodTypeSymbol();
        int slot = method.flags().has(AccessFlag.STATIC) ? 0 : 1;
        for (int index = 0; index < type.parameterCount(); index++) {
            frame.locals.put(slot, Set.of(new Parameter(index)));
            slot += TypeKind.from(type.parameterType(index)).slotSize();
        }
        return frame;
    }

    /** Gives a copy of what holds at that label, or null if no way is known to lead there. */
    private @Nullable Frame reach(Label label, @Nullable Frame from) {
        Frame before = atLabels.get(label);
        Frame now = from == null ? before : before == null ? from.copy() : before.merged(from);
        if (now == null) {
            return null;
        }
        learned |= !now.equals(before);
        atLabels.put(label, now);
        return now.copy();
    }

    /** Says whether the next instruction follows it. */
    private boolean follow(Instruction instruction, Frame frame) {
        switch (instruction) {
            case ConstantInstruction constant ->
                frame.stack.add(constant.constantValue() instanceof String text ? Set.of(new Text(text)) : UNKNOWN);
            case LoadInstruction load -> frame.stack.add(frame.locals.getOrDefault(load.slot(), UNKNOWN));
            case StoreInstruction store -> {
                frame.locals.put(store.slot(), frame.peek(0));
                frame.replace(1, false);
            }
            case InvokeInstruction call -> {
                int count = call.typeSymbol().parameterCount();
                watched.apply(call.method()).forEach(index -> found.addAll(frame.peek(count - 1 - index)));
                frame.replace(count + (call.opcode() == Opcode.INVOKESTATIC ? 0 : 1), gives(call.typeSymbol()));
            }
            case InvokeDynamicInstruction call ->
                frame.replace(call.typeSymbol().parameterCount(), gives(call.typeSymbol()));
            case BranchInstruction branch -> {
                boolean always = branch.opcode() == Opcode.GOTO || branch.opcode() == Opcode.GOTO_W;
                frame.replace(always ? 0 : branch.opcode().name().startsWith("IF_") ? 2 : 1, false);
                reach(branch.target(), frame);
                return !always;
            }
            case TableSwitchInstruction choice -> {
                frame.replace(1, false);
                choice.cases().forEach(each -> reach(each.target(), frame));
                reach(choice.defaultTarget(), frame);
                return false;
            }
            case LookupSwitchInstruction choice -> {
                frame.replace(1, false);
                choice.cases().forEach(each -> reach(each.target(), frame));
                reach(choice.defaultTarget(), frame);
                return false;
            }
            case ReturnInstruction _, ThrowInstruction _ -> {
                return false;
            }
            default -> compute(instruction, frame);
        }
        return true;
    }

    private static boolean gives(MethodTypeDesc type) {
        return TypeKind.from(type.returnType()) != TypeKind.VOID;
    }

    private static void compute(Instruction instruction, Frame frame) {
        Opcode opcode = instruction.opcode();
        switch (instruction) {
            case IncrementInstruction _ -> {}
            case NewObjectInstruction _ -> frame.replace(0, true);
            case FieldInstruction _ when opcode == Opcode.GETSTATIC -> frame.replace(0, true);
            case FieldInstruction _ when opcode == Opcode.GETFIELD -> frame.replace(1, true);
            case ConvertInstruction _,
                    TypeCheckInstruction _,
                    NewPrimitiveArrayInstruction _,
                    NewReferenceArrayInstruction _ -> frame.replace(1, true);
            case OperatorInstruction _ ->
                frame.replace(opcode == Opcode.ARRAYLENGTH || opcode.name().endsWith("NEG") ? 1 : 2, true);
            case ArrayLoadInstruction _ -> frame.replace(2, true);
            case ArrayStoreInstruction _ -> frame.replace(3, false);
            case Instruction _ when opcode == Opcode.DUP -> frame.stack.add(frame.peek(0));
            case Instruction _ when opcode == Opcode.POP -> frame.replace(1, false);
            default -> frame.stack.clear();
        }
    }
}
