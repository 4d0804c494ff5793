package dev.hopmail.api;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The source of a seeded class with Jackson's annotations, inside a holder whose {@code sample()} makes one. */
final class AnnotatedShape {
    enum Form {
        RECORD,
        FIELDS,
        BEAN,
        CREATOR,
        BUILDER,
        DELEGATE,
        FACTORY,
        SUBCLASS,
        INNER
    }

    enum Style {
        PLAIN(""),
        INCLUDED("@JsonIncludeProperties({\"key\", \"item1\", \"item2\"})"),
        IGNORED("@JsonIgnoreProperties(\"item2\")"),
        LENIENT("@JsonIgnoreProperties(ignoreUnknown = true)"),
        OWN_ID("@JsonIdentityInfo(generator = ObjectIdGenerators.PropertyGenerator.class, property = \"key\")"),
        COUNTED_ID("@JsonIdentityInfo(generator = ObjectIdGenerators.IntSequenceGenerator.class)"),
        TYPED("@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = \"type\")"),
        TERSE("@JsonInclude(JsonInclude.Include.NON_DEFAULT)"),
        NO_NULLS("@JsonInclude(JsonInclude.Include.NON_NULL)"),
        CAPITALS("@JsonNaming(PropertyNamingStrategies.UpperCamelCaseStrategy.class)"),
        ONLY_GETTERS("@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.NONE)"),
        ARRAY("@JsonFormat(shape = JsonFormat.Shape.ARRAY)");

        final String code;

        Style(String code) {
            this.code = code;
        }
    }

    /** In its code, # stands for the field, ^ for its name in a method's, $ for its type, and ~ for that type boxed. */
    enum Habit {
        NONE("", ""),
        RENAMED("@JsonProperty(\"#x\")", ""),
        ALIASED("@JsonAlias(\"old#\")", ""),
        MERGED("@JsonMerge", ""),
        ASKED_ABOUT("", "@JsonIgnore public boolean is^(int phase) { return true; }"),
        DEFAULTED("@JsonSetter(nulls = Nulls.AS_EMPTY)", ""),
        TERSE("@JsonInclude(JsonInclude.Include.NON_DEFAULT)", ""),
        TERSE_GETTER("", "@JsonInclude(JsonInclude.Include.NON_DEFAULT) public $ get^() { return #; }"),
        RENAMED_GETTER("", "@JsonProperty(\"#x\") public $ get^() { return #; }"),
        READ_ONLY("@JsonProperty(access = JsonProperty.Access.READ_ONLY)", ""),
        WRITE_ONLY("@JsonProperty(access = JsonProperty.Access.WRITE_ONLY)", ""),
        IGNORED("@JsonIgnore", ""),
        OTHER_NAME("", "public $ getMy^() { return #; } public void setMy^($ v) { # = v; }"),
        TRANSIENT("transient", ""),
        TRANSIENT_GETTER("transient", "public $ get^() { return #; }"),
        IGNORED_GETTER("", "@JsonIgnore public $ get^() { return #; }"),
        IGNORED_BOXED("", "@JsonIgnore public ~ get^() { return #; } public void set^($ v) { # = v; }"),
        IGNORED_OPTIONAL("", "@JsonIgnore public Optional<~> get^() { return Optional.ofNullable(#); }"),
        IGNORED_SETTER("", "public $ get^() { return #; } @JsonIgnore public void set^($ v) { # = v; }"),
        IN_DOUBT("", "@JsonIgnore public char[] get^() { return null; }"),
        SHOWN_ONLY("", "@JsonProperty public $ get^() { return #; } @JsonIgnore public void set^($ v) { # = v; }");

        final String annotation;
        final String methods;

        Habit(String annotation, String methods) {
            this.annotation = annotation;
            this.methods = methods;
        }

        boolean optsOut() {
            return List.of(IGNORED, TRANSIENT, TRANSIENT_GETTER, IGNORED_GETTER, IGNORED_BOXED, IGNORED_OPTIONAL)
                    .contains(this);
        }
    }

    enum Getter {
        NONE(""),
        STEADY("public int getFormer() { return key + LOGIC[0]; }"),
        EXPLICIT("@JsonProperty public int getFormer() { return key + LOGIC[0]; }"),
        CLOCK("public long getFormer() { return System.nanoTime() < 0 ? 1 : 2; }"),
        RANDOM("@JsonProperty public int getFormer() { return new Random(1).nextInt(5); }"),
        NULL("public String getFormer() { return null; }"),
        IGNORED("@JsonIgnore public int getFormer() { return 1; }"),
        IGNORED_SETTER("public int getFormer() { return 1; } @JsonIgnore public void setFormer(int v) {}");

        final String code;

        Getter(String code) {
            this.code = code;
        }
    }

    enum Place {
        FIELD("public Value held", "@"),
        LIST("public List<Value> held", "List.of(@)"),
        MAP("public Map<String, Value> held", "Map.of(\"k\", @)"),
        OPTIONAL("public Optional<Value> held", "Optional.of(@)"),
        MERGED("@JsonMerge public Value held = BLANK", "@"),
        UNWRAPPED("@JsonUnwrapped public Value held", "@"),
        PREFIXED("@JsonUnwrapped(prefix = \"in.\") public Value held", "@"),
        FILTERED("@JsonIgnoreProperties(\"item2\") public Value held", "@"),
        MANAGED("@JsonManagedReference public Value held", "@");

        final String declaration;
        final String value;

        Place(String declaration, String value) {
            this.declaration = declaration;
            this.value = value;
        }
    }

    record Kind(String type, String boxed, String blank, String value) {}

    record Field(String name, Kind kind, String value, Habit habit) {
        String code(String template) {
            return template.replace("#", name)
                    .replace("^", Character.toUpperCase(name.charAt(0)) + name.substring(1))
                    .replace("$", kind.type)
                    .replace("~", kind.boxed);
        }
    }

