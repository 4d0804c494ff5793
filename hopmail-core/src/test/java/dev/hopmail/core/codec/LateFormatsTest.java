package dev.hopmail.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.NeedsLevel;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a later format adds, written for a cluster that has not reached it. */
public class LateFormatsTest {
    private static final int OLD = Codec.FIRST_LEVEL;
    private static final int NEXT = OLD + 1;
    private static final int LAST = OLD + 2;
    private static final Codec<Thing> THINGS = Codec.of(Thing.class);

    /** Has an alternative of each kind. */
    public sealed interface Thing {}

    /** As the old release declares {@link Grown}. */
    public record Plain(String name, Colour colour) {}

    @Tag(1)
    public record Grown(
            String name,
            @Since(NEXT) long count,
            Colour colour,
            @NeedsLevel(LAST) @Nullable Inner inner) implements Thing {}

    @Tag(2)
    @Since(NEXT)
    public record Added() implements Thing {}

    /** Only in a late component. */
    public record Inner(Colour colour) {}

    /** Grows at its end. */
    public enum Colour {
        RED,
        GREEN,
        @Since(value = NEXT, earlier = "GREEN")
        LIME,
        @Since(NEXT)
        BLUE
    }

    private final Out out = new Out(16);

    private int write(Thing thing, int highest) {
        out.clear();
        return Labelled.write(THINGS, out, thing, highest);
    }

    private Plain asOldReleaseReads() {
        assertThat(out.spoiled()).isFalse();
        return Codec.of(Plain.class).decode(new Slice(out.array(), 1, out.size() - 1), OLD);
    }

    @Test
    void aValueThatUsesNothingNewHasTheOldReleasesBytesAtEveryLevel() {
        Grown plain = new Grown("a", 0, Colour.GREEN, null);

        assertThat(write(plain, LAST)).isEqualTo(OLD);

        assertThat(asOldReleaseReads()).isEqualTo(new Plain("a", Colour.GREEN));
        assertThat(Labelled.decode(THINGS, Slice.of(out.toBytes()), OLD)).isEqualTo(plain);
    }

    @Test
    void anyOtherNamesTheLowestFormatThatHoldsIt() {
        assertLabelled(new Grown("a", 7, Colour.RED, null), NEXT);
        assertLabelled(new Grown("a", 0, Colour.LIME, null), NEXT);
        assertLabelled(new Added(), NEXT);
        assertLabelled(new Grown("a", 0, Colour.RED, new Inner(Colour.RED)), LAST);
    }

    private void assertLabelled(Thing thing, int format) {
        assertThat(write(thing, LAST)).isEqualTo(format);
        assertThat(out.toBytes()).startsWith(Labelled.MARK, format);
        assertThat(THINGS.decode(new Slice(out.array(), 2, out.size() - 2), format))
                .isEqualTo(thing);
    }

    @Test
    void belowItsFormatItLosesComponentsAndGetsStandIns() {
        assertThat(write(new Grown("a", 7, Colour.LIME, new Inner(Colour.BLUE)), OLD))
                .isEqualTo(LAST);

        assertThat(asOldReleaseReads()).isEqualTo(new Plain("a", Colour.GREEN));
    }

    @Test
    void whatHasNoOlderFormIsNeitherWrittenNorReadInAnOlderFormat() {
        for (Thing thing : List.of(new Added(), new Grown("a", 0, Colour.BLUE, null))) {
            write(thing, OLD);
            assertThat(out.spoiled()).isTrue();
        }
        assertThatThrownBy(() -> THINGS.decode(Slice.of(THINGS.encode(new Added(), NEXT)), OLD))
                .isInstanceOf(MalformedException.class);
        Codec<Inner> inner = Codec.of(Inner.class);
        assertThatThrownBy(() -> inner.decode(Slice.of(inner.encode(new Inner(Colour.BLUE), NEXT)), OLD))
                .isInstanceOf(MalformedException.class);
    }

    @Test
    void aValueThatWouldBeDroppedBreaksAnInvariant() {
        assertThatThrownBy(() -> THINGS.encode(new Grown("a", 7, Colour.RED, null), OLD))
                .hasMessageContaining("broken invariant");
    }
}
