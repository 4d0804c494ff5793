package dev.hopmail.gateway.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.gateway.http.Document;
import dev.hopmail.gateway.http.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class LargeFleetTest {
    private final StatusFeed.Poll poll = new StatusFeed(() -> new SyntheticFleet().at(1)).latest();

    private static JsonNode json(Document document) {
        return Json.MAPPER.readTree(document.plain());
    }

    private JsonNode page(String text, HostQuery.State state, String after, int limit) {
        return json(poll.hosts(new HostQuery("", text, "", 0, state, after, limit)));
    }

    @Test
    void aBriefStatusHasTotalsInPlaceOfHosts() {
        JsonNode brief = json(poll.document(true, true));

        assertThat(brief.get("hosts")).isEmpty();
        assertThat(Stream.of("hosts", "up", "down", "draining")
                        .map(figure -> brief.get("regions")
                                .valueStream()
                                .mapToInt(
                                        region -> region.at("/tally/" + figure).intValue())
                                .sum()))
                .containsExactly(5_000, 4_990, 10, 250);
        assertThat(poll.document(true, true).plain().length).isLessThan(30_000);
        assertThat(json(poll.document(false, true)).get("hosts")).hasSize(5_000);
    }

    @Test
    void pagesNameEachMatchingHostOnce() {
        List<String> names = new ArrayList<>();
        for (String after = ""; after != null; ) {
            JsonNode page = page("", HostQuery.State.DRAINING, after, 50);
            assertThat(page.get("matches").intValue()).isEqualTo(250);
            assertThat(page.get("hosts")).hasSize(50);
            names.addAll(page.findValuesAsString("name"));
            after = page.get("next").stringValue(null);
        }

        assertThat(names).hasSize(250).doesNotHaveDuplicates().isSorted();
    }

    @Test
    void aTextFindsNamesRegionsStatesAndDistricts() {
        assertThat(Stream.of("host-499", "region-2", "down", "depot 1")
                        .map(text -> page(text, null, "", 1).get("matches").intValue()))
                .containsExactly(11, 1_000, 10, 250);
    }
}
