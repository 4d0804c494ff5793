package dev.hopmail.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PayloadTest {
    record Tap(String name, int position) {}

    @Test
    void refusesToReadWhatItCouldNotWriteBack() {
        assertThatThrownBy(() -> read("{\"name\":\"t1\",\"position\":1,\"limit\":9}"))
                .hasMessageContaining("limit");
        assertThatThrownBy(() -> read("{\"position\":1.7}")).hasMessageContaining("1.7");
    }

    enum Side {
        LEFT,
        RIGHT
    }

    record Job(
            boolean closed,
            Boolean armed,
            int amps,
            long joules,
            Integer volts,
            byte unit,
            float hertz,
            double watts,
            char phase,
            String name,
            Side side,
            Instant at,
            LocalDate day,
            LocalDateTime local,
            Duration lasting,
            UUID id,
            BigDecimal price,
            boolean[] coils,
            int[] taps,
            byte[] raw,
            List<Boolean> flags,
            List<String> names,
            String[] labels,
            Map<String, String> tags,
            OptionalInt step,
            OptionalLong total,
            OptionalDouble ratio,
            AtomicInteger count,
            AtomicLong sum,
            AtomicBoolean flag,
            Map<Byte, String> units,
            Map<Float, String> levels,
            Map<Side, String> sides,
            ZoneOffset offset,
            Date date,
            URI link,
            Object any) {}

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            closed | "" ; null ; 2 ; 1 ; "null" ; " " ; "yes" ; 0.0
            armed  | "" ; 2 ; "null"
            amps   | "" ; null ; true ; 1200.5 ; 3e9 ; 3000000000 ; "1.5" ; 1e999999999
            joules | 1e19 ; 9007199254740993.5
            volts  | "" ; "null"
            unit   | 200 ; "200" ; 200.0 ; -129
            hertz  | 1e39 ; 1e-50 ; "1e39" ; ""
            watts  | 1e999 ; 1e-999 ; null ; false
            phase  | 65 ; "" ; "ab"
            name   | 12 ; true ; 1.5
            side   | 1 ; "1" ; ""
            at     | 1799222400000 ; "1799222400000" ; "-3600" ; "+1700000000" ; 1.5 ; "" ; "2027-01-06T08:00:00"
            day    | 20270106 ; "2027-01-06T23:30:00-05:00" ; "2027-01-06T23:30:00Z" ; "2027-02-30" ; ""
            local  | "2027-01-06T23:30:00Z" ; "2027-01-06T23:30:00+01:00"
            lasting | 5000 ; "5000"
            id     | ""
            price  | "" ; true
            coils  | [2] ; [""] ; [null]
            taps   | [1.5] ; [""] ; [null]
            raw    | [200]
            flags  | [2] ; [""] ; ""
            names  | [1] ; [true]
            labels | [1]
            tags   | {"a":1} ; ""
            step   | 2.9 ; "" ; true ; 3e9
            total  | 2.9 ; 1e19 ; "null"
            ratio  | 1e999 ; "" ; false
            count  | 2.9 ; "" ; 3e9
            sum    | 2.9 ; 1e19
            flag   | 2 ; ""
            units  | {"200":"a"} ; {"1":"a","01":"b"}
            levels | {"1e39":"a"}
            sides  | {"1":"a"}
            offset | 1 ; ""
            date   | 20270106 ; "1799222400"
            link   | 12 ; true
            """)
    void refusesJsonThatWouldBecomeAnotherValue(String field, String values) {
        for (String value : values.split(" ; ", -1)) {
            assertThatThrownBy(() -> job(field, value), "%s: %s", field, value).hasMessageContaining('"' + field + '"');
        }
    }

    @Test
    void readsJsonAsItWasMeant() {
        assertThat(job("amps", "1200.0").amps()).isEqualTo(1200);
        assertThat(job("amps", "1.2e3").amps()).isEqualTo(1200);
        assertThat(job("joules", "9007199254740993.0").joules()).isEqualTo(9007199254740993L);
        assertThat(job("joules", "\"9007199254740993\"").joules()).isEqualTo(9007199254740993L);
        assertThat(job("taps", "[1.0,2]").taps()).containsExactly(1, 2);
        assertThat(job("step", "2.0").step()).hasValue(2);
        assertThat(job("step", "null").step()).isEmpty();
        assertThat(job("total", "9007199254740993.0").total()).hasValue(9007199254740993L);
        assertThat(job("sum", "9007199254740993.0").sum()).hasValue(9007199254740993L);
        assertThat(job("units", "{\"-128\":\"a\"}").units()).containsOnlyKeys((byte) -128);
        assertThat(job("offset", "\"-0500\"").offset()).isEqualTo(ZoneOffset.ofHours(-5));
        assertThat(job("watts", "0").watts()).isZero();
        assertThat(job("armed", "null").armed()).isNull();
        assertThat(job("at", "\"2027-01-06T09:00:00+01:00\"").at()).isEqualTo("2027-01-06T08:00:00Z");
        assertThat(job("any", "[0.1,0.10000000000000000001]").any())
                .isEqualTo(List.of(0.1, new BigDecimal("0.10000000000000000001")));
    }

    private static Job job(String field, String json) {
        Map<String, String> fields = new HashMap<>(Map.of(
                "closed", "true", "amps", "1", "joules", "1", "unit", "1", "hertz", "1", "watts", "1", "phase",
                "\"a\""));
        fields.put(field, json);
        String object = fields.entrySet().stream()
                .map(each -> '"' + each.getKey() + "\":" + each.getValue())
                .collect(Collectors.joining(",", "{", "}"));
        return new Payload("Job", object.getBytes(UTF_8)).as(Job.class);
    }

    private static Tap read(String json) {
        return new Payload("Tap", json.getBytes(UTF_8)).as(Tap.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"position\":\"high\"}",
                "{\"position\":1.5}",
                "{\"amps\":1}",
                "{\"position\":x}",
                "{\"position\":1",
                "{\"position\":1]"
            })
    void anErrorSaysNothingOfRedactedInput(String json) {
        assertThatThrownBy(() -> read(json)).hasMessageNotContainingAny("REDACTED", "location");
    }
}
