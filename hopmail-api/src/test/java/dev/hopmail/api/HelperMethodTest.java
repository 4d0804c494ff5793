package dev.hopmail.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A method never takes the place of a stored field. */
class HelperMethodTest {
    record InRecord(String holder) {
        public boolean isLockedOut() {
            return holder != null;
        }
    }

    record IgnoredInRecord(String holder) {
        @JsonIgnore
        public boolean isLockedOut() {
            return holder != null;
        }
    }

    record ShownInRecord(String holder) {
        @JsonProperty("lockedOut")
        public boolean held() {
            return holder != null;
        }
    }

    static class InClass {
        String holder;

        public boolean isLockedOut() {
            return holder != null;
        }
    }

    static final class Inherited extends InClass {}

    static final class IgnoredInClass {
        String holder;

        @JsonIgnore
        public boolean isLockedOut() {
            return holder != null;
        }

        @JsonIgnore
        public void setLockedOut(boolean lockedOut) {
            holder = lockedOut ? "someone" : null;
        }
    }

    private static <T> T stored(String json, Class<T> type) {
        return StateKey.of("key", type).decode(json.replace('\'', '"').getBytes(UTF_8));
    }

    @ParameterizedTest
    @ValueSource(
            classes = {
                InRecord.class,
                IgnoredInRecord.class,
                ShownInRecord.class,
                InClass.class,
                Inherited.class,
                IgnoredInClass.class
            })
    void aFieldThatBecameAGetterIsPassedOverOnlyIfTheGetterGivesTheSame(Class<?> type) {
        assertThatThrownBy(() -> stored("{'lockedOut':true}", type)).hasMessageContaining("lockedOut");
        assertThatThrownBy(() -> stored("{'holder':'crew','lockedOut':false}", type))
                .hasMessageContaining("lockedOut");
        assertThatThrownBy(() -> new Payload("", "{\"lockedOut\":true}".getBytes(UTF_8)).as(type))
                .hasMessageContaining("lockedOut");

        assertThat(stored("{'lockedOut':true,'holder':'crew'}", type)).hasFieldOrPropertyWithValue("holder", "crew");
    }

    @JsonIgnoreProperties("lockedOut")
    static final class Dropping extends InClass {}

    record Renamed(@JsonAlias("lockedOut") boolean held) {
        public boolean isLockedOut() {
            return false;
        }
    }

    @Test
    void aClassMaySayWhatBecomesOfSuchAField() {
        assertThat(stored("{'lockedOut':true}", Dropping.class).holder).isNull();
        assertThat(stored("{'lockedOut':true}", Renamed.class).held()).isTrue();
    }

    @Test
    void aGettersValueIsWrittenForEveryReader() {
        assertThat(Payload.of(new InClass()).as(JsonNode.class)).hasToString("{\"holder\":null,\"lockedOut\":false}");
        assertThat(Payload.forOutside(new InClass())).hasToString("InClass {\"holder\":null,\"lockedOut\":false}");
    }

    static final class Bay {
        InClass first = new InClass();
        InClass second = new InClass();
    }

    @Test
    void oneObjectsGetterDoesNotExcuseAnothersField() {
        assertThatThrownBy(() -> stored("{'first':{'lockedOut'\t:true},'second':{'lockedOut':true}}", Bay.class))
                .hasMessageContaining("lockedOut");
        assertThat(stored("{'first':{'lockedOut'\t:true},'second':{}}", Bay.class).first.holder)
                .isNull();
    }

    record Shown(long id) {
        @JsonProperty("next")
        @JsonFormat(shape = JsonFormat.Shape.STRING)
        public long getNext() {
            return id + 1;
        }
    }

    @Test
    void aGetterThatAsksToBeWrittenIsReadBack() {
        assertThat(Payload.of(new Shown(1))).hasToString("Shown {\"id\":1,\"next\":\"2\"}");
        assertThat(Payload.of(new Shown(1)).as(Shown.class)).isEqualTo(new Shown(1));
    }

    static final class Feeder {
        final List<String> open = new ArrayList<>();
        int taps;
        int scratch;
        transient int cached;

        @JsonIgnore
        public boolean isOpen() {
            return !open.isEmpty();
        }

        @JsonIgnore
        public int getTaps(int phase) {
            return taps + phase;
        }

        @JsonIgnore
        public int getScratch() {
            return scratch;
        }

        @JsonIgnore
        public int getCached() {
            return cached;
        }
    }

    @Test
    void anIgnoredMethodLeavesOutOnlyTheFieldThatItGets() {
        Feeder feeder = new Feeder();
        feeder.open.add("b-7");
        feeder.taps = feeder.scratch = feeder.cached = 3;

        assertThat(Payload.of(feeder)).hasToString("Feeder {\"open\":[\"b-7\"],\"taps\":3}");
        assertThat(Payload.of(feeder).as(Feeder.class).open).containsExactly("b-7");
    }

    static final class Load {
        int amps = 2;
        transient Integer watts;
        transient String secret;

