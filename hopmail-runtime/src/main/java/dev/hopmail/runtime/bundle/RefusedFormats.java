package dev.hopmail.runtime.bundle;

import java.io.IOException;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.Utf8Entry;
import java.lang.reflect.AccessFlag;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Finds the classes in a jar whose declared format a host may refuse. Only running the jar shows which classes are ever stored
 * or sent, so these are warnings. None of its code runs.
 */
final class RefusedFormats {
    private static final String OLD = "Lcom/fasterxml/jackson/databind/annotation/";
    private static final String NEW = "Ltools/jackson/databind/annotation/";
    private static final String JSON_VALUE = "Lcom/fasterxml/jackson/annotation/JsonValue;";
    private static final Set<String> READERS =
            Set.of("using", "keyUsing", "contentUsing", "converter", "contentConverter");

    private final Set<String> warnings = new TreeSet<>();
    private final Map<String, List<String>> interfaces = new HashMap<>();
    private final Set<String> labelledEnums = new HashSet<>();
    private final Set<String> declaredEnums = new HashSet<>();
    /** The texts in each class that names a reader of its own. */
    private final Map<String, List<String>> readers = new HashMap<>();

    private RefusedFormats() {}

    /** One sentence for each, with what to change. */
    static List<String> in(Path jar) throws IOException {
        RefusedFormats found = new RefusedFormats();
        ApiUse.forEachClass(jar, found::read);
        found.labelledEnums.removeAll(found.declaredEnums);
        found.labelledEnums.forEach(found::findReadersOf);
        return List.copyOf(found.warnings);
    }

    private void read(ClassModel model) {
        String name = model.thisClass().asInternalName();
        if (name.startsWith("com/fasterxml/jackson/") || name.startsWith("tools/jackson/")) {
            return;
        }
        List<String> texts = new ArrayList<>();
        model.constantPool().forEach(entry -> {
            if (entry instanceof Utf8Entry text) {
                texts.add(text.stringValue());
            }
        });
        interfaces.put(
                name,
                model.interfaces().stream().map(ClassEntry::asInternalName).toList());
        for (String text : texts) {
            if (text.startsWith(OLD) && !text.contains("$") && !texts.contains(NEW + text.substring(OLD.length()))) {
                warnings.add(dotted(name) + " has Jackson 2's @" + text.substring(OLD.length(), text.length() - 1)
                        + ". An agent that stores or sends it is paused. Remove the annotation to keep its JSON");
            }
        }
        if (texts.contains(NEW + "JsonDeserialize;") && texts.stream().anyMatch(READERS::contains)) {
            readers.put(name, texts);
        }
        if (model.flags().has(AccessFlag.ENUM)) {
            readEnum(model, name, texts);
        }
    }

    /** A constant with a body is a subclass of its enum. */
    private void readEnum(ClassModel model, String name, List<String> texts) {
        String whole = model.superclass()
                .map(ClassEntry::asInternalName)
                .filter(parent -> !parent.equals("java/lang/Enum"))
                .orElse(name);
        if (texts.contains(JSON_VALUE)) {
            declaredEnums.add(whole);
        }
        if (model.methods().stream().anyMatch(method -> method.methodName().equalsString("toString"))) {
            labelledEnums.add(whole);
        }
    }

    private void findReadersOf(String labelled) {
        Set<String> types = new HashSet<>();
        addWithInterfaces(labelled, types);
        readers.forEach((reader, texts) -> {
            if (types.contains(reader) || texts.stream().anyMatch(text -> mentions(text, types.stream()))) {
                warnings.add(dotted(reader) + " names a deserializer or converter, and the enum " + dotted(labelled)
                        + " has labels. If that reads this enum, its agent is paused."
                        + " Put @JsonValue on the enum's toString() to keep its JSON");
            }
        });
    }

    private void addWithInterfaces(String type, Set<String> types) {
        if (interfaces.containsKey(type) && types.add(type)) {
            interfaces.get(type).forEach(parent -> addWithInterfaces(parent, types));
        }
    }

    private static boolean mentions(String descriptor, Stream<String> types) {
        return types.anyMatch(type -> descriptor.contains("L" + type + ";") || descriptor.contains("L" + type + "<"));
    }

    private static String dotted(String name) {
        return name.replace('/', '.');
    }
}
