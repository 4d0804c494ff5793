package dev.hopmail.bridges;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class InboundTest {
    private static Inbound of(String json) {
        return new Inbound(() -> "test", json.getBytes(StandardCharsets.UTF_8), Map.of("key", "k")::get);
    }

    @Test
    void aTemplateReadsTheEnvelopeBeforeTheJson() {
        Inbound record = of("{\"key\": \"own\", \"site\": {\"id\": 12}}");
        assertThat(new Template("--agent", "f-{key}-{.key}-{site.id}").fill(record))
                .isEqualTo("f-k-own-12");
        assertThatThrownBy(() -> record.text("site")).hasMessage("the record has no {site}");
        assertThatThrownBy(() -> new Template("--agent", "f-{key")).hasMessageContaining("--agent");
    }

    @Test
    void spellingDoesNotChangeAMessage() {
        assertThat(of("\uFEFF{\"a\": 1,\r\n\t\"b\"\t: 2}\r\n").payload("A"))
                .isEqualTo(of("{\"a\":1,\"b\":2}").payload("A"));
    }

    @Test
    void onlyOneJsonValueIsAMessage() {
        for (String text : List.of("", " ", "{} {}", "{\"a\":", "open")) {
            assertThatThrownBy(() -> of(text).payload("A")).isInstanceOf(IllegalArgumentException.class);
        }
    }
}
