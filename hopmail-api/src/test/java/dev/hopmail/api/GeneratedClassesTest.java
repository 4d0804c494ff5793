package dev.hopmail.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Compiles seeded classes with the habits of real ones, and judges each by its own {@code toString}. */
class GeneratedClassesTest {
    private static final int SEEDS = Integer.getInteger("seeds", 400);
    private static final JsonMapper JSON = new JsonMapper();

    private record Sample(GeneratedClass source, Object value) {}

    private static final List<Sample> SAMPLES = new ArrayList<>();
    private static URLClassLoader loader;

    @BeforeAll
    static void compile(@TempDir Path folder) throws IOException, ReflectiveOperationException {
        List<GeneratedClass> sources = new ArrayList<>();
        for (int seed = 0; seed < SEEDS; seed++) {
            sources.add(new GeneratedClass(seed, new SplittableRandom(seed)));
        }
        loader = CompiledSources.load(
                folder, sources.stream().collect(toMap(each -> each.holder, GeneratedClass::text)));
        for (GeneratedClass source : sources) {
            SAMPLES.add(new Sample(
                    source, loader.loadClass(source.holder).getMethod("sample").invoke(null)));
        }
    }

    @AfterAll
    static void unload() throws IOException {
        loader.close();
    }

    @Test
    void whatIsReadEqualsWhatWasWrittenOrTheWriteThrows() {
        List<String> shown =
                SAMPLES.stream().map(sample -> sample.value.toString()).toList();
        forEachWritten((sample, payload) -> {
            Class<?> type = sample.value.getClass();
            String expected = shown.get(sample.source.seed);
            assertThat(sample.value).as(sample.source.text()).hasToString(expected);
            assertThat(payload.as(type)).as(sample.source.text()).hasToString(expected);
            assertThat(stored(payload.bytes(), type)).as(sample.source.text()).hasToString(expected);
        });
    }

    @Test
    void aMissingPrimitiveIsNeverInvented() {
        forEachWritten((sample, payload) -> sample.source.primitives.forEach(field -> {
            ObjectNode json = (ObjectNode) JSON.readTree(payload.bytes());
            json.remove(field);
            assertUnreadable(sample, json, field);
        }));
    }

    @Test
    void aStoredFieldIsNeverDropped() {
        forEachWritten((sample, payload) ->
                assertUnreadable(sample, ((ObjectNode) JSON.readTree(payload.bytes())).put("former", 7), "former"));
    }

    @Test
    void anotherKindIsNeverMistakenForIt() {
        forEachWritten((sample, payload) -> assertThatThrownBy(
                        () -> new Payload("Other", payload.bytes()).as(sample.value.getClass()), sample.source.text())
                .hasMessageContaining("cannot be read as"));
    }

    private static void forEachWritten(BiConsumer<Sample, Payload> check) {
        int written = 0;
        for (Sample sample : SAMPLES) {
            Payload payload;
            try {
                payload = Payload.of(sample.value);
            } catch (IllegalArgumentException refused) {
                assertThat(sample.source.sound)
                        .as("%s%n%s", refused, sample.source.text())
                        .isFalse();
                continue;
            }
            written++;
            check.accept(sample, payload);
        }
        assertThat(written).isGreaterThan(SEEDS / 2);
    }

    private static void assertUnreadable(Sample sample, ObjectNode json, String field) {
        byte[] bytes = json.toString().getBytes(UTF_8);
        Class<?> type = sample.value.getClass();
        assertThatThrownBy(() -> stored(bytes, type), sample.source.text()).hasMessageContaining(field);
        assertThatThrownBy(() -> new Payload("", bytes).as(type), sample.source.text())
                .hasMessageContaining(field);
    }

    private static Object stored(byte[] json, Class<?> type) {
        return StateKey.of("key", type).decode(json);
    }
}
