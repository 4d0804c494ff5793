package dev.hopmail.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Usual ways to write the getter of a transient field {@code x}, beside a stored list {@code loads}. */
class TransientGetterTest {
    private static final String LIST = "final List<String> x = new ArrayList<>()";
    private static final String MAP = "final Map<String, Integer> x = new HashMap<>()";
    private static final String SOURCE = """
            import java.math.*;
            import java.util.*;
            import java.util.concurrent.atomic.*;
            import java.util.stream.*;
            import com.fasterxml.jackson.annotation.*;
            public class NAME {
                List<String> loads = new ArrayList<>(List.of("pump"));
                final transient Object lock = new Object();
                transient FIELD;
                ANNOTATION public Object getX() { BODY }
                static String greet(String name) { return "hello " + name; }
                record Lazy(java.util.function.IntSupplier source) { int get() { return source.getAsInt(); } }
                static class Other { String key = "s3cret"; static int count(NAME plan, int each) { return each * plan.loads.size(); } }
            }""";

    private record Form(String field, String body) {}

    private static final List<Form> FORMS = List.of(
            new Form(LIST, "if (x.isEmpty()) x.addAll(loads); return x;"),
            new Form(
                    LIST,
                    "synchronized (x) { if (x.isEmpty()) x.add(loads.isEmpty() ? \"\" : \"n\" + -loads.size()); return x; }"),
            new Form(
                    "List<String> x = new ArrayList<>()", "if (x.isEmpty()) x.addAll(new TreeSet<>(loads)); return x;"),
            new Form(MAP, "for (String load : loads) x.put(load, 2 * load.length()); return x;"),
            new Form("final Queue<String> x = new ArrayDeque<>()", "if (x.isEmpty()) x.offer(loads.get(0)); return x;"),
            new Form("final AtomicLong x = new AtomicLong()", "x.set(1000L * loads.size()); return x.get();"),
            new Form("Integer x", "if (x == null) x = Other.count(this, 3); return x;"),
            new Form("final BigDecimal x = BigDecimal.TEN", "return x.add(new BigDecimal(loads.size()));"),
            new Form(
                    MAP,
                    "synchronized (lock) { Map<String, Integer> copy = new TreeMap<>(); copy.putAll(x); return copy; }"),
            new Form(LIST, "List<String> all = new ArrayList<>(loads); all.addAll(x); return all;"),
            new Form(LIST, "synchronized (lock) { return new ArrayList<>(x); }"),
            new Form(LIST, "synchronized (lock) { return x; }"),
            new Form(LIST, "synchronized (this) { return List.copyOf(x); }"),
            new Form(LIST, "return x.stream().map(key -> key.strip()).toList();"),
            new Form("final Other x = new Other()", "return x;"),
            new Form("List<String> x", "return x != null ? x : loads;"),
            new Form("String x", "if (x == null) x = greet(\"ada\"); return x;"),
            new Form("final char[] x = {'s'}", "return x.clone();"),
            new Form(LIST, "if (x.isEmpty()) loads.forEach(x::add); return x;"),
            new Form(MAP, "loads.forEach(load -> x.put(load, load.length())); return x;"),
            new Form(LIST, "if (x.isEmpty()) Collections.addAll(x, loads.getFirst().split(\"-\")); return x;"),
            new Form(
                    "final Set<String> x = new TreeSet<>()",
                    "return loads.stream().collect(Collectors.toCollection(() -> x));"),
            new Form(LIST, "List<String> held = x; if (held.isEmpty()) held.addAll(loads); return held;"),
            new Form("final List<List<String>> x = List.of(new ArrayList<>())", "x.get(0).addAll(loads); return x;"),
            new Form(LIST, "synchronized (lock) { if (x.isEmpty()) x.add(greet(\"ada\")); return x; }"),
            new Form(LIST, "if (x.isEmpty()) x.add(new Other().key); return x;"),
            new Form("int x", "if (x == 0) loads.forEach(load -> x += load.length()); return x;"),
            new Form("final Lazy x = new Lazy(() -> loads.size())", "return x.get();"),
            new Form("final int[] x = new int[1]", "x[0] = loads.size(); return x;"),
            new Form(
                    "final StringBuilder x = new StringBuilder()",
                    "if (x.isEmpty()) x.append(loads); return x.toString();"));

    @TempDir
    Path folder;

    @Test
    void noFormIsSentOrLeftOutByGuessAndNoneIsStored() throws Exception {
        forEach(FORMS, "", value -> {
            assertThatThrownBy(() -> Payload.of(value)).hasMessageContainingAll(".x", "@JsonProperty", "@JsonIgnore");
            assertThatThrownBy(() -> Payload.forOutside(List.of(value))).hasMessageContaining("transient");
            assertStoredWithoutIt(value);
        });
    }

    @Test
    void theAdviceToSendItWorks() throws Exception {
        forEach(FORMS, "@JsonProperty", value -> assertThat(keysSent(value)).containsExactlyInAnyOrder("loads", "x"));
    }

    @Test
    void theAdviceToLeaveItOutWorks() throws Exception {
        forEach(FORMS, "@JsonIgnore", value -> assertThat(keysSent(value)).containsExactly("loads"));
    }

    private static List<Object> keysSent(Object value) {
        Map<?, ?> sent = Payload.of(value).as(Map.class);
        return new ArrayList<>(sent.keySet());
    }

    @SuppressWarnings("unchecked")
    private static void assertStoredWithoutIt(Object value) {
        assertThat(StateKey.of("key", (Class<Object>) value.getClass()).encode(value))
                .asString(UTF_8)
                .isEqualToIgnoringWhitespace("{\"loads\":[\"pump\"]}");
    }

    private void forEach(List<Form> forms, String annotation, Consumer<Object> check)
            throws IOException, ReflectiveOperationException {
        Map<String, String> sources = new HashMap<>();
        for (int i = 0; i < forms.size(); i++) {
            Form form = forms.get(i);
            sources.put(
                    "Plan" + i,
                    SOURCE.replace("FIELD", form.field())
                            .replace("ANNOTATION", annotation)
                            .replace("BODY", form.body())
                            .replace("NAME", "Plan" + i));
        }
        try (URLClassLoader loader = CompiledSources.load(folder, sources)) {
            Map<Form, Object> values = new HashMap<>();
            for (int i = 0; i < forms.size(); i++) {
                values.put(
                        forms.get(i),
                        loader.loadClass("Plan" + i).getConstructor().newInstance());
            }
            assertThat(forms).allSatisfy(form -> check.accept(values.get(form)));
        }
    }
}