    private static final List<Kind> KINDS = List.of(
            new Kind("int", "Integer", "0", "7"),
            new Kind("boolean", "Boolean", "false", "true"),
            new Kind("String", "String", "null", "\"a\""),
            new Kind("ArrayList<Long>", "List<Long>", "null", "new ArrayList<>(List.of(1L))"));

    final String holder;
    final Form form;
    final Style style;
    final Getter getter;
    final Place place;
    final List<Field> fields = new ArrayList<>();

    AnnotatedShape(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        holder = "Shape" + seed;
        form = pick(random, Form.values());
        Style chosen = pick(random, Style.values());
        // Any other form would have fields that it can never write.
        style = chosen == Style.ONLY_GETTERS && form != Form.BEAN ? Style.PLAIN : chosen;
        getter = pick(random, Getter.values());
        Place picked = pick(random, Place.values());
        place = form == Form.RECORD && picked == Place.MANAGED ? Place.FIELD : picked;
        fields.add(new Field("key", KINDS.getFirst(), random.nextBoolean() ? "0" : "3", Habit.NONE));
        for (int i = 1; i <= 3; i++) {
            Kind kind = KINDS.get(random.nextInt(KINDS.size()));
            Habit habit = pick(random, Habit.values());
            boolean possible = form != Form.RECORD || habit.compareTo(Habit.IGNORED) <= 0;
            fields.add(new Field(
                    "item" + i, kind, random.nextBoolean() ? kind.blank : kind.value, possible ? habit : Habit.NONE));
        }
    }

    /** The first is the plain one, and the likeliest. */
    private static <T> T pick(SplittableRandom random, T[] all) {
        return all[Math.max(0, random.nextInt(-all.length / 3, all.length))];
    }

    String text() {
        boolean managed = place == Place.MANAGED;
        return """
            import com.fasterxml.jackson.annotation.*;
            import java.util.*;
            import tools.jackson.databind.*;
            import tools.jackson.databind.annotation.*;
            public class %s {
                public static final int[] LOGIC = {1};
                %s;
                public static Object sample() {
                    %1$s holder = new %1$s();
                    Value value = %snew Value(%s);
                    %s
                    holder.held = %s;
                    return holder;
                }
                public String toString() { return String.valueOf(held); }
                %s
                    %s
                    %s
                    %s
                    public String toString() { return ""%s; }
                }
            }
            """.formatted(
                holder,
                place.declaration.replace("BLANK", "new Value(" + each(", ", field -> field.kind.blank) + ")"),
                form == Form.INNER ? "holder." : "",
                each(", ", Field::value),
                managed ? "value.parent = holder;" : "",
                place.value.replace("@", "value"),
                opening(),
                form == Form.SUBCLASS ? "" : each("\n", this::methods),
                getter.code,
                managed
                        ? "@JsonBackReference " + holder + " parent; public boolean isHeld() { return parent != null; }"
                        : "",
                each("", field -> field.habit.optsOut() ? "" : field.code(" + \" #=\" + #")));
    }

    private String methods(Field field) {
        boolean accessors = form == Form.BEAN && field.habit.methods.isEmpty();
        return field.code(
                accessors ? "public $ get^() { return #; } public void set^($ v) { # = v; }" : field.habit.methods);
    }

    private String opening() {
        String names = each(", ", Field::name);
        String parameters = each(", ", field -> field.code("$ #"));
        String named = each(", ", field -> field.code("@JsonProperty(\"#\") $ #"));
        String body = "{ " + each(" ", field -> field.code("this.# = #;")) + " }";
        String declared = each(" ", field -> field.code(field.habit.annotation + " private $ #;"));
        String opening = style.code + " public static class Value { " + declared;
        String constructor = " Value(" + parameters + ") " + body;
        return switch (form) {
            case RECORD ->
                "%s public record Value(%s) {"
                        .formatted(style.code, each(", ", field -> field.code(field.habit.annotation + " $ #")));
            case FIELDS, BEAN -> opening + " public Value() {}" + constructor;
            case SUBCLASS ->
                "public static class Base { %s %s } %s public static class Value extends Base { public Value() {} %s"
                        .formatted(declared.replace("private", ""), each(" ", this::methods), style.code, constructor);
            case FACTORY ->
                "%s @JsonCreator static Value of(%s) { return new Value(%s); } %s"
                        .formatted(opening, named, names, constructor);
            case INNER -> opening.replace(" static ", " ") + " public Value() {}" + constructor;
            case CREATOR -> "%s @JsonCreator Value(%s) %s".formatted(opening, named, body);
            case BUILDER ->
                """
                @JsonIgnoreProperties({"former", "held"})
                public static class Builder { %s public Value build() { return new Value(%s); } }
                @JsonDeserialize(builder = Builder.class) %s""".formatted(
                        each(
                                " ",
                                field -> field.code("private $ #; public Builder with^($ v) { # = v; return this; }")),
                        names,
                        opening + constructor);
            case DELEGATE ->
                """
                public record Wire(%s) {}
                %s @JsonValue Wire wire() { return new Wire(%s); }
                @JsonCreator(mode = JsonCreator.Mode.DELEGATING) Value(Wire wire) { this(%s); }""".formatted(parameters, opening + constructor, names, each(", ", field -> field.code("wire.#()")));
        };
    }

    private String each(String separator, Function<Field, String> code) {
        return fields.stream().map(code).collect(Collectors.joining(separator));
    }

    @Override
    public String toString() {
        return "%s %s %s getter=%s place=%s %s"
                .formatted(holder, form, style, getter, place, each(" ", field -> field.habit + "=" + field.value));
    }
}
