package dev.hopmail.cli.agent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.hopmail.api.Payload;
import java.nio.charset.Charset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PayloadJsonTest {
    @ParameterizedTest
    @CsvSource({"UTF-8", "UTF-16LE", "UTF-16BE"})
    void readsFilesAsEditorsSaveThem(Charset charset) {
        byte[] saved =
                "\uFEFF{\r\n  \"site\" : \"Béziers\",\r\n\t\"kv\": 11.10000000000000000010 }\r\n\r\n".getBytes(charset);

        assertThat(PayloadJson.compact(saved, "a.json"))
                .asString(UTF_8)
                .isEqualTo("{\"kv\":11.10000000000000000010,\"site\":\"Béziers\"}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {~"a": 1,~}          | line 3
            {"a": 1,~"a": 2}     | line 2
            {"a": 1}~{"a": 2}    | line 2
            {“a”: 1}             | line 1
            ~                    | is empty
            """)
    void namesTheLineOfAMistake(String text, String cause) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> PayloadJson.compact(text.replace("~", "\r\n").getBytes(UTF_8), "a.json"))
                .withMessageContainingAll("a.json", cause);
    }

    @Test
    void numbersKeepTheirOwnTextBothWays() {
        String numbers = "[-0.0,-0,1e-7,1.50]";

        assertThat(PayloadJson.compact(numbers.getBytes(UTF_8), "a.json"))
                .asString(UTF_8)
                .isEqualTo(numbers);
        assertThat(PayloadJson.of(numbers.getBytes(UTF_8))).hasToString(numbers);
    }

    @Test
    void theOrderOfKeysDoesNotChangeAMessage() {
        assertThat(PayloadJson.compact("{\"b\":1,\"a\":2}".getBytes(UTF_8), "a.json"))
                .isEqualTo(PayloadJson.compact("{\"a\":2,\"b\":1}".getBytes(UTF_8), "a.json"));
    }

    @Test
    void showsBytesThatAreNotJsonAsBase64() {
        assertThat(PayloadJson.of(new byte[] {1, 2, 3}).toString()).isEqualTo("{\"base64\":\"AQID\"}");
        assertThat(PayloadJson.of(new byte[] {0, '7'}).toString()).isEqualTo("{\"base64\":\"ADc=\"}");
    }

    @Test
    void showsARawPayloadAsBase64ThoughItSpellsJson() {
        assertThat(PayloadJson.of(Payload.of(new byte[] {'\n', '7'}))).hasToString("{\"base64\":\"Cjc=\"}");
        assertThat(PayloadJson.of(Payload.of(7))).hasToString("7");
    }
}
