package dev.hopmail.api.json;

import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.List;

/** What a method's code does with a value that it has put on its stack. */
sealed interface ValueUse {
    record Receiver(InvokeInstruction call) implements ValueUse {}

    record Argument(InvokeInstruction call, boolean last) implements ValueUse {}

    /** By a lambda, a method reference or the making of a string. */
    record Captured() implements ValueUse {}

    record Tested() implements ValueUse {}

    record Returned() implements ValueUse {}

    /** Any other use, and one that comes after a step whose effect on the stack is not known here. */
    record Other() implements ValueUse {}

    static ValueUse of(List<CodeElement> steps, int pushedAt) {
        int above = 0;
        for (int at = pushedAt + 1; at < steps.size(); at++) {
            if (!(steps.get(at) instanceof Instruction step)) {
                continue;
            }
            int taken = taken(step);
            if (taken > above) {
                return by(step, above);
            }
            above += given(step) - taken;
            if (step instanceof BranchInstruction jump && jump.opcode() == Opcode.GOTO) {
                do {
                    at++;
                } while (at < steps.size()
                        && !(steps.get(at) instanceof LabelTarget place
                                && place.label().equals(jump.target())));
            }
        }
        return new Other();
    }

    private static ValueUse by(Instruction step, int above) {
        return switch (step) {
            case InvokeInstruction call ->
                above == call.typeSymbol().parameterCount() ? new Receiver(call) : new Argument(call, above == 0);
            case InvokeDynamicInstruction _ -> new Captured();
            case BranchInstruction _ -> new Tested();
            default -> step.opcode() == Opcode.ARETURN ? new Returned() : new Other();
        };
    }

    /** How many values a step takes from the stack. One that is not known may take any. */
    private static int taken(Instruction step) {
        String name = step.opcode().name();
        return switch (step) {
            case LoadInstruction _, ConstantInstruction _, NewObjectInstruction _ -> 0;
            case ConvertInstruction _ -> 1;
            case ArrayLoadInstruction _ -> 2;
            case OperatorInstruction _ -> name.endsWith("NEG") || step.opcode() == Opcode.ARRAYLENGTH ? 1 : 2;
            case BranchInstruction _ -> name.startsWith("IF_") ? 2 : name.startsWith("IF") ? 1 : 0;
            case InvokeDynamicInstruction call -> call.typeSymbol().parameterCount();
            case InvokeInstruction call ->
                call.typeSymbol().parameterCount() + (step.opcode() == Opcode.INVOKESTATIC ? 0 : 1);
            default ->
                switch (step.opcode()) {
                    case GETSTATIC -> 0;
                    case GETFIELD, CHECKCAST, DUP, POP, MONITOREXIT -> 1;
                    default -> Integer.MAX_VALUE;
                };
        };
    }

    private static int given(Instruction step) {
        return switch (step) {
            case InvokeInstruction call -> results(call.typeSymbol());
            case InvokeDynamicInstruction call -> results(call.typeSymbol());
            case BranchInstruction _ -> 0;
            default ->
                switch (step.opcode()) {
                    case DUP -> 2;
                    case POP, MONITOREXIT -> 0;
                    default -> 1;
                };
        };
    }

    private static int results(MethodTypeDesc method) {
        return method.returnType().equals(ConstantDescs.CD_void) ? 0 : 1;
    }
}
