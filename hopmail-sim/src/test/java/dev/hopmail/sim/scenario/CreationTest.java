package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Limits;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class CreationTest {
    private final Rig rig = new Rig();

    @Test
    void moreWaitingCreationsThanAClientMayAskAfterAllSucceedSoonAfterTheJamEnds() {
        rig.create("first", "host-1");
        Runnable mend = rig.drop(frame -> frame instanceof ParcelFrame.Have);
        var calls = Rig.numbered("a", 16_000).stream()
                .map(name -> rig.client.create(name, Rig.TYPE, "host-1", null))
                .toList();
        rig.runSeconds(1);
        mend.run();

        rig.runSeconds(10);
        assertThat(calls.stream()
                        .filter(call -> call.state() == Future.State.SUCCESS)
                        .count())
                .isEqualTo(16_000);
    }

    @Test
    void noViewShowsAnAgentThatHasEndedWhileItsLanesWaitToBeSwept() {
        rig.create("a", "host-1");
        rig.create("brief", "host-3");
        rig.on("write", (turn, _) -> turn.send("brief", "hello"));
        rig.send("a", "write");
        rig.awaitDiary("brief", 1);
        rig.drop(frame -> Rig.carries(frame, Body.AskMark.class));
        rig.await(rig.client.retire("brief"));
        rig.runSeconds(1);

        for (var view : List.of(
                rig.client.locate("brief"),
                rig.client.inspect("brief"),
                rig.client.read("brief"),
                rig.client.peek("brief"))) {
            assertThatThrownBy(() -> rig.await(view)).hasMessageContaining("brief has retired");
        }
    }

    @Test
    void mailBehindACreationThatLostItsNameReachesTheAgentThatHasIt() {
        rig.create("a", "host-1");
        rig.create("shared", "host-3");
        rig.on("ensure", (turn, _) -> {
            turn.create("shared", Rig.TYPE, "host-3", "first");
            turn.send("shared", "plain");
        });
        rig.send("a", "ensure");
        rig.until(() -> rig.diary("a").size() == 2 && rig.inspect("a").outbox() == 0);
        assertThat(rig.awaitDiary("shared", 1)).containsExactly("plain");
    }

    @Test
    void aCreationOfAnUnknownTypeDoesNotTakeTheNextCreationWithIt() {
        rig.create("a", "host-1");
        rig.on("try", (turn, _) -> {
            turn.create("child", "NoSuchType", "host-3", "wrong");
            turn.create("child", Rig.TYPE, "host-3", "right");
            turn.send("child", "plain");
        });
        rig.send("a", "try");
        rig.until(() -> rig.diary("a").size() == 2 && rig.inspect("a").outbox() == 0);
        assertThat(rig.awaitDiary("child", 2)).containsExactly("right", "plain");
    }

    @Test
    void aCreationsMessageIsFirstThoughOthersWaitForTheName() {
        rig.create("parent", "host-1");
        rig.create("eager", "host-5");
        rig.on("write", (turn, _) -> turn.send("child", "eager"));
        rig.on("create", (turn, _) -> turn.create("child", Rig.TYPE, "host-3", "first"));
        rig.send("eager", "write");
        rig.runSeconds(2);
        Runnable mend = rig.drop(frame -> frame instanceof Envelope envelope
                && envelope.via() == Envelope.Via.HOME
                && envelope.body() instanceof Body.Mail mail
                && mail.spawn() != null);
        rig.send("parent", "create");
        rig.until(() -> rig.inspect("eager").outbox() == 0);
        mend.run();
        rig.until(() -> rig.inspect("parent").outbox() == 0);
        assertThat(rig.awaitDiary("child", 2)).containsExactly("first", "eager");
    }

    @Test
    void aCreationKeepsItsPlaceBehindItsCreatorsWaitingMail() {
        rig.create("parent", "host-1");
        rig.on("write", (turn, _) -> turn.send("child", "earlier"));
        rig.on("create", (turn, _) -> {
            turn.send("child", "same turn");
            turn.create("child", Rig.TYPE, "host-3", "creating");
            turn.send("child", "later");
        });
        rig.send("parent", "write");
        rig.runSeconds(2);
        rig.send("parent", "create");
        rig.until(() -> rig.inspect("parent").outbox() == 0);

        assertThat(rig.awaitDiary("child", 4)).containsExactly("earlier", "same turn", "creating", "later");
        assertThat(rig.diary("parent")).containsExactly("write", "create");
    }

    @Test
    void aFailedCreationCanBeTriedAgainBehindTheMailThatFollowedIt() {
        rig.create("parent", "host-1");
        rig.on("begin", (turn, _) -> {
            turn.send("parent", "create");
            turn.send("parent", "write");
        });
        rig.on("create", (turn, _) -> turn.create("child", Rig.TYPE, "no-such-host", "first try"));
        rig.on("write", (turn, _) -> turn.send("child", "order"));
        rig.on("returned first try", (turn, _) -> {
            turn.create("child", "NoSuchType", "host-3", "second try");
            turn.send("child", "with the second");
        });
        rig.on("returned second try", (turn, _) -> turn.create("child", Rig.TYPE, "host-3", "third try"));
        rig.send("parent", "begin");
        rig.until(() -> rig.diary("parent").size() == 6 && rig.inspect("parent").outbox() == 0);

        assertThat(rig.awaitDiary("child", 2)).containsExactly("order", "third try");
        assertThat(rig.diary("parent"))
                .endsWith("returned first try", "returned second try", "returned with the second");
    }

    @Test
    void aCreatorThatKeepsFailingBehindItsOwnMailHasAnAlert() {
        rig.create("parent", "host-1");
        Rig.Reaction create = (turn, _) -> turn.create("child", Rig.TYPE, "no-such-host", "first");
        rig.on("write", (turn, _) -> turn.send("child", "earlier"));
        rig.on("returned first", (turn, _) -> turn.setTimer("again", Duration.ofSeconds(1)));
        rig.on("timer again", create);
        rig.on("create", create);
        rig.send("parent", "write");
        rig.send("parent", "create");
        rig.runSeconds(20);
        assertThat(rig.alerts()).containsExactly("unknown-receiver parent");

        rig.on("timer again", (turn, _) -> turn.create("child", Rig.TYPE, "host-3", "mended"));
        rig.until(() -> rig.inspect("parent").outbox() == 0);
        assertThat(rig.awaitDiary("child", 2)).containsExactly("earlier", "mended");
    }

    @Test
    void mailForAMissingNameHasAnAlertThoughItsSenderNeverStays() {
        rig.on("arrival", (turn, _) -> turn.setTimer("go", Duration.ofMillis(500)));
        rig.on(
                "timer go",
                (turn, _) -> turn.hop("host-" + (Integer.parseInt(turn.host().substring(5)) + 2) % 6));
        rig.on("write", (turn, _) -> turn.send("misspelt", "reset"));
        rig.create("patrol", "host-1");
        rig.send("patrol", "write");
        rig.runSeconds(3);

        int shown = 0;
        for (int look = 0; look < 100; look++) {
            rig.runSeconds(0.033);
            shown += rig.alerts().contains("unknown-receiver patrol") ? 1 : 0;
        }
        assertThat(shown).isGreaterThan(85);
        assertThat(rig.inspect("patrol").location().incarnation()).isGreaterThan(10);
    }

    @Test
    void aFailedCreationTakesOnlyItsOwnTurnsMailWithIt() {
        rig.create("parent", "host-1");
        rig.on("begin", (turn, _) -> {
            turn.send("parent", "create");
            turn.send("parent", "write");
        });
        rig.on("create", (turn, _) -> {
            turn.create("child", Rig.TYPE, "no-such-host", "first");
            turn.send("child", "same turn");
        });
        rig.on("write", (turn, _) -> turn.send("child", "next turn"));
        Runnable mend = rig.drop(frame -> Rig.carries(frame, Body.Response.class));
        rig.send("parent", "begin");
        rig.awaitDiary("parent", 3);
        rig.move("parent", "host-5");
        mend.run();

        assertThat(rig.awaitDiary("parent", 5)).endsWith("write", "returned first", "returned same turn");
        rig.create("child", "host-3");
        assertThat(rig.awaitDiary("child", 1)).containsExactly("next turn");
    }

    @Test
    void recalledMailDoesNotComeWithALaterCreationWhoseMessageIsStillFirst() {
        rig.create("parent", "host-1");
        rig.on("write", (turn, _) -> turn.send("child", "recalled"));
        rig.on("create", (turn, _) -> turn.create("child", Rig.TYPE, "host-3", "first"));
        rig.send("parent", "write");
        rig.runSeconds(1);
        Runnable mend = rig.drop(frame -> Rig.carries(frame, Body.Barred.class));
        var recalled = rig.client.recall("parent", "child", false);
        rig.runSeconds(1);
        rig.create("eager", "host-5");
        rig.on("greet", (turn, _) -> turn.send("child", "eager"));
        rig.send("eager", "greet");
        rig.send("parent", "create");
        rig.runSeconds(10);
        mend.run();
        rig.await(recalled);
        rig.until(() -> rig.inspect("parent").outbox() == 0);
        assertThat(rig.awaitDiary("child", 2)).containsExactly("first", "eager");
        assertThat(rig.diary("parent")).contains("returned recalled");
    }

    @Test
    void aCreationGetsPastAFullQueueOfItsCreatorsMail() {
        rig.create("parent", "host-1");
        rig.on(
                "fill",
                (turn, _) -> Rig.numbered("m", Limits.OUTBOX_MESSAGES).forEach(text -> turn.send("child", text)));
        rig.on("create", (turn, _) -> turn.create("child", Rig.TYPE, "host-3", "creating"));
        rig.await(rig.sender.ask("parent", "fill"));
        rig.runSeconds(1);
        rig.send("parent", "create");
        rig.until(() -> rig.inspect("parent").outbox() == 0);

        assertThat(rig.awaitDiary("child", Limits.OUTBOX_MESSAGES + 1))
                .startsWith("m0", "m1")
                .endsWith("creating");
    }
}
