package dev.hopmail.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.AnnotatedShape.Field;
import dev.hopmail.api.AnnotatedShape.Form;
import dev.hopmail.api.AnnotatedShape.Getter;
import dev.hopmail.api.AnnotatedShape.Habit;
import dev.hopmail.api.AnnotatedShape.Place;
import dev.hopmail.api.AnnotatedShape.Style;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Type;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * Compares seeded, annotated classes with what 0.3.0 made of them. With {@code -Dreleased=JAR}, which names that
 * release's hopmail-api, it first records that again, for {@code -Dseeds} classes.
 */
class ReleasedValuesTest {
    private static final Path RECORDED = Path.of("src/test/resources/values-0.3.0.txt");
    private static final JsonMapper PLAIN = new JsonMapper();
    private static final List<Form> ANNOTATED_PARAMETERS = List.of(Form.CREATOR, Form.FACTORY, Form.DELEGATE);
    private static final String FAILED = "failed: ";

    /**
     * @param released what 0.3.0 stored, or empty if it did not read that back whole
     * @param plain the same for what plain Jackson writes, as 0.2.0 did
     */
    private record Sample(AnnotatedShape shape, Object value, String released, String plain) {
        @SuppressWarnings("unchecked")
        StateKey<Object> key() {
            return StateKey.of("key", (Class<Object>) value.getClass());
        }

        String write() {
            return attempt(() -> new String(key().encode(value), UTF_8));
        }

        String read(String json) {
            return attempt(() -> key().decode(json.getBytes(UTF_8)));
        }

        /** 0.3.0 wrote some transient fields' values. Those with a setter are now refused, and the others left out. */
        boolean isAsReleased(String json) {
            String expected = released;
            for (Field field : shape.fields) {
                String pair = "(?i)\"(in\\.)?" + field.name() + "\":(\\[1]|[^,}]+)";
                if (isSettableTransient(field)) {
                    if (!field.value().equals(field.kind().blank())
                            && Pattern.compile(pair).matcher(released).find()) {
                        return json.contains("it is transient, but can be set");
                    }
                } else if (field.habit() == Habit.TRANSIENT_GETTER && !ANNOTATED_PARAMETERS.contains(shape.form)) {
                    expected = expected.replaceAll("," + pair + "|" + pair + ",", "");
                }
            }
            return json.equals(expected);
        }

        private boolean isSettableTransient(Field field) {
            return field.habit() == Habit.TRANSIENT
                    ? shape.form == Form.BEAN
                    : field.habit() == Habit.TRANSIENT_GETTER && shape.form == Form.BUILDER;
        }

        boolean hasPrimitive(String property) {
            return shape.fields.stream()
                    .anyMatch(field -> property.matches("(?i)(is)?" + field.name() + "x?")
                            && !field.kind().blank().equals("null"));
        }

        boolean isWhole(String shown) {
            return shown.equals(value.toString());
        }
    }

    private static final List<Sample> SAMPLES = new ArrayList<>();
    private static URLClassLoader loader;

    private final List<String> faults = new ArrayList<>();

    @BeforeAll
    static void compile(@TempDir Path folder) throws IOException, ReflectiveOperationException {
        String jar = System.getProperty("released");
        int seeds = jar == null ? Files.readAllLines(RECORDED).size() : Integer.getInteger("seeds", 1000);
        List<AnnotatedShape> shapes =
                IntStream.range(0, seeds).mapToObj(AnnotatedShape::new).toList();
        loader =
                CompiledSources.load(folder, shapes.stream().collect(toMap(each -> each.holder, AnnotatedShape::text)));
        List<Object> values = new ArrayList<>();
        for (AnnotatedShape shape : shapes) {
            values.add(loader.loadClass(shape.holder).getMethod("sample").invoke(null));
        }
        if (jar != null) {
            recordRelease(Path.of(jar), values);
        }
        List<String> lines = Files.readAllLines(RECORDED);
        for (int seed = 0; seed < seeds; seed++) {
            String[] columns = lines.get(seed).split("\\|", -1);
            SAMPLES.add(new Sample(shapes.get(seed), values.get(seed), columns[0], columns[1]));
        }
    }

