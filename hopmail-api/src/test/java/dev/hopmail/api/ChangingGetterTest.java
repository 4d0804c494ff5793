package dev.hopmail.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonSerialize;

/** Getters that give another value each time, as a clock's does. */
class ChangingGetterTest {
    static final class Status {
        private static final AtomicInteger SERIAL = new AtomicInteger();

        Instant since = Instant.EPOCH;
        transient int cached;

        @JsonProperty
        public Duration getAge() {
            return Duration.between(since, Instant.now());
        }

        @JsonProperty
        public int getHits() {
            return cached;
        }

        @JsonProperty
        public int getSerial() {
            return SERIAL.incrementAndGet();
        }
    }

    static final class Site {
        Status main = new Status();

        public List<Status> getAll() {
            return List.of(main);
        }
    }

    static final class Round {
        List<String> visits = List.of();

        public Set<String> getHosts() {
            return new LinkedHashSet<>(visits);
        }

        public List<String> getRoute() {
            return visits.stream().filter(visit -> !visit.isEmpty()).toList();
        }
    }

    @Test
    void aReplyWithAChangingGetterIsWrittenAndRead() {
        Site site = new Site();
        site.main.cached = 3;

        Payload reply = Payload.forOutside(site.main);

        assertThat(reply.toString()).contains("\"age\"", "\"hits\":3", "\"serial\"");
        assertThat(reply.as(Status.class).since).isEqualTo(Instant.EPOCH);
        assertThat(Payload.forOutside(site).as(Site.class).main.since).isEqualTo(Instant.EPOCH);
    }

    record Former(Instant since, Duration age) {}

    @Test
    void aStoredFieldThatBecameAChangingGetterIsNotDropped() {
        byte[] stored = StateKey.of("status", Former.class).encode(new Former(Instant.EPOCH, Duration.ofDays(1)));
        StateKey<Status> key = StateKey.of("status", Status.class);

        assertThatThrownBy(() -> key.decode(stored)).hasMessageContainingAll("'age'", "no such field");
        assertThat(key.decode(key.encode(new Status())).since).isEqualTo(Instant.EPOCH);
    }

    static class Aged {
        Instant since = Instant.EPOCH;

        public Duration getAge() {
            return Duration.between(since, Instant.now());
        }
    }

    @JsonIgnoreProperties(value = "age", allowGetters = true)
    static final class Declared extends Aged {}

    @Test
    void norIsAFieldOfAMessage() {
        Payload former = Payload.of(new Former(Instant.EPOCH, Duration.ofDays(1)));

        assertThatThrownBy(() -> new Payload("Aged", former.bytes()).as(Aged.class))
                .hasMessageContainingAll("'age'", "@JsonIgnoreProperties");
        assertThat(new Payload("Declared", former.bytes()).as(Declared.class).since)
                .isEqualTo(Instant.EPOCH);
        assertThat(Payload.of(new Declared()).toString()).contains("\"age\"");
    }

    @Test
    void whatTheLastReleaseWroteForAClockOpens() {
        String written = "{\"age\"\t:\"PT499836H33M54S\",\"since\":\"1970-01-01T00:00:00Z\"}";

        assertThat(new Payload("Aged", written.getBytes(UTF_8)).as(Aged.class).since)
                .isEqualTo(Instant.EPOCH);
        assertThat(StateKey.of("key", Aged.class).decode((written + "\t").getBytes(UTF_8)).since)
                .isEqualTo(Instant.EPOCH);
    }

    @JsonSerialize(using = Stamped.Writer.class)
    static final class Stamped {
        public long getAt() {
            return System.nanoTime();
        }

        static final class Writer extends ValueSerializer<Stamped> {
            @Override
            public void serialize(Stamped value, JsonGenerator out, SerializationContext context) {
                out.writeStartObject().writeNumberProperty("at", value.getAt()).writeEndObject();
            }
        }
    }

    @Test
    void aClassThatWritesSuchAGetterItselfMustSaySo() {
        assertThatThrownBy(() -> StateKey.of("stamped", Stamped.class).encode(new Stamped()))
                .hasMessageContaining("@JsonIgnoreProperties(\"at\")");
    }

    @Test
    void aSetMayComeInAnyOrder() {
        assertThat(round("'hosts':['b','a']").visits).containsExactly("a", "b");
        assertThatThrownBy(() -> round("'hosts':['b','c']")).hasMessageContaining("hosts");
        assertThatThrownBy(() -> round("'route':['b','a']")).hasMessageContaining("route");
    }

    private static Round round(String computed) {
        String json = "{'visits':['a','b']," + computed + "}";
        return StateKey.of("round", Round.class).decode(json.replace('\'', '"').getBytes(UTF_8));
    }
}
