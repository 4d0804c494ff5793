package dev.hopmail.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.client.Lane;
import dev.hopmail.gateway.http.Fields;
import dev.hopmail.gateway.http.HttpProblem;
import dev.hopmail.gateway.http.Json;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PayloadsTest {
    private static Payload read(byte[] body) {
        return Payloads.read(Fields.parse(body, Payloads.FIELDS));
    }

    private static Payload read(String body) {
        return read(body.getBytes(UTF_8));
    }

    @Test
    void layoutAndEncodingDoNotChangeAMessage() {
        Payload expected = new Payload("Alarm", "{\"at\":\"Besançon\"}".getBytes(UTF_8));
        String saved = " {\r\n\t\"value\" : { \"at\": \"Besançon\" },\r\n\t\"kind\": \"Alarm\"\r\n}\r\n\r\n";
        assertThat(read(saved)).isEqualTo(expected);
        assertThat(read("\uFEFF" + saved)).isEqualTo(expected);
        assertThat(read(saved.getBytes(UTF_16))).isEqualTo(expected);
        assertThat(read(saved.replace("ç", "\\u00e7"))).isEqualTo(expected);
    }

    @Test
    void theOrderOfKeysDoesNotChangeAMessage() {
        assertThat(read("{\"kind\":\"A\",\"value\":{\"b\":[{\"y\":1,\"x\":2}],\"a\":0}}")
                        .bytes())
                .asString(UTF_8)
                .isEqualTo("{\"a\":0,\"b\":[{\"x\":2,\"y\":1}]}");
    }

    @Test
    void noDigitIsLost() {
        String numbers = "[-0.0,1e-7,9007199254740993,0.10000000000000000001,1.50,123456789012345678901234567890,null]";
        assertThat(read("{\"kind\":\"N\",\"value\":" + numbers + "}").bytes())
                .asString(UTF_8)
                .isEqualTo(numbers);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"kind":"A",~"value":1,~}              | line 3
            {"kind":"A",~// why~"value":1}         | line 2
            {"kind":"A",~"value":{"a":1,"a":2}}    | Duplicate
            {"kind":"A",~"value":[1,2              | line 2
            {"kind":"A","value":1}~{}              | line 2
            {"kind":"A","value":1e9999999999}      | 1e9999999999
            {"kind":"A",~"value":NaN}              | NaN
            {"kind":"A","valeu":1}                 | unknown field "valeu"
            {"value":1}                            | kind is missing
            {"kind":7,"value":1}                   | kind must be a string
            {"kind":"A"}                           | value is missing
            {"kind":"A","value":1,"base64":"AA=="} | not both
            {"base64":"*"}                         | not valid Base64
            [1]                                    | must be a JSON object
            ~                                      | must be a JSON object
            """)
    void aBadMessageIsRefusedWithItsCause(String body, String cause) {
        assertThatThrownBy(() -> read(body.replace('~', '\n')))
                .isInstanceOfSatisfying(
                        HttpProblem.class,
                        problem -> assertThat(problem.status()).isEqualTo(400))
                .hasMessageContaining(cause)
                .hasMessageNotContainingAny("Feature", "tools.jackson", "REDACTED");
    }

    @Test
    void theLimitIsOnTheDecodedBytes() {
        Base64.Encoder base64 = Base64.getEncoder();
        String fits = base64.encodeToString(new byte[Limits.MESSAGE_BYTES]);
        String over = base64.encodeToString(new byte[Limits.MESSAGE_BYTES + 1]);
        assertThat(read("{\"base64\":\"" + fits + "\"}").bytes()).hasSize(Limits.MESSAGE_BYTES);
        assertThatThrownBy(() -> read("{\"base64\":\"" + over + "\"}"))
                .isInstanceOfSatisfying(
                        HttpProblem.class,
                        problem -> assertThat(problem.status()).isEqualTo(413));
    }

    @Test
    void noShapeOfBodyMakesALargeTree() {
        String nested = "[" + "{\"\":{\"\":{}}},".repeat(300_000) + "0]";

        assertThat(read("{\"kind\":\"A\",\"value\":" + nested + "}").bytes()).hasSize(nested.length());
        assertThatThrownBy(() -> read("{\"kind\":" + nested + "}"))
                .isInstanceOfSatisfying(
                        HttpProblem.class,
                        problem -> assertThat(problem.status()).isEqualTo(413));
    }

    @Test
    void storedJsonIsPassedOnAsItIsAndNeverDecoded() {
        String deep = "[".repeat(500) + "-0.0,1e-7,\"" + "é😀".repeat(5_000) + "\"" + "]".repeat(500);

        assertThat(Json.MAPPER.writeValueAsBytes(Payloads.value(deep.getBytes(UTF_8))))
                .asString(UTF_8)
                .isEqualTo("{\"value\":" + deep + "}");
    }

    @Test
    void bytesThatAreNotUtf8AreNeverReplaced() {
        byte[] latin = "{\"kind\":\"A\",\"value\":\"Besançon\"}".getBytes(StandardCharsets.ISO_8859_1);

        assertThatThrownBy(() -> read(latin)).hasMessageContaining("UTF-8");
    }

    @Test
    void binaryStateIsNotMistakenForJson() {
        assertThat(Payloads.value("49".getBytes(UTF_8))).containsOnlyKeys("value");
        assertThat(Payloads.value(new byte[] {0, 0, 0, '1'})).containsOnlyKeys("base64");
        assertThat(Payloads.value(new byte[] {'1', ' ', -1})).containsOnlyKeys("base64");
        assertThat(Payloads.value(new byte[0])).containsOnlyKeys("base64");
    }

    @Test
    void aLaneIdCarriesAnyNameAndRefusesNoise() {
        Lane lane = new Lane("scada/é?", "../a b%#", Long.MAX_VALUE, 0, Long.MAX_VALUE);
        assertThat(LaneId.of(lane)).matches("[\\w-]+[.]\\w+");
        assertThat(LaneId.parse(LaneId.of(lane))).isEqualTo(lane);
        Random random = new Random(1);
        for (int i = 0; i < 2000; i++) {
            byte[] noise = new byte[random.nextInt(20)];
            random.nextBytes(noise);
            assertThatThrownBy(() -> LaneId.parse(Base64.getUrlEncoder().encodeToString(noise)))
                    .isInstanceOf(HttpProblem.class);
        }
    }
}
