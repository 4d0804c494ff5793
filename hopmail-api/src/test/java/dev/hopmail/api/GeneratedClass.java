package dev.hopmail.api;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The source of a seeded class of values, inside a holder whose {@code sample()} makes one. */
final class GeneratedClass {
    private enum Form {
        RECORD,
        FIELDS,
        CREATOR,
        BUILDER
    }

    /**
     * A kind of field. In its code, # stands for the field.
     *
     * @param kept what a constructor makes of its argument
     * @param sound whether every such field can be stored
     */
    private record Kind(String type, String value, String kept, String shown, boolean sound) {
        Kind(String type, String value) {
            this(type, value, "#", "#", true);
        }
    }

    private record Field(String name, Kind kind, boolean ignored) {
        String code(String template) {
            return template.replace("#", name).replace("$", kind.type);
        }
    }

    private static final String ANY_CASE = "Collections.unmodifiableSet(anyCase(List.of(\"Ab\")))";
    private static final List<Kind> KINDS = List.of(
            new Kind("int", "7"),
            new Kind("long", "0L"),
            new Kind("boolean", "true"),
            new Kind("boolean", "false"),
            new Kind("double", "-0.0"),
            new Kind("byte", "(byte) -56"),
            new Kind("String", "\"a\""),
            new Kind("Integer", "null"),
            new Kind("OptionalLong", "OptionalLong.of(9007199254740993L)"),
            new Kind("Optional<Phase>", "Optional.of(Phase.B)"),
            new Kind("Map<Byte, Long>", "Map.of((byte) -1, 2L)"),
            new Kind("java.time.Instant", "java.time.Instant.ofEpochSecond(-3600)"),
            new Kind("List<Long>", "List.of(1L, 2L)", "List.copyOf(#)", "#", true),
            new Kind("int[]", "new int[] {3}", "#.clone()", "Arrays.toString(#)", true),
            new Kind("Set<Phase>", "EnumSet.of(Phase.A)", "EnumSet.copyOf(#)", "#", true),
            new Kind("Set<Phase>", "EnumSet.noneOf(Phase.class)", "EnumSet.copyOf(#)", "#", false),
            new Kind("int[]", "new int[] {3}", "scaled(#)", "Arrays.toString(#)", false),
            new Kind("Set<String>", ANY_CASE, "#", "#.contains(\"aB\")", false));
    private static final List<String> HELPERS = List.of(
            "",
            "public int getFormer() { return 1; }",
            "@JsonIgnore public int getFormer() { return 1; }",
            "@JsonIgnore public void setFormer(int value) {}");

    final int seed;
    final String holder;
    final List<String> primitives = new ArrayList<>();
    final boolean sound;
    private final Form form;
    private final List<Field> fields = new ArrayList<>();
    private final StringBuilder helpers = new StringBuilder();

    GeneratedClass(int seed, SplittableRandom random) {
        this.seed = seed;
        holder = "Seed" + seed;
        form = Form.values()[random.nextInt(Form.values().length)];
        for (int i = random.nextInt(1, 5); i > 0; i--) {
            Kind kind = KINDS.get(random.nextInt(KINDS.size()));
            boolean primitive = kind.type.matches("[a-z]+");
            Field field = new Field("field" + i, kind, primitive && form != Form.BUILDER && random.nextInt(5) == 0);
            fields.add(field);
            if (primitive && !field.ignored) {
                primitives.add(field.name);
            }
            if (!primitive && random.nextInt(4) == 0) {
                helpers.append("@JsonIgnore public boolean isField%d() { return true; }\n".formatted(i));
            }
        }
        String helper = HELPERS.get(random.nextInt(HELPERS.size()));
        helpers.append(helper);
        // A builder is given every getter's value, and has no method for a helper's.
        sound = fields.stream().allMatch(field -> field.kind.sound)
                && !(form == Form.BUILDER && helper.startsWith("public"));
    }

    String text() {
        String shown = each("", field -> field.ignored ? "" : field.code(" + \" #=\" + " + field.kind.shown));
        return """
            import com.fasterxml.jackson.annotation.*;
            import java.util.*;
            public class %s {
                public enum Phase { A, B }
                static int[] scaled(int[] all) { all[0] *= 10; return all; }
                static Set<String> anyCase(List<String> all) {
                    Set<String> set = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
                    set.addAll(all);
                    return set;
                }
                public static Object sample() { return new Value(%s); }
                %s
                    public String toString() { return ""%s; }
                }
            }
            """.formatted(holder, each(", ", field -> field.kind.value), opening() + "\n" + helpers, shown);
    }

    private String opening() {
        String declared =
                each(form == Form.RECORD ? ", " : "; ", field -> field.code(field.ignored ? "@JsonIgnore $ #" : "$ #"));
        String parameters = each(", ", field -> field.code(form == Form.CREATOR ? "@JsonProperty(\"#\") $ #" : "$ #"));
        String body = each(" ", field -> field.code("this.# = " + field.kind.kept + ";"));
        String constructor = "public Value(%s) { %s }".formatted(parameters, body);
        return switch (form) {
            case RECORD -> "public record Value(%s) { %s".formatted(declared, constructor);
            case FIELDS -> "public static class Value { %s; Value() {} %s".formatted(declared, constructor);
            case CREATOR -> "public static class Value { %s; @JsonCreator %s".formatted(declared, constructor);
            case BUILDER ->
                """
                public static class Builder { %s public Value build() { return new Value(%s); } }
                @tools.jackson.databind.annotation.JsonDeserialize(builder = Builder.class)
                public static class Value { %s; %s""".formatted(
                                each(
                                        " ",
                                        field -> field.code(
                                                "private $ #; @JsonProperty(\"#\") Builder #($ v) { # = v; return this; }")),
                                each(", ", Field::name),
                                declared,
                                constructor);
        };
    }

    private String each(String separator, Function<Field, String> code) {
        return fields.stream().map(code).collect(Collectors.joining(separator));
    }
}
