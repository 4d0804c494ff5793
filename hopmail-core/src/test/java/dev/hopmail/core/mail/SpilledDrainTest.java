package dev.hopmail.core.mail;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.store.MemorySpill;
import dev.hopmail.core.store.Name;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** More spilled mailboxes drain in turn than the cache has runs, as when a host returns after a long outage. */
class SpilledDrainTest {
    private static final int MAILBOXES = 400;
    private static final int LETTERS = 200;
    private static final long CACHE_BYTES = 2 << 20;

    private final MemorySpill disk = new MemorySpill();
    private final MailStore store = new MailStore(disk.disk(SpillDisk.Sizes.withCache(CACHE_BYTES)), 0);

    @Test
    void oneReadServesSeveralLettersWithinTheCache() {
        List<Mailbox> mailboxes = IntStream.range(0, MAILBOXES)
                .mapToObj(i -> new MailHeader("agent-" + i, store) {}.mailbox())
                .toList();
        Content content = new Content(new Payload("Kind", new byte[256]), null);
        for (int seq = 1; seq <= LETTERS; seq++) {
            for (Mailbox mailbox : mailboxes) {
                mailbox.add(new Entry.Letter("sender", seq, seq, content));
                store.spiller.relieve();
            }
        }
        assertThat(store.spiller.spilledBytes()).isGreaterThan(8 * CACHE_BYTES);
        long readsBefore = disk.reads();

        for (int seq = 1; seq <= LETTERS; seq++) {
            for (Mailbox mailbox : mailboxes) {
                StoredEntry taken = mailbox.takeOldestFrom(Name.of("sender"));
                assertThat(taken.seq()).isEqualTo(seq);
                mailbox.release(taken);
            }
            assertThat(store.spiller.loadedBytes).isLessThan(CACHE_BYTES);
        }

        assertThat(disk.reads() - readsBefore).isLessThan(MAILBOXES * LETTERS / 4);
    }
}
