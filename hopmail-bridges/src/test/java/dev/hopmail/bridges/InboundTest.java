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
    void aNumberNamesOneAgentHoweverItIsWritten() {
        for (String number : List.of("120", "120.0", "1.2E2", "\"120\"")) {
            assertThat(of("{\"id\": " + number + "}").text("id")).isEqualTo("120");
        }
        assertThat(of("{\"id\": 9007199254740993.0}").text("id")).isEqualTo("9007199254740993");
        assertThat(of("{\"id\": 1e999999999}").text("id")).isEqualTo("1E+999999999");
    }

    @Test
    void anEmptyFieldNamesNothing() {
        for (String value : List.of("null", "\"\"", "[]")) {
            assertThatThrownBy(() -> of("{\"id\": " + value + "}").text("id")).hasMessage("the record has no {id}");
        }
    }

    @Test
    void aFieldsNameMayHaveASlash() {
        assertThat(of("{\"XCBR1/Pos~1\": {\"id\": 7}}").text("XCBR1/Pos~1.id")).isEqualTo("7");
    }

    @Test
    void spellingDoesNotChangeAMessage() {
        assertThat(of("\uFEFF{\"a\": 1,\r\n\t\"b\"\t: 2}\r\n").payload("A"))
                .isEqualTo(of("{\"a\":1,\"b\":2}").payload("A"));
    }

    @Test
    void textThatIsNotUtf8IsNoMessage() {
        Inbound latin = new Inbound(() -> "test", "{\"a\": \"déjà\"}".getBytes(StandardCharsets.ISO_8859_1), _ -> null);
        assertThatThrownBy(() -> latin.payload("A")).isInstanceOf(IllegalArgumentException.class);
        assertThatThrownBy(() -> latin.text("a")).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void onlyOneJsonValueIsAMessage() {
        for (String text : List.of(
                "", " ", "{} {}", "{\"a\":", "open", "\0\0\0\0\7{}", "\0\0\0{xxxx", "{}\0", "[".repeat(9_999))) {
            assertThatThrownBy(() -> of(text).payload("A")).isInstanceOf(IllegalArgumentException.class);
        }
    }
}
