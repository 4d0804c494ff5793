package dev.hopmail.api.json;

import java.lang.annotation.Annotation;
import java.lang.classfile.constantpool.Utf8Entry;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;

/**
 * Refuses a class that declares its format with an annotation of Jackson 2's databind, which Jackson 3 would ignore. It reads
 * the class file, since reflection hides an annotation whose library is missing.
 */
final class OlderJackson {
    private static final String OLD = "Lcom/fasterxml/jackson/databind/annotation/";
    private static final String NEW = "Ltools/jackson/databind/annotation/";

    private OlderJackson() {}

    /** A class that also has Jackson 3's annotation of that name serves both versions. */
    static void check(Class<?> type) {
        if (Kinds.inJdk(type) || type.isArray()) {
            return;
        }
        Set<String> texts = new TreeSet<>();
        ClassCode.fileOf(type)
                .ifPresent(file -> file.constantPool().forEach(entry -> {
                    if (entry instanceof Utf8Entry text) {
                        texts.add(text.stringValue());
                    }
                }));
        for (String text : texts) {
            if (text.startsWith(OLD) && !text.contains("$") && !texts.contains(NEW + text.substring(OLD.length()))) {
                throw new IllegalArgumentException(type.getName() + " has Jackson 2's @"
                        + text.substring(OLD.length(), text.length() - 1)
                        + ", which Hopmail's Jackson 3 cannot obey. Import it from tools.jackson.databind.annotation, or remove"
                        + " it to keep the JSON that earlier releases wrote");
            }
        }
        Mapping.supertypes(type).forEach(OlderJackson::check);
        if (!type.isAnnotation()) {
            // A user's own annotation may bundle Jackson's.
            Arrays.stream(type.getAnnotations()).map(Annotation::annotationType).forEach(OlderJackson::check);
        }
    }
}
