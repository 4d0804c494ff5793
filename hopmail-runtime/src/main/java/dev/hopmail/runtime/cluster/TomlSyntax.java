package dev.hopmail.runtime.cluster;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Says what is wrong with a line that the parser calls an "unknown token". It quotes no value, as one may be secret. */
final class TomlSyntax {
    private record Mistake(Pattern sign, String cause) {
        Mistake(String sign, String cause) {
            this(Pattern.compile(sign), cause);
        }
    }

    private static final Pattern NOT_ASCII = Pattern.compile("^(?:[^\"'#]|\"[^\"]*+\"|'[^']*+')*?([^\\p{Print}\\t])");
    private static final List<Mistake> MISTAKES = List.of(
            new Mistake("^\\s*```", "remove the ``` line, which is not part of the file"),
            new Mistake(
                    "^\\s*\\[(machine|server|group|hosts)]",
                    "a heading that repeats takes double brackets, as in [[machine]]"),
            new Mistake("^\\s*[\\w.-]+\\s*:", "write = between a key and its value"),
            new Mistake("=\\s*(#|$)", "the value is missing"),
            new Mistake("=\\s*\"[^\"]*\\\\[^\"\\\\]", "text with backslashes needs single quotes"),
            new Mistake("=\\s*\"[^\"]*$", "the closing quote is missing"),
            new Mistake(
                    "=\\s*(?!(true|false|[+-]?[0-9_]+)\\s*(#|$))[^\\s\"'\\[{]",
                    "a value other than a whole number, true or false needs quotes"));

    private TomlSyntax() {}

    /** Gives {@code LINE: cause}. */
    static String explain(String text, int number, String complaint) {
        if (text.contains("\r") && !text.contains("\n")) {
            return "1: its lines end in CR alone; save it with LF or CRLF";
        }
        if (complaint.equals("Duplicate key")) {
            // The parser has moved on to the next token by then.
            return number + ": the key on or just above this line is set twice in one table";
        }
        String line = text.lines().skip(Math.max(0, number - 1)).findFirst().orElse("");
        Matcher stray = NOT_ASCII.matcher(line);
        if (stray.find()) {
            int character = stray.group(1).codePointAt(0);
            return "%d: replace the character U+%04X (%s) with plain ASCII"
                    .formatted(number, character, Character.getName(character));
        }
        return number + ": "
                + MISTAKES.stream()
                        .filter(mistake -> mistake.sign().matcher(line).find())
                        .map(Mistake::cause)
                        .findFirst()
                        .orElse(complaint);
    }
}
