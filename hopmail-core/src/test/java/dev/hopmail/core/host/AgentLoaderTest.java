package dev.hopmail.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.node.BytePool;
import dev.hopmail.core.parcel.Pieces;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Caution;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Memory;
import dev.hopmail.core.uplink.WorkingCopy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AgentLoaderTest {
    private final List<Runnable> apart = new ArrayList<>();
    private final List<HostFrame> sent = new ArrayList<>();
    private final Map<Long, List<DepotFrame>> loaded = new HashMap<>();
    private final Handlers handlers = new Handlers() {
        @Override
        public void execute(Runnable task) {
            apart.add(task);
        }

        @Override
        public long heapBytes() {
            return 16 << 20;
        }
    };
    private final BytePool pool = AgentLoader.poolOf(handlers);
    private final BytePool.Account turns = pool.account("turns");
    private final AgentLoader loader = new AgentLoader(
            Runnable::run, handlers, sent::add, (guest, frames) -> loaded.put(guest.attachment, frames), pool);

    private void load(long attachment, int keys) {
        piecesOf(attachment, keys).forEach(loader::take);
    }

    private static List<DepotFrame.Load> piecesOf(long attachment, int keys) {
        return piecesOf(attachment, keys, 0);
    }

    private static List<DepotFrame.Load> piecesOf(long attachment, int keys, int timers) {
        Map<String, Slice> values = new HashMap<>();
        for (int i = 0; i < keys; i++) {
            values.put("meter-" + i, Slice.of(new byte[1]));
        }
        Memory.Parts memory = new Memory.Parts(
                values,
                IntStream.range(0, timers)
                        .mapToObj(i -> new Action.SetTimer("t" + i, 1, Payload.EMPTY, null))
                        .toList());
        WorkingCopy copy =
                new WorkingCopy("a", "A", 1, 0, memory, null, 0, 0, false, Caution.NONE, "host", false, false, null);
        Pieces pieces = new Pieces(WorkingCopy.class, copy, 0, 128 << 10);
        return IntStream.range(0, pieces.count())
                .mapToObj(i -> new DepotFrame.Load(attachment, pieces.bytes(), pieces.slice(i)))
                .toList();
    }

    @Test
    void aLargeCopyIsDecodedApartAndItsFramesWait() {
        load(1, 20_000);
        DepotFrame hold = new DepotFrame.HoldTimers(1, true);

        assertThat(loaded).isEmpty();
        assertThat(loader.defers(1, hold)).isTrue();

        apart.removeFirst().run();
        assertThat(loaded).containsEntry(1L, List.of(hold));
    }

    @Test
    void oneThatIsEvictedMeanwhileIsNoGuestAndTakesNoRoom() {
        load(1, 20_000);
        loader.evict(1);
        apart.removeFirst().run();
        load(2, 20_000);
        apart.removeFirst().run();

        assertThat(loaded).containsOnlyKeys(2L);
    }

    @Test
    void copiesThatFitWaitAtTheirDepotForTheRoomOfTurnsUnderWay() {
        turns.add(16 << 20);
        load(1, 20_000);
        load(2, 1);
        load(3, 1);
        loader.evict(3);
        loader.proceed();
        assertThat(loader.usedBytes()).isZero();
        assertThat(sent).isNotEmpty().allMatch(HostFrame.TookPiece.class::isInstance);
        sent.clear();
        assertThat(apart).isEmpty();
        assertThat(loaded).isEmpty();

        turns.add(-turns.held());
        loader.proceed();
        assertThat(sent).containsExactly(new HostFrame.Reload(1), new HostFrame.Reload(2));
        load(4, 20_000);
        load(5, 1);
        apart.forEach(Runnable::run);

        assertThat(loaded).containsOnlyKeys(4L, 5L);
        assertThat(sent).noneMatch(HostFrame.NoRoom.class::isInstance);
    }

    @Test
    void aCopyThatOnlyAnotherLoadIsInTheWayOfWaitsForIt() {
        load(1, 15_000);
        load(2, 15_000);
        loader.proceed();
        assertThat(sent).allMatch(HostFrame.TookPiece.class::isInstance);

        apart.removeFirst().run();
        loader.proceed();
        assertThat(sent).endsWith(new HostFrame.Reload(2));
        loader.evict(2);
        load(3, 15_000);
        apart.removeFirst().run();
        assertThat(loaded).containsOnlyKeys(1L, 3L);

        load(4, 15_000);
        assertThat(sent).endsWith(new HostFrame.NoRoom(4));
    }

    @Test
    void roomForItsKeysIsKeptHoweverSlowlyACopyComesButNotForOneThatIsEvicted() {
        turns.add(14 << 20);
        load(1, 20_000);
        turns.add(-turns.held());
        loader.proceed();
        loader.evict(1);
        loader.take(piecesOf(2, 20_000).getFirst());

        IntStream.range(0, 20).forEach(_ -> loader.beat());
        loader.proceed();
        assertThat(loader.awaitedBytes()).isPositive();

        loader.evict(2);
        IntStream.range(0, 20).forEach(_ -> loader.beat());
        loader.proceed();
        assertThat(loader.awaitedBytes()).isZero();
    }

    @Test
    void itsTimersCountTowardItsSize() {
        piecesOf(1, 3, 20_000).forEach(loader::take);
        piecesOf(2, 3, 5_000).forEach(loader::take);
        apart.forEach(Runnable::run);

        assertThat(sent).containsOnlyOnce(new HostFrame.NoRoom(1));
        assertThat(loaded).containsOnlyKeys(2L);
    }

    @Test
    void itsKeysCountTowardItsSize() {
        load(1, 50_000);

        assertThat(sent).containsOnlyOnce(new HostFrame.NoRoom(1));
        assertThat(apart).isEmpty();
    }
}
