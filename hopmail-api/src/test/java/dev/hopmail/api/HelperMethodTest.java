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
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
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

        public Integer getWatts() {
            watts = watts == null ? amps * 230 : watts;
            return watts;
        }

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

    static final class Account {
        private transient String password;
        private transient List<String> cache = new ArrayList<>();
        private transient int tries;
        private transient Pattern filter = Pattern.compile("");

        @JsonProperty
        private transient int kept;

        public String getPassword() {
            return password;
        }

        public void setPassword(String password) {
            this.password = password;
        }

        public List<String> getCache() {
            return cache;
        }

        public void setCache(List<String> cache) {
            this.cache = cache;
        }

        public int getTries() {
            return tries;
        }

        public void setTries(int tries) {
            this.tries = tries;
        }

        public String getFilter() {
            return filter.pattern();
        }

        public void setFilter(String filter) {
            this.filter = Pattern.compile(filter);
        }

        public int getKept() {
            return kept;
        }

        public void setKept(int kept) {
            this.kept = kept;
        }
    }

    @Test
    void aTransientFieldWithASetterIsNeitherShownNorDropped() {
        Account account = stored("{'password':'s3cret','tries':2,'kept':0}", Account.class);

        assertThatThrownBy(() -> Payload.of(account))
                .hasMessageContainingAll("Account.password", "transient", "@JsonIgnore", "@JsonProperty")
                .hasMessageNotContaining("s3cret");
        account.password = null;
        assertThatThrownBy(() -> Payload.forOutside(List.of(account))).hasMessageContaining("tries");
    }

    @Test
    void butItIsWrittenIfItHoldsNothingOrTheClassAsksForIt() {
        Account account = new Account();
        account.setFilter("b-.*");
        account.setKept(7);

        assertThat(Payload.of(account).as(Account.class))
                .matches(copy -> copy.getFilter().equals("b-.*") && copy.kept == 7);
    }

    static class Prefixed {
        String user = "ann";
        transient boolean isAdmin = true;
        transient String mPassword = "s3cret";
        transient String _token = "t";
        transient int mWatts = 2_000;

        public boolean isAdmin() {
            return isAdmin;
        }

        public String getPassword() {
            return mPassword;
        }

        public int getWatts() {
            return mWatts / 1_000;
        }

        public String getToken() {
            return _token;
        }

        public int getStrength() {
            return mPassword.length();
        }
    }

    static final class SettablePrefixed extends Prefixed {
        public void setPassword(String password) {
            mPassword = password;
        }
    }

    @Test
    void aTransientFieldIsLeftOutThoughItsNameHasAPrefix() {
        assertThat(Payload.of(new Prefixed()).as(Map.class))
                .isEqualTo(Map.of("user", "ann", "watts", 2, "strength", 6));
        assertThat(stored("{'user':'bo','admin':false,'password':'old'}", Prefixed.class).user)
                .isEqualTo("bo");
        assertThatThrownBy(() -> Payload.of(new SettablePrefixed())).hasMessageContainingAll("password", "transient");
        assertThat(stored("{'password':'old'}", SettablePrefixed.class).mPassword)
                .isEqualTo("old");
    }

    static final class KeptPrefixed {
        @JsonProperty
        private transient int mLimit = 400;

        public int getLimit() {
            return mLimit;
        }

        public void setLimit(int amps) {
            mLimit = amps;
        }
    }

    @Test
    void butKeptIfItHasJsonProperty() {
        KeptPrefixed feeder = new KeptPrefixed();
        feeder.setLimit(250);

        assertThat(Payload.of(feeder).as(KeptPrefixed.class).getLimit()).isEqualTo(250);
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

    static final class Trip {
        String breaker = "b-7";
        private transient int tries;

        public int getTries() {
            return tries;
        }
    }

    @Test
    void aTransientFieldsOwnGetterIsLeftOutWhateverItHolds() {
        Trip trip = new Trip();
        Payload first = Payload.of(trip);
        trip.tries++;

        assertThat(Payload.of(trip)).isEqualTo(first).hasToString("Trip {\"breaker\":\"b-7\"}");
    }

    static final class Setpoint {
        final int kilowatts;
        private transient Integer watts;

        Setpoint(int kilowatts, String unit) {
            this.kilowatts = kilowatts;
        }

        public int getWatts() {
            if (watts == null) {
                watts = 1_000 * kilowatts;
            }
            return watts;
        }
    }

    static final class Vault {
        int doors = 2;
        private final transient String secret = "s3cret";
        private transient List<String> tokens;

        public Optional<String> getSecret() {
            return Optional.ofNullable(doors > 0 ? secret : null);
        }

        public List<String> getTokens() {
            if (tokens == null) {
                tokens = new ArrayList<>();
            }
            return tokens;
        }
    }

    @Test
    void aCacheIsWrittenWhereNoCopyCanBeReadAndWhatIsOnlyWrappedOrCreatedIsNot() {
        assertThat(Payload.forOutside(List.of(new Setpoint(5, "kW"))))
                .hasToString("List [{\"kilowatts\":5,\"watts\":5000}]");
        assertThat(Payload.of(new Vault())).hasToString("Vault {\"doors\":2}");
    }

    static final class Counted {
        static int reads;
        int amps = 2;
        private transient Integer watts;

        Counted() {
            reads++;
        }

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

    static class Metered {
        int kilowatts = 5;
        transient Integer watts;

        void compute() {
            watts = 1_000 * kilowatts;
        }
    }

    static final class Memoized extends Metered {
        private final transient Supplier<Integer> amps = new AtomicInteger(20)::get;
        private final transient List<Integer> steps = new ArrayList<>();

        public int getWatts() {
            if (watts == null) {
                compute();
            }
            return watts;
        }

        public int getAmps() {
            return amps.get();
        }

        public List<Integer> getSteps() {
            if (steps.isEmpty()) {
                steps.add(kilowatts);
            }
            return steps;
        }
    }

    @Test
    void aCacheOfAnyFormIsSentButNeverStored() {
        assertThat(Payload.of(new Memoized()))
                .hasToString("Memoized {\"amps\":20,\"kilowatts\":5,\"steps\":[5],\"watts\":5000}");
        assertThat(StateKey.of("key", Memoized.class).encode(new Memoized()))
                .asString(UTF_8)
                .isEqualToIgnoringWhitespace("{\"kilowatts\":5}");
    }

    static final class Ring {
        boolean active = true;
        transient Supplier<String> password = "s3cret"::strip;
        private final transient List<String> keys = new ArrayList<>(List.of("k"));

        public String getPassword() {
            return password.get();
        }

        public List<String> getKeys() {
            return active ? List.copyOf(keys) : List.of();
        }
    }

    @Test
    void aGetterThatFillsNothingIsNoCache() {
        assertThat(Payload.forOutside(new Ring())).hasToString("Ring {\"active\":true}");
    }

    static final class Session {
        String user = "ada";
        private transient String token;

        public String getToken() {
            token = token == null ? user + "-s3cret" : token;
            return token;
        }

        public void setToken(String token) {
            this.token = token;
        }
    }

    @Test
    void norIsOneWithASetter() {
        assertThatThrownBy(() -> Payload.of(new Session())).hasMessageContainingAll("Session.token", "transient");
    }
}
