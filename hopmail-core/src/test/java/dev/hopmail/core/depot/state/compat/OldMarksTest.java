package dev.hopmail.core.depot.state.compat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.source.Declaration;
import dev.hopmail.core.source.Deduplicator;
import dev.hopmail.core.source.Epoch;
import dev.hopmail.core.source.Fate;
import dev.hopmail.core.source.SourceLetter;
import dev.hopmail.core.source.SourceMark;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Marks that were stored before level 8 become floors, so that nothing acts twice across the upgrade. */
class OldMarksTest implements Deduplicator.Marks {
    private static final int UNTIMED = -1;
    private static final Declaration ONLY = Declaration.NEVER_RESTARTS;

    private final Map<String, SourceMark> marks = new LinkedHashMap<>();

    @Override
    public @Nullable SourceMark of(String source) {
        return marks.get(source);
    }

    @Override
    public Map<String, SourceMark> atAnyHost(String rest) {
        return marks.keySet().stream()
                .filter(name -> name.substring(name.indexOf('/') + 1).equals(rest.substring(1)))
                .collect(Collectors.toMap(name -> name, marks::get, (first, _) -> first, LinkedHashMap::new));
    }

    private static SourceLetter letter(int position, int seconds) {
        long micros = seconds == UNTIMED ? SourceLetter.NO_TIME : (1L + seconds + position) * 1_000_000;
        return new SourceLetter(position, micros, Long.hashCode(micros), Payload.of("x"), null);
    }

    private void store(String name, int from, int until, int seconds) {
        var call = new AgentRequest.Ingest(name, 0, SourceMark.NONE, "", false, List.of(), false, null);
        Format7Marks source = new Format7Marks(call, this, false);
        for (int position = from; position < until; position++) {
            assertThat(source.judge(letter(position, seconds))).isNull();
            source.saved(letter(position, seconds));
        }
        marks.put(name, source.mark());
    }

    /** The first position and the outcome of each run of equal outcomes. */
    private List<String> send(String name, Declaration declared, int from, int until, int seconds) {
        Deduplicator source = new Deduplicator(name, declared, this);
        List<String> runs = new ArrayList<>();
        for (int position = from; position < until; position++) {
            Fate fate = source.judge(letter(position, seconds));
            String outcome = fate != null ? told(fate) : source.conflict() != null ? " CONFLICT" : " SAVED";
            if (outcome.equals(" SAVED")) {
                source.saved(letter(position, seconds), 0);
            }
            if (runs.isEmpty() || !runs.getLast().endsWith(outcome)) {
                runs.add(position + outcome);
            }
        }
        marks.compute(name, (_, before) -> source.mark() == null ? before : source.mark());
        return runs;
    }

    private static String told(Fate fate) {
        return switch (fate) {
            case UNPROVEN -> " DUPLICATE";
            case DOUBTFUL, REPORTED_ELSEWHERE, OVERTAKEN -> " TOO_OLD";
            default -> " " + fate;
        };
    }

    private static Declaration boot(String id) {
        return ONLY.in(Epoch.ofBoot(id));
    }

    private static Declaration epoch(long number) {
        return ONLY.in(Epoch.ofLog(number));
    }

    @Test
    void aSourceThatNeverRestartsGoesOn() {
        store("ops/log", 0, 100, UNTIMED);
        assertThat(send("ops/log", ONLY, 50, 110, UNTIMED)).containsExactly("50 DUPLICATE", "100 SAVED");
    }

    @Test
    void aLogsOldOffsetsAreDuplicatesInAnyEpochUntilItIsCut() {
        store("ops/log", 0, 100, 0);
        assertThat(send("ops/log", epoch(3), 90, 110, 0)).containsExactly("90 DUPLICATE", "100 SAVED");
        assertThat(send("ops/log", epoch(5), 50, 70, 500)).containsExactly("50 SAVED");
        assertThat(send("ops/log", epoch(3), 0, 50, 0)).containsExactly("0 DUPLICATE");
        assertThat(send("ops/log", epoch(5), 70, 71, 0)).as("it could be old").containsExactly("70 TOO_OLD");
        assertThat(send("ops/log", ONLY, 100, 101, 0)).as("a late copy").containsExactly("100 CONFLICT");
    }

    @Test
    void aBootGoesOnFromTheSourceThatHadItsName() {
        store("ops/log/b1", 0, 100, UNTIMED);
        assertThat(send("ops/log", boot("b1"), 0, 110, UNTIMED)).containsExactly("0 DUPLICATE", "100 SAVED");
        assertThat(send("ops/log", boot("b2"), 0, 110, UNTIMED)).containsExactly("0 SAVED");
        assertThat(send("ops/log/b1", ONLY, 100, 101, UNTIMED)).containsExactly("100 CONFLICT");
    }

    @Test
    void recordsFromBeforeASourceNamedItsBootsNeitherActAgainNorPassInSilence() {
        store("ops/log", 0, 100, 0);
        store("ops/untimed", 0, 100, UNTIMED);
        assertThat(send("ops/log", boot("old"), 50, 110, 0)).containsExactly("50 TOO_OLD", "84 DUPLICATE", "100 SAVED");
        assertThat(send("ops/log", boot("new"), 0, 110, 500)).containsExactly("0 SAVED");
        assertThat(send("ops/untimed", boot("either"), 0, 110, UNTIMED)).containsExactly("0 TOO_OLD", "100 SAVED");
    }

    @Test
    void theMarksOfADevicesHostsMergeUnderItsName() {
        store("host-1/rtu/r", 0, 100, 0);
        store("host-4/rtu/r", 100, 200, 0);
        assertThat(send("device:r", ONLY.formerly("host-1/rtu/r"), 50, 210, 0))
                .containsExactly("50 DUPLICATE", "132 TOO_OLD", "184 DUPLICATE", "200 SAVED");
        assertThat(send("device:r", ONLY.formerly("host-4/rtu/r"), 190, 220, 0))
                .containsExactly("190 DUPLICATE", "210 SAVED");
    }

    @Test
    void aStandbyThatNamesNoBootsCannotTakeADeviceBackToThat() {
        store("host-4/rtu/r", 0, 10, 0);
        assertThat(send("device:r", boot("b").formerly("host-1/rtu/r"), 0, 20, 500))
                .containsExactly("0 SAVED");
        assertThat(send("device:r", ONLY.formerly("host-4/rtu/r"), 0, 20, 500))
                .containsExactly("0 REUSED", "10 CONFLICT");
    }
}