    private static void recordRelease(Path jar, List<Object> values) throws IOException, ReflectiveOperationException {
        ClassLoader libraries = new ClassLoader(ReleasedValuesTest.class.getClassLoader()) {
            @Override
            protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
                if (name.startsWith("dev.hopmail.")) {
                    throw new ClassNotFoundException(name);
                }
                return super.loadClass(name, resolve);
            }
        };
        List<String> lines = new ArrayList<>();
        try (URLClassLoader release = new URLClassLoader(new URL[] {jar.toUri().toURL()}, libraries)) {
            Class<?> codec = release.loadClass("dev.hopmail.api.json.Values");
            for (Object value : values) {
                lines.add(readWhole(codec, value, false) + "|" + readWhole(codec, value, true));
            }
        }
        Files.write(RECORDED, lines);
    }

    private static String readWhole(Class<?> codec, Object value, boolean plain) throws ReflectiveOperationException {
        try {
            byte[] json = plain
                    ? PLAIN.writeValueAsBytes(value)
                    : (byte[]) codec.getMethod("write", Object.class, Type.class, String.class)
                            .invoke(null, value, value.getClass(), "key");
            Object read = codec.getMethod("read", byte[].class, Type.class).invoke(null, json, value.getClass());
            return read.toString().equals(value.toString()) ? new String(json, UTF_8) : "";
        } catch (InvocationTargetException | JacksonException | IllegalStateException _) {
            return "";
        }
    }

    @AfterAll
    static void unload() throws IOException {
        loader.close();
    }

    @Test
    void whatIsReadEqualsWhatWasWrittenOrTheWriteThrows() {
        forEachWritten(sample -> {
            String state = sample.read(sample.write());
            expect(sample, sample.isWhole(state), state);
            String message = attempt(() -> Payload.of(sample.value).as(sample.value.getClass()));
            expect(sample, sample.isWhole(message), message);
        });
    }

    @Test
    void whatTheReleaseStoredOpensWhole() {
        forEachReleased(sample -> {
            String read = sample.read(sample.released);
            expect(sample, sample.isWhole(read), read);
        });
    }

    @Test
    void whatTheReleaseKeptIsWrittenAsTheSameJson() {
        forEachReleased(sample -> {
            String state = sample.write().replace("\t", "");
            expect(sample, sample.isAsReleased(state), state);
            String command = attempt(() ->
                    new String(Effect.of("rtu", "b-7", sample.value).command().bytes(), UTF_8));
            expect(sample, sample.isAsReleased(command), command);
        });
    }

    @Test
    void whatPlainJacksonStoredOpensWholeUnlessItLacksAPrimitive() {
        forEach(sample -> {
            String read = sample.read(sample.plain);
            Matcher missing = Pattern.compile("Missing.*?'(?:in\\.)?(\\w+)'").matcher(read);
            boolean lacking = missing.find()
                    && !sample.plain.matches("(?i).*" + missing.group(1) + "\".*")
                    && sample.hasPrimitive(missing.group(1));
            expect(sample, sample.plain.isEmpty() || sample.isWhole(read) || lacking, sample.plain + " " + read);
        });
    }

    @Test
    void aMissingPrimitiveIsNeverInvented() {
        forEachWritten(sample -> {
            for (Field field : sample.shape.fields) {
                String pair = "(?i)\"(in\\.)?" + field.name() + "x?\":(\\d|true|false)";
                String json = sample.write();
                String partial = json.replaceAll("," + pair + "|" + pair + ",?", "");
                if (!partial.equals(json) && isRequired(sample.shape, field)) {
                    expect(sample, sample.read(partial).startsWith(FAILED), partial);
                }
            }
        });
    }

    private static boolean isRequired(AnnotatedShape shape, Field field) {
        return shape.style != Style.TERSE
                && field.habit().compareTo(Habit.DEFAULTED) < 0
                && !(field.name().equals("item2") && (shape.style == Style.IGNORED || shape.place == Place.FILTERED))
                && !(field.name().equals("item3") && shape.style == Style.INCLUDED);
    }

    @Test
    void aFieldThatAGetterReplacedIsNeverDropped() {
        forEachWritten(sample -> {
            AnnotatedShape shape = sample.shape;
            String json = sample.write();
            String older = json.replaceAll(",\"(in\\.)?former\"\t?:\\w+|\"(in\\.)?former\"\t?:\\w+,", "")
                    .replaceAll("\"(in\\.)?key\":", "\"$1former\":77,$0");
            boolean saysSo =
                    shape.style == Style.LENIENT || shape.style == Style.INCLUDED || shape.form == Form.BUILDER;
            if (older.contains("former\":77") && !saysSo) {
                expect(sample, sample.read(older).contains("former"), older);
            }
        });
    }

    @Test
    void aGetterMayChangeItsLogic() {
        forEachWritten(sample -> {
            if (sample.shape.getter == Getter.STEADY || sample.shape.getter == Getter.EXPLICIT) {
                String state = sample.write();
                Payload message = Payload.of(sample.value);
                logicOf(sample)[0]++;
                String read = sample.read(state);
                String received = attempt(() -> message.as(sample.value.getClass()));
                logicOf(sample)[0]--;
                expect(sample, sample.isWhole(read) && sample.isWhole(received), read + received);
            }
        });
    }

    private static int[] logicOf(Sample sample) {
        try {
            return (int[]) sample.value.getClass().getField("LOGIC").get(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("every holder has it", e);
        }
    }

    private static String attempt(Supplier<?> step) {
        try {
            return String.valueOf(step.get());
        } catch (JacksonException | IllegalArgumentException | IllegalStateException e) {
            return FAILED + e.getMessage();
        }
    }

    private void expect(Sample sample, boolean holds, String seen) {
        if (!holds) {
            faults.add("%n%s%n    0.3.0: %s%n    now: %s".formatted(sample.shape, sample.released, seen));
        }
    }

    private void forEachWritten(Consumer<Sample> check) {
        forEach(
                SAMPLES.stream()
                        .filter(each -> !each.write().startsWith(FAILED))
                        .toList(),
                check);
    }

    private void forEachReleased(Consumer<Sample> check) {
        forEach(SAMPLES.stream().filter(each -> !each.released.isEmpty()).toList(), check);
    }

    private void forEach(Consumer<Sample> check) {
        forEach(SAMPLES, check);
    }

    private void forEach(List<Sample> samples, Consumer<Sample> check) {
        assertThat(samples.size()).isGreaterThan(SAMPLES.size() / 3);
        samples.forEach(check);
        assertThat(faults.size())
                .as("%s", faults.subList(0, Math.min(faults.size(), 10)))
                .isZero();
    }
}