        @JsonProperty
        public Integer getWatts() {
            watts = watts == null ? amps * 230 : watts;
            return watts;
        }

        @JsonIgnore
        public String getSecret() {
            return secret;
        }
    }

    @Test
    void aCacheIsWrittenBesideATransientSecretAndInsideAList() {
        Load load = new Load();
        load.secret = "s3cret";

        assertThat(Payload.of(load)).hasToString("Load {\"amps\":2,\"watts\":460}");
        assertThat(Payload.forOutside(List.of(load))).hasToString("List [{\"amps\":2,\"watts\":460}]");
    }

    static class Account {
        transient String password;

        public String getPassword() {
            return password;
        }

        public void setPassword(String password) {
            this.password = password;
        }
    }

    @Test
    void aTransientFieldWithASetterIsNeitherShownNorDroppedEvenInState() {
        Account account = stored("{'password':'s3cret'}", Account.class);

        assertThatThrownBy(() -> Payload.of(account))
                .hasMessageContainingAll("Account.password", "transient", "@JsonIgnore", "@JsonProperty")
                .hasMessageNotContaining("s3cret");
        assertThatThrownBy(() -> StateKey.of("key", Account.class).encode(account))
                .hasMessageContaining("password");
    }

    static final class Filtered {
        private transient Pattern filter = Pattern.compile("");

        @JsonProperty
        public String getFilter() {
            return filter.pattern();
        }

        public void setFilter(String filter) {
            this.filter = Pattern.compile(filter);
        }
    }

    @Test
    void butItIsKeptIfItsGetterAsks() {
        Filtered filtered = new Filtered();
        filtered.setFilter("b-.*");
        StateKey<Filtered> key = StateKey.of("key", Filtered.class);

        assertThat(Payload.of(filtered).as(Filtered.class).getFilter()).isEqualTo("b-.*");
        assertThat(key.decode(key.encode(filtered)).getFilter()).isEqualTo("b-.*");
    }

    @Test
    void stateHoldsFieldsAndOnlyTheGettersThatAsk() {
        assertThat(StateKey.of("key", InClass.class).encode(new InClass()))
                .asString(UTF_8)
                .isEqualTo("{\"holder\":null}");
        assertThat(StateKey.of("key", Shown.class).encode(new Shown(1)))
                .asString(UTF_8)
                .isEqualTo("{\"id\":1,\"next\"\t:\"2\"}");
    }

    static final class UnclearlyCached {
        List<String> loads = new ArrayList<>();
        private final transient List<String> copy = new ArrayList<>();

        public List<String> getCopy() {
            loads.forEach(copy::add);
            return copy;
        }

        @JsonFormat(shape = JsonFormat.Shape.STRING)
        public int getCount() {
            return loads.size();
        }
    }

    @Test
    void aGetterThatCannotBeSentFailsNoRead() {
        assertThat(stored("{'loads':['pump'],'count':'1'}", UnclearlyCached.class).loads)
                .containsExactly("pump");
    }

    static final class Login {
        private String password = "";
        private ArrayList<String> tokens = new ArrayList<>();
        private Integer pin = 0;

        @JsonIgnore
        public Optional<String> getPassword() {
            return Optional.of(password);
        }

        @JsonIgnore
        public List<? extends String> getTokens() {
            return tokens;
        }

        @JsonIgnore
        public int getPin() {
            return pin;
        }
    }

    @Test
    void anIgnoredGetterThatWrapsItsFieldLeavesItOut() {
        Login login = new Login();
        login.password = "s3cret";
        login.tokens = new ArrayList<>(List.of("t"));
        login.pin = 7;

        assertThat(Payload.forOutside(login)).hasToString("Login {}");
    }

    static final class Crew {
        List<String> members = List.of();

        @JsonIgnore
        public int getMembers() {
            return members.size();
        }
    }

    @Test
    void anIgnoredGetterOfAnotherTypeNeitherShowsNorDropsItsField() {
        Crew crew = new Crew();
        assertThat(Payload.of(crew)).hasToString("Crew {}");

        crew.members = List.of("ada");
        assertThatThrownBy(() -> Payload.of(crew)).hasMessageContainingAll("Crew.members", "put that on the field");
        assertThatThrownBy(() -> stored("{'members':['ada']}", Crew.class)).hasMessageContaining("members");
    }

    static final class Counted {
        static int reads;
        int amps = 2;
        private transient Integer watts;

        Counted() {
            reads++;
        }

        @JsonProperty
        public int getWatts() {
            if (watts == null) {
                fill();
            }
            return watts;
        }

        private void fill() {
            watts = amps * 230;
        }
    }

    @Test
    void aCacheCostsNoReadOfItsOwn() {
        Counted counted = new Counted();
        Counted.reads = 0;

        assertThat(Payload.of(counted)).hasToString("Counted {\"amps\":2,\"watts\":460}");
        assertThat(Counted.reads).isOne();
    }
}
