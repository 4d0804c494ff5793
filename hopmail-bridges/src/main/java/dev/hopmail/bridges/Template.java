package dev.hopmail.bridges;

import java.util.regex.Pattern;

/** Text with names in braces, such as {@code f-{key}}, that are filled in from each record. */
final class Template {
    private static final Pattern FORM = Pattern.compile("([^{}]|\\{[^{}]+})+");

    /** Text and names in turn. */
    private final String[] parts;

    Template(String option, String text) {
        if (!FORM.matcher(text).matches()) {
            throw new IllegalArgumentException(
                    option + " must be text with names in braces, such as f-{key}, not \"" + text + "\"");
        }
        parts = text.split("[{}]", -1);
    }

    boolean constant() {
        return parts.length == 1;
    }

    String fill(Inbound record) {
        StringBuilder text = new StringBuilder();
        for (int i = 0; i < parts.length; i++) {
            text.append(i % 2 == 0 ? parts[i] : record.text(parts[i]));
        }
        return text.toString();
    }
}
