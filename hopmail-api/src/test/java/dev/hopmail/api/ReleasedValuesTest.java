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
import java.util.Locale;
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

/**
 * Compares seeded, annotated classes with what 0.3.0 and 0.4.0 made of them. With {@code -Dreleased=JAR}, which names
 * the hopmail-api of 0.4.0, it first records that release's values again.
 */
class ReleasedValuesTest {
    private static final Path BY_030 = Path.of("src/test/resources/values-0.3.0.txt");
    private static final Path BY_040 = Path.of("src/test/resources/values-0.4.0.txt");
    private static final String FAILED = "failed: ";

    /**
     * @param released what 0.3.0 stored, or empty if it did not read that back whole
     * @param plain the same for what plain Jackson writes, as 0.2.0 did
     * @param state the same for 0.4.0's state
     * @param message the same for 0.4.0's message
     */
    private record Sample(
            AnnotatedShape shape, Object value, String released, String plain, String state, String message) {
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

        String send() {
            return attempt(() -> new String(Payload.of(value).bytes(), UTF_8));
        }

        boolean isSent() {
            return !send().startsWith(FAILED);
        }

        boolean hasTransient() {
            return shape.fields.stream()
                    .anyMatch(field -> field.habit() == Habit.TRANSIENT || field.habit() == Habit.TRANSIENT_GETTER);
        }

        /** The refusal of a getter beside a transient field. */
        boolean isUndeclared(String result) {
            return hasTransient() && result.contains("put @JsonProperty on the getter");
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
        List<String> older = Files.readAllLines(BY_030);
        int seeds = older.size();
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
        List<String> lines = Files.readAllLines(BY_040);
        for (int seed = 0; seed < seeds; seed++) {
            String[] columns = (older.get(seed) + "|" + lines.get(seed)).split("\\|", -1);
            SAMPLES.add(new Sample(shapes.get(seed), values.get(seed), columns[0], columns[1], columns[2], columns[3]));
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
                lines.add(readWhole(codec, value, "writeState") + "|" + readWhole(codec, value, "write"));
            }
        }
        Files.write(BY_040, lines);
    }

    private static String readWhole(Class<?> codec, Object value, String write) throws ReflectiveOperationException {
        try {
            byte[] json = (byte[]) codec.getMethod(write, Object.class, Type.class, String.class)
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
            if (sample.isSent()) {
                String message = attempt(() -> Payload.of(sample.value).as(sample.value.getClass()));
                expect(sample, sample.isWhole(message), message);
            }
        });
    }

    /** 0.3.0 wrote a transient field's value unmarked, like a field that has since been lost. The class must say which. */
    @Test
    void what030StoredOpensWholeOrNamesItsTransientField() {
        forEachReleased(sample -> {
            String read = sample.read(sample.released);
            boolean named = sample.shape.fields.stream()
                    .anyMatch(field -> field.habit() == Habit.TRANSIENT_GETTER
                            && read.toLowerCase(Locale.ROOT).contains("@jsonignoreproperties(\"" + field.name()));
            expect(sample, sample.isWhole(read) || named, read);
        });
    }

    @Test
    void what040WroteOpensWhole() {
        forEachOf040(sample -> {
            String state = sample.read(sample.state);
            expect(sample, sample.isWhole(state), state);
            Class<?> type = sample.value.getClass();
            String message = attempt(() -> new Payload(type.getSimpleName(), sample.message.getBytes(UTF_8)).as(type));
            expect(sample, sample.isWhole(message), message);
        });
    }

    @Test
    void what040SentIsSentAsTheSameJsonOrRefused() {
        forEachOf040(sample -> {
            String message = sample.send();
            expect(sample, message.equals(sample.message) || sample.isUndeclared(message), message);
            String command = attempt(() -> new String(
                    Effect.shared("rtu", "b-7", sample.value).command().bytes(), UTF_8));
            expect(sample, command.equals(sample.message.replace("\t", "")) || sample.isUndeclared(command), command);
        });
    }

    @Test
    void what040StoredIsStillStoredOrRefused() {
        forEachOf040(sample -> {
            String state = sample.write();
            expect(sample, !state.startsWith(FAILED) || sample.isUndeclared(state), state);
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
            if ((sample.shape.getter == Getter.STEADY || sample.shape.getter == Getter.EXPLICIT) && sample.isSent()) {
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
            faults.add("%n%s%n    0.3.0: %s%n    0.4.0: %s%n    now: %s"
                    .formatted(sample.shape, sample.released, sample.message, seen));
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

    private void forEachOf040(Consumer<Sample> check) {
        forEach(SAMPLES.stream().filter(each -> !each.state.isEmpty()).toList(), check);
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
