package dev.hopmail.core.mail;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** The counts that docs/promises.md gives, for messages too small to reach a limit on bytes. */
class QueueLimitsTest {
    private final Mailbox mailbox = new Mailbox(new Mailbox.Image(List.of(), 0, false), new MailStore());
    private long sent;

    private Entry.Letter letter() {
        return new Entry.Letter("sender", ++sent, 0, Payload.EMPTY, null);
    }

    private long sentUntil(BooleanSupplier reached, Runnable send) {
        while (!reached.getAsBoolean()) {
            send.run();
        }
        return sent;
    }

    @Test
    void aMailboxFillsAndHasRoomAgainOnceAMessageIsTaken() {
        assertThat(sentUntil(mailbox::halfFull, () -> mailbox.add(letter()))).isEqualTo(10_000);
        assertThat(sentUntil(mailbox::full, () -> mailbox.add(letter()))).isEqualTo(20_000);
        mailbox.takeOldestFrom("sender");
        assertThat(mailbox.full()).isFalse();
    }

    @Test
    void aStrandIsBackloggedUntilAMessageIsSettled() {
        ReceiverQueue queue = new ReceiverQueue("receiver");
        assertThat(sentUntil(queue::backlogged, () -> queue.add(new Outbox.Outgoing(letter(), null))))
                .isEqualTo(1_000);
        queue.removeThrough(1);
        assertThat(queue.backlogged()).isFalse();
    }
}
