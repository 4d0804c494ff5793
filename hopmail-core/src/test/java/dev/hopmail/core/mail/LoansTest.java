package dev.hopmail.core.mail;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import dev.hopmail.core.codec.Codec;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class LoansTest {
    private static final Content SENT = new Content(new Payload("Kind", new byte[] {1, 2, 3}), "trace");

    private final Loans loans = new Loans();
    private final byte[] entry = Codec.of(Content.class).encode(SENT);

    private Content borrow() {
        return loans.borrow(entry, 0, entry.length);
    }

    private void applyATerm() {
        for (long applied = 0; applied < 2 * Loans.TERM_BYTES; applied += 10_000) {
            loans.applied(10_000);
        }
    }

    @Test
    void aLetterThatStaysLetsGoOfItsEntry() {
        borrow().release();
        Content staying = borrow();
        borrow().release();
        assertThat(staying.footprint()).isEqualTo(SENT.footprint());
        applyATerm();

        Arrays.fill(entry, (byte) 0);
        assertThat(staying).isEqualTo(SENT);
    }

    @Test
    void aReleasedLetterCanStillBeRead() {
        Content released = borrow();
        released.release();
        applyATerm();
        assertThat(released).isEqualTo(SENT);
    }
}
