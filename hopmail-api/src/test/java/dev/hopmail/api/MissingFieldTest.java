package dev.hopmail.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.annotation.JsonDeserialize;

class MissingFieldTest {
    sealed interface Order {}

    record Operate(String breaker, @JsonAlias("shut") boolean closed) implements Order {}

    static final class Tap implements Order {
        private int position;
        private int steps = 16;
    }

    static final class Mixed {
        private final int volts;
        private boolean armed;

        @JsonCreator
        Mixed(@JsonProperty("volts") int volts) {
            this.volts = volts;
        }

        public void setArmed(boolean armed) {
            this.armed = armed;
        }
    }

    record Plan(List<Order> orders) {}

    record Loose(
            Boolean armed,
            Optional<Integer> amps,
            @JsonSetter(nulls = Nulls.AS_EMPTY) int retries) {}

    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    record Terse(int amps) {}

    private static <T> T read(String json, Class<T> type) {
        return new Payload("", bytes(json)).as(type);
    }

    private static byte[] bytes(String json) {
        return json.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    }

    private static void assertRefused(String json, Class<?> type, String field) {
        assertThatThrownBy(() -> read(json, type)).hasMessageContainingAll("Missing", field);
    }

    @Test
    void aMessageWithoutAPrimitiveIsRefusedWhereverItIsDeclared() {
        assertRefused("{'breaker':'b7'}", Operate.class, "closed");
        assertRefused("{}", Tap.class, "position");
        assertRefused("{'armed':false}", Mixed.class, "volts");
        assertRefused("{'volts':0}", Mixed.class, "armed");
        assertRefused("{'orders':[{'@type':'Operate'}]}", Plan.class, "closed");
        assertRefused("{'orders':[{'@type':'Tap','position':0},{'@type':'Tap'}]}", Plan.class, "position");
        assertThatThrownBy(() -> new Payload("Operate", bytes("{}")).as(Order.class))
                .hasMessageContaining("closed");
    }

    @Test
    void aFalseOrAZeroThatIsGivenIsRead() {
        assertThat(read("{'shut':false}", Operate.class)).isEqualTo(new Operate(null, false));
        assertThat(read("{'position':0}", Tap.class).position).isZero();
        assertThat(read("{'armed':false,'volts':0}", Mixed.class)).matches(mixed -> !mixed.armed && mixed.volts == 0);
    }

    @Test
    void aClassMaySayThatAFieldIsOptional() {
        assertThat(read("{}", Loose.class)).isEqualTo(new Loose(null, Optional.empty(), 0));
        assertThat(read("{'position':3}", Tap.class).steps).isEqualTo(16);
        assertThat(Payload.of(new Terse(0)).as(Terse.class)).isEqualTo(new Terse(0));
    }

    @Test
    void stateThatOlderCodeStoredTakesOnlyADefaultThatTheClassDeclares() {
        assertThatThrownBy(() -> StateKey.of("last", Operate.class).decode(bytes("{'breaker':'b7'}")))
                .hasMessageContainingAll("Missing", "closed");
        assertThatThrownBy(() -> StateKey.of("tap", Tap.class).decode(bytes("{}")))
                .hasMessageContainingAll("Missing", "position");
        assertThat(StateKey.of("loose", Loose.class).decode(bytes("{}")))
                .isEqualTo(new Loose(null, Optional.empty(), 0));
        assertThat(StateKey.of("tap", Tap.class).decode(bytes("{'position':3}")).steps)
                .isEqualTo(16);
    }

    static final class Grown {
        @JsonSetter(nulls = Nulls.AS_EMPTY)
        private boolean closed;

        private int trips;

        public boolean isClosed() {
            return closed;
        }

        @JsonSetter(nulls = Nulls.AS_EMPTY)
        public void setTrips(int trips) {
            this.trips = trips;
        }
    }

    record Shown(
            int amps,

            @JsonProperty(access = JsonProperty.Access.READ_ONLY)
            int scratch) {}

    @Test
    void aDefaultCountsOnWhicheverMemberDeclaresIt() {
        assertThat(read("{}", Grown.class)).matches(grown -> !grown.isClosed() && grown.trips == 0);
        assertThat(Payload.of(new Shown(1, 0)).as(Shown.class)).isEqualTo(new Shown(1, 0));
    }

    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    static final class Pair {
        int amps;
        boolean closed;
    }

    @Test
    void anArrayThatStandsForAnObjectMustBeWhole() {
        assertRefused("[1]", Pair.class, "closed");
        assertThat(read("[0,false]", Pair.class)).matches(pair -> pair.amps == 0 && !pair.closed);
    }

