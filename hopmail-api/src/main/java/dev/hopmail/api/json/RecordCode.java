package dev.hopmail.api.json;

import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tells from a record's class file whether its constructor and accessors only pass values through. */
final class RecordCode {
    private RecordCode() {}

    private static Class<?>[] componentTypes(Class<?> type) {
        return Arrays.stream(type.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new);
    }

    static boolean isGenerated(Class<?> type) {
        Map<String, List<String>> code = new HashMap<>();
        for (MethodModel method : ClassCode.methodsOf(type)) {
            code.put(method.methodName().stringValue() + method.methodType().stringValue(), steps(method));
        }
        List<String> constructor = new ArrayList<>(List.of("load 0", "call java/lang/Record"));
        int slot = 1;
        for (RecordComponent component : type.getRecordComponents()) {
            String field = "field " + component.getName();
            if (!List.of("load 0", field, "return")
                    .equals(code.get(
                            component.getName() + "()" + component.getType().descriptorString()))) {
                return false;
            }
            constructor.addAll(List.of("load 0", "load " + slot, field));
            slot += component.getType() == long.class || component.getType() == double.class ? 2 : 1;
        }
        constructor.add("return");
        return constructor.equals(code.get("<init>"
                + MethodType.methodType(void.class, componentTypes(type)).descriptorString()));
    }

    private static List<String> steps(MethodModel method) {
        List<String> steps = new ArrayList<>();
        method.code()
                .ifPresent(code -> code.forEach(element -> {
                    switch (element) {
                        case LoadInstruction load -> steps.add("load " + load.slot());
                        case FieldInstruction field ->
                            steps.add("field " + field.name().stringValue());
                        case InvokeInstruction call ->
                            steps.add("call " + call.owner().asInternalName());
                        case ReturnInstruction _ -> steps.add("return");
                        case Instruction _ -> steps.add("other");
                        default -> {}
                    }
                }));
        return steps;
    }
}
