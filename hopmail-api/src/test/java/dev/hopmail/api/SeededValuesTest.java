package dev.hopmail.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random values of the types whose writes are not read back, judged by the JDK's own {@code equals}. */
class SeededValuesTest {
    private static final int SEEDS = Integer.getInteger("seeds", 1_000);
    private static final List<String> ZONES =
            ZoneId.getAvailableZoneIds().stream().sorted().toList();
    private static final String CHARS = "a0 \"\\/\0\n\u007f\u00e9\u2028\ufeff\uffff\ud83d\ude00";
    private static final List<Double> EDGES = List.of(
            Double.NaN, Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY, -0.0, 0.0, Double.MIN_VALUE, (double)
                    Float.MAX_VALUE);

    enum Phase {
        A,
        B {
            @Override
            public String toString() {
                return "";
            }
        },
        C {
            @Override
            public String toString() {
                return "1";
            }
        }
    }

    record Numbers(
            byte b,
            short s,
            int i,
            long l,
            float f,
            double d,
            Float boxed,
            BigDecimal decimal,
            BigInteger big,
            boolean z) {}

    record Texts(char c, Character boxed, String text, UUID id, Phase phase, Optional<String> maybe) {}

    record Times(
            Instant instant,
            LocalDate date,
            LocalTime time,
            LocalDateTime local,
            OffsetDateTime offset,
            ZonedDateTime zoned,
            Duration duration,
            Period period) {}

    record Keys(
            Map<Long, String> longs,
            Map<Integer, Phase> ints,
            Map<UUID, Double> ids,
            Map<LocalDate, Long> days,
            Map<Instant, Long> instants,
            Map<Phase, Set<Long>> phases) {}

    sealed interface Tree {}

    // The reader must hold some of these back until it has met their class's name.
    record Leaf(Numbers numbers, Texts texts, Times times) implements Tree {}

    record Branch(List<Tree> children, Optional<Tree> spare, Set<List<Texts>> sets) implements Tree {}

    @ParameterizedTest
    @ValueSource(classes = {Numbers.class, Texts.class, Times.class, Keys.class, Tree.class})
    <T> void everyValueComesBackEqual(Class<T> type) throws ReflectiveOperationException {
        StateKey<T> key = StateKey.of("key", type);
        for (int seed = 0; seed < SEEDS; seed++) {
            T value = type.cast(any(type, new SplittableRandom(seed), 0));
            assertThat(key.decode(key.encode(value))).as("seed %d", seed).isEqualTo(value);
            assertThat(Payload.of(value).as(type)).as("seed %d", seed).isEqualTo(value);
        }
    }

    private static Object orNull(Type type, SplittableRandom random, int depth) throws ReflectiveOperationException {
        return type instanceof Class<?> plain && !plain.isPrimitive() && random.nextInt(10) == 0
                ? null
                : any(type, random, depth);
    }

    private static Object any(Type type, SplittableRandom random, int depth) throws ReflectiveOperationException {
        if (type instanceof ParameterizedType generic) {
            Type[] arguments = generic.getActualTypeArguments();
            Map<Object, Object> entries = new LinkedHashMap<>();
            for (int n = depth > 4 ? 0 : random.nextInt(3); n > 0; n--) {
                entries.put(
                        any(arguments[0], random, depth + 1),
                        arguments.length == 1 ? null : orNull(arguments[1], random, depth + 1));
            }
            return switch (((Class<?>) generic.getRawType()).getSimpleName()) {
                case "Map" -> entries;
                case "Set" -> entries.keySet();
                case "List" -> List.copyOf(entries.keySet());
                default -> entries.keySet().stream().findFirst();
            };
        }
        Class<?> plain = (Class<?>) type;
        if (plain.isEnum()) {
            return pick(List.of(plain.getEnumConstants()), random);
        } else if (plain.isSealed()) {
            return any(pick(List.of(plain.getPermittedSubclasses()), random), random, depth);
        } else if (!plain.isRecord()) {
            return scalar(plain.getSimpleName(), random);
        }
        List<Object> components = new ArrayList<>();
        for (RecordComponent component : plain.getRecordComponents()) {
            components.add(orNull(component.getGenericType(), random, depth + 1));
        }
        return plain.getDeclaredConstructors()[0].newInstance(components.toArray());
    }

    private static Object scalar(String type, SplittableRandom random) {
        long number = random.nextLong() >> random.nextInt(64);
        LocalDateTime local = random.nextInt(20) == 0
                ? pick(List.of(LocalDateTime.MIN, LocalDateTime.MAX), random)
                : LocalDateTime.ofEpochSecond(
                        number % 30_000_000_000_000_000L,
                        random.nextInt(2) * random.nextInt(1_000_000_000),
                        ZoneOffset.UTC);
        ZoneOffset offset = ZoneOffset.ofTotalSeconds(random.nextInt(-18, 19) * pick(List.of(3600, 900, 7), random));
        boolean edge = random.nextInt(4) == 0;
        return switch (type) {
            case "boolean" -> edge;
            case "byte" -> (byte) number;
            case "short" -> (short) number;
            case "int", "Integer" -> (int) number;
            case "long", "Long" -> number;
            case "float", "Float" -> edge ? pick(EDGES, random).floatValue() : Float.intBitsToFloat(random.nextInt());
            case "double", "Double" -> edge ? pick(EDGES, random) : Double.longBitsToDouble(random.nextLong());
            case "BigInteger" -> BigInteger.valueOf(number).pow(random.nextInt(30));
            case "BigDecimal" ->
                new BigDecimal(BigInteger.valueOf(number).pow(random.nextInt(30)), random.nextInt(-400, 400));
            case "char", "Character" -> CHARS.charAt(random.nextInt(CHARS.length()));
            case "String" ->
                edge
                        ? pick(List.of("null", "NaN", " "), random)
                        : random.ints(random.nextInt(6), 0, CHARS.length())
                                .mapToObj(i -> CHARS.substring(i, i + 1))
                                .reduce("", String::concat);
            case "UUID" -> new UUID(number, random.nextLong());
            case "Instant" -> edge ? pick(List.of(Instant.MIN, Instant.MAX), random) : local.toInstant(offset);
            case "LocalDate" -> local.toLocalDate();
            case "LocalTime" -> local.toLocalTime();
            case "LocalDateTime" -> local;
            case "OffsetDateTime" -> local.atOffset(offset);
            case "ZonedDateTime" ->
                local.withYear(local.getYear() % 100_000)
                        .atZone(edge ? offset : ZoneId.of(pick(ZONES, random)))
                        .withLaterOffsetAtOverlap();
            case "Duration" -> Duration.ofSeconds(number, edge ? 0 : random.nextInt(1_000_000_000));
            case "Period" -> Period.of((int) number, random.nextInt(), random.nextInt(3));
            default -> throw new IllegalArgumentException(type);
        };
    }

    private static <T> T pick(List<T> choices, SplittableRandom random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
