package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A letter that is alone in its queue is sent with no transmission, and must fare as if it had one. */
class LoneLettersTest {
    private final Rig rig = new Rig();
    private final List<Body.Mail> sent = new ArrayList<>();

    @BeforeEach
    void createPair() {
        rig.create("s", "host-1");
        rig.create("a", "host-3");
        rig.on("one", (turn, _) -> turn.send("a", "first"));
        rig.on("two", (turn, _) -> {
            turn.send("a", "first");
            turn.send("a", "second");
        });
        rig.network.tap((_, _, frame, _) -> {
            if (frame instanceof Envelope envelope
                    && envelope.legs() == 1
                    && envelope.body() instanceof Body.Mail mail) {
                sent.add(mail);
            }
            return true;
        });
    }

    @Test
    void aSecondLetterFollowsItWithoutRepeatingIt() {
        rig.send("s", "two");
        assertThat(rig.awaitDiary("a", 2)).containsExactly("first", "second");
        assertThat(sent).hasSize(2);
        assertThat(sent.getLast().prev()).isEqualTo(sent.getFirst().seq());
        assertThat(rig.inspect("s").outbox()).isZero();
    }

    @Test
    void oneWhoseHandlerIsSlowIsSavedAndSettledWithoutItsTurn() {
        rig.allowBlocking();
        rig.on("first", (_, _) -> Fiber.sleep(World.SECOND));
        rig.send("s", "one");
        rig.runSeconds(0.3);
        assertThat(rig.inspect("s").outbox()).isZero();
        assertThat(rig.diary("a")).isEmpty();
        assertThat(rig.awaitDiary("a", 1)).containsExactly("first");
    }

    @Test
    void oneThatIsLostIsAskedAfterAndSentAgain() {
        Runnable mend = rig.drop(frame -> Rig.carries(frame, Body.Mail.class));
        rig.send("s", "one");
        rig.runSeconds(0.2);
        mend.run();
        assertThat(rig.awaitDiary("a", 1)).containsExactly("first");
        assertThat(rig.inspect("s").outbox()).isZero();
    }

    @Test
    void anAnswerInItsRoundForAnotherNumberDoesNotSettleIt() {
        rig.send("s", "one");
        rig.awaitDiary("a", 1);
        // The receiver gets an old letter in place of the new one, and acknowledges that again.
        Entry.Letter old = sent.getFirst().letter();
        rig.network.forge((_, frame) -> frame instanceof Envelope envelope && envelope.body() instanceof Body.Mail mail
                ? Envelope.of(
                        "a",
                        envelope.seek(),
                        new Body.Mail(old, mail.prev(), mail.vouched(), mail.round(), mail.origin(), null))
                : frame);
        rig.send("s", "one");
        rig.runSeconds(0.3);
        assertThat(rig.inspect("s").outbox()).isEqualTo(1);

        rig.network.forge((_, frame) -> frame);
        assertThat(rig.awaitDiary("a", 2)).containsExactly("first", "first");
    }
}
