package dev.hopmail.bridges;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UsesTest {
    private final Map<String, String> notes = new HashMap<>();

    private @Nullable String clientId;

    private CompletableFuture<String> swap(String key, String expected, String next) {
        if (notes.getOrDefault(key, "").equals(expected)) {
            notes.put(key, next);
        }
        return CompletableFuture.completedFuture(notes.getOrDefault(key, ""));
    }

    /** Gives the refusal, or nothing. */
    private String start(String prefix, String agent, String filter, @Nullable String takeOver) throws Exception {
        Owner owner =
                new Owner("cluster", Owner.digest(List.of(agent, filter.startsWith("b") ? "b" : "")), prefix, takeOver);
        try {
            new Uses(new RosterNotes(this::swap, prefix, new Warnings()), owner, agent)
                    .claim("{topic}", clientId == null ? agent : clientId, List.of(filter.split(" ")));
            return "";
        } catch (IOException refusal) {
            return String.valueOf(refusal.getMessage());
        }
    }

    @ParameterizedTest
    @CsvSource({
        "f-{key}, f-{note}, a/+, true",
        "f-{key}, {note}, a/1, true",
        "f-{key}, f-1, a/#, true",
        "f-{key}, f-{key}, a/+, false",
        "f-{key}, g-{key}, a/+, false",
        "{key}-in, {key}-out, a/+, false",
        "audit, audit-2, a/+, false",
        "f-{key}, f-{key}, b/+, false",
        "f-{key}, f-{note}, b/+ c/+, false",
        "f-{key}, f-{note}, b/+ a/1, true"
    })
    void aSecondUseIsRefusedOnlyIfItCanMeetTheFirst(String first, String second, String filter, boolean refused)
            throws Exception {
        assertThat(start("scada", first, "a/+", null)).isEmpty();
        assertThat(start("scada", second, filter, null).contains("--source-prefix"))
                .isEqualTo(refused);
        assertThat(start("scada/second", second, filter, null)).isEmpty();
        assertThat(start("scada", first, "a/+", null)).isEmpty();
    }

    @Test
    void anOperatorsWordIsNeededOnlyOnce() throws Exception {
        start("scada", "f-{key}", "a/+", null);
        String refusal = start("scada", "f-{note}", "a/+", null);
        assertThat(start("scada", "f-{note}", "a/+", refusal.substring(refusal.lastIndexOf(' ') + 1)))
                .isEmpty();
        assertThat(start("scada", "f-{note}", "a/+", null)).isEmpty();
        assertThat(start("scada", "f-{note}", "a/+/c", null)).isEmpty();
        assertThat(start("scada", "f-{key}", "a/+", null)).isEmpty();
    }

    @Test
    void aUseThatReplacesAnotherIsExcusedOnlyFromThatOneWhichThenEnds() throws Exception {
        start("scada", "f-{key}", "a/+", null);
        clientId = "crews";
        start("scada", "crew-{key}", "a/+", null);
        String replaced = new Owner("cluster", Owner.digest(List.of("crew-{key}", "")), "scada", null).id();
        String refusal = start("scada", "{note}", "a/+", replaced);
        assertThat(refusal).contains("--take-over " + replaced + ",");
        assertThat(start("scada", "{note}", "a/+", refusal.substring(refusal.lastIndexOf(' ') + 1)))
                .isEmpty();
        clientId = "again";
        assertThat(start("scada", "crew-{key}", "a/+", null)).contains("--source-prefix");
    }

    @Test
    void bridgesThatShareTheWorkHaveOneNoteThatCoversThemAll() throws Exception {
        for (int part = 0; part < 50; part++) {
            assertThat(start("scada", "f-{2}", "a/" + part + "/+", null)).isEmpty();
        }
        assertThat(notes.values().stream().filter(note -> !note.isEmpty())).hasSize(1);
        assertThat(start("scada", "f-{3}", "a/49/x", null)).isNotEmpty();
    }
}
