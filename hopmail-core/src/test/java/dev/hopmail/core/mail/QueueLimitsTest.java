package dev.hopmail.core.mail;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import dev.hopmail.core.store.Name;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** The counts that docs/promises.md gives, for messages too small to reach a limit on bytes. */
class QueueLimitsTest {
    private final MailHeader agent = new MailHeader("sender", new MailStore()) {};
    private final Mailbox mailbox = agent.mailbox();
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
        mailbox.takeOldestFrom(Name.of("sender"));
        assertThat(mailbox.full()).isFalse();
    }

    @Test
    void aStrandIsBackloggedUntilAMessageIsSettled() {
        Runnable send =
                () -> agent.outbox().add(Name.of("receiver"), sent + 1, 0, EncodedContent.of(letter().content()), null);
        send.run();
        ReceiverQueue queue = Objects.requireNonNull(agent.outbox().queueFor("receiver"));
        assertThat(sentUntil(queue::backlogged, send)).isEqualTo(1_000);
        agent.outbox().settle(queue, 1);
        assertThat(queue.backlogged()).isFalse();
    }

    @Test
    void anOutboxCountsItsBackloggedQueuesAlsoAmongListedLetters() {
        Outbox outbox = agent.outbox();
        Content half = new Content(new Payload("", new byte[ReceiverQueue.BACKLOG_BYTES / 2]), null);
        for (String receiver : new String[] {"first", "second", "first", "second"}) {
            assertThat(outbox.backlogged()).isEqualTo(sent == 3);
            outbox.add(Name.of(receiver), ++sent, 0, EncodedContent.of(half), null);
        }
        outbox.settle(Objects.requireNonNull(outbox.queueFor("first")), 1);
        assertThat(outbox.backlogged()).isTrue();
        outbox.recall(Objects.requireNonNull(outbox.queueFor("second")), 4, 4, _ -> {});
        assertThat(outbox.backlogged()).isFalse();
    }
}