    @JsonDeserialize(builder = Switch.Builder.class)
    static final class Switch {
        final boolean close;
        final int tries;

        Switch(boolean close, int tries) {
            this.close = close;
            this.tries = tries;
        }

        static final class Builder {
            private boolean shut;
            private int attempts = 3;

            public Builder withClose(boolean value) {
                shut = value;
                return this;
            }

            public Builder withTries(int value) {
                attempts = value;
                return this;
            }

            public Switch build() {
                return new Switch(shut, attempts);
            }
        }
    }

    @Test
    void aBuilderInventsNothingEither() {
        assertRefused("{}", Switch.class, "close");
        assertThat(read("{'close':false}", Switch.class)).matches(built -> !built.close && built.tries == 3);
        assertThat(Payload.of(new Switch(false, 0)).as(Switch.class).tries).isZero();
    }

    @JsonDeserialize(builder = Verb.Builder.class)
    record Verb(String verb) {
        static final class Builder {
            private boolean shut;
            private int attempts = 3;

            public Builder withClose(boolean value) {
                shut = value;
                return this;
            }

            public Builder withFormerClose(boolean value) {
                shut = value;
                return this;
            }

            public Builder withTries(int value) {
                attempts = value;
                return this;
            }

            public Verb build() {
                return new Verb((shut ? "close " : "open ") + attempts);
            }
        }
    }

    @Test
    void norDoesABuilderWhoseValueHasOtherNames() {
        assertRefused("{}", Verb.class, "lose");
        assertThat(read("{'close':false}", Verb.class).verb()).isEqualTo("open 3");
        assertThat(read("{'formerClose':true}", Verb.class).verb()).isEqualTo("close 3");
    }

    @JsonDeserialize(builder = Act.Builder.class)
    record Act(String verb) {
        static final class Builder {
            private final boolean shut;
            private final int attempts;

            Builder() {
                this(false, 3);
            }

            private Builder(boolean shut, int attempts) {
                this.shut = shut;
                this.attempts = attempts;
            }

            public Builder withClose(boolean value) {
                return new Builder(value, attempts);
            }

            public Builder withTries(int value) {
                return new Builder(shut, value);
            }

            public Act build() {
                return new Act((shut ? "close " : "open ") + attempts);
            }
        }
    }

    @JsonDeserialize(builder = Move.Builder.class)
    record Move(String verb) {
        static final class Builder {
            private boolean shut;

            public Builder withClose(boolean value) {
                Builder next = copy();
                next.shut = value;
                return next;
            }

            public Builder withOpen(boolean value) {
                return withClose(!value);
            }

            private Builder copy() {
                Builder copy = new Builder();
                copy.shut = shut;
                return copy;
            }

            public Move build() {
                return new Move(shut ? "close" : "open");
            }
        }
    }

    @Test
    void norDoesABuilderThatCopiesItself() {
        assertRefused("{}", Act.class, "close");
        assertRefused("{'tries':1}", Act.class, "close");
        assertThat(read("{'close':false}", Act.class).verb()).isEqualTo("open 3");
        assertRefused("{}", Move.class, "close");
        assertThat(read("{'close':true}", Move.class).verb()).isEqualTo("close");
    }

    static final class Line {
        private boolean isLive;

        public boolean isLive() {
            return isLive;
        }

        public void setLive(boolean live) {
            isLive = live;
        }
    }

    @Test
    void aFieldThatASetterOfAnotherNameHasSetIsNotMissing() {
        assertThat(read("{'live':false}", Line.class).isLive()).isFalse();
        assertRefused("{}", Line.class, "ive");
    }

    record Reading(int amps, @JsonIgnore int scratch) {}

    @JsonIgnoreProperties("scratch")
    record Listed(int amps, int scratch) {}

    static final class Unwritten {
        final int amps;

        @JsonCreator
        Unwritten(@JsonProperty("amps") int amps, @JsonProperty("offset") int offset) {
            this.amps = amps + offset;
        }
    }

    @Test
    void whatPassesItsSendersCheckCanBeRead() {
        assertThat(Payload.of(new Reading(5, 1)).as(Reading.class)).isEqualTo(new Reading(5, 0));
        assertThat(Payload.of(new Listed(5, 0)).as(Listed.class)).isEqualTo(new Listed(5, 0));
        assertThatThrownBy(() -> Payload.of(new Unwritten(5, 0))).hasMessageContaining("offset");
    }
}
