package dev.hopmail.core.depot.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.mail.Lanes;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Input;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompactRecordsTest {
    private static final long MICROS = 1_800_000_000_000_000L;
    private static final List<Long> NUMBERS =
            List.of(Long.MIN_VALUE, -1L, 0L, 1L, MICROS - 5, MICROS + 5, Long.MAX_VALUE);

    private final CompactRecords layout = new CompactRecords();

    /** A leader applies the record that it made, and a follower the one that it reads, whatever a host has claimed. */
    @Test
    void everyRecordIsReadAsItWasWritten() {
        List<DepotRecord> records = new ArrayList<>(List.of(new DepotRecord.Bury("agent")));
        for (long one : NUMBERS) {
            for (long other : NUMBERS) {
                records.add(new DepotRecord.Settle(one, other));
                records.add(new DepotRecord.Forget(one, "é", other));
                records.add(new DepotRecord.Forget(one, "sender", other));
                for (Input.Kind kind : Input.Kind.values()) {
                    HostFrame.Turned turn =
                            new HostFrame.Turned(other, one, new Input(kind, "key", one), List.of(new Action.Retire()));
                    records.add(new DepotRecord.Commit(turn));
                    records.add(new DepotRecord.SaveAndCommit(turn, other, Lanes.UNVOUCHED));
                    records.add(new DepotRecord.SaveAndCommit(turn, Lanes.NONE, other));
                }
            }
        }
        In in = new In(encode(records));
        assertThat(records)
                .allSatisfy(record -> assertThat(layout.read(in, MICROS)).isEqualTo(record));
        assertThat(in.hasMore()).isFalse();
        assertThat(readInPlace(new In(encode(records)))).isEqualTo(records);
    }

    private static List<DepotRecord> readInPlace(In in) {
        List<DepotRecord> records = new ArrayList<>();
        RecordWindow window = new RecordWindow(7);
        while (in.hasMore()) {
            window.read(in, MICROS);
            for (int i = 0; i < window.size(); i++) {
                ParsedRecord record = window.record(i);
                records.add(
                        switch (record.type) {
                            case ParsedRecord.TURN ->
                                record.unsaved
                                        ? new DepotRecord.SaveAndCommit(record.frame(), record.prev, record.vouched)
                                        : new DepotRecord.Commit(record.frame());
                            case ParsedRecord.SETTLE -> new DepotRecord.Settle(record.attachment, record.seq);
                            case ParsedRecord.FORGET ->
                                new DepotRecord.Forget(
                                        record.attachment, record.key().toString(), record.seq);
                            default -> window.takeDecoded(i);
                        });
            }
        }
        return records;
    }

    @Test
    void aMessageBetweenDepotsTakesTwentyFiveBytesBesidesItsActions() {
        Input mail = new Input(Input.Kind.ENTRY, "a-123456", MICROS - 4_000);
        HostFrame.Turned turn = new HostFrame.Turned(200_000, 5_000, mail, List.of());
        assertThat(encode(List.of(
                        new DepotRecord.SaveAndCommit(turn, Lanes.NONE, Lanes.UNVOUCHED),
                        new DepotRecord.Settle(200_000, MICROS - 30_000))))
                .hasSize(25);
    }

    private byte[] encode(List<DepotRecord> records) {
        Out out = new Out(0);
        records.forEach(record -> layout.write(out, record, MICROS));
        return out.toBytes();
    }
}
