package dev.hopmail.runtime.bundle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Agent;
import dev.hopmail.api.DeviceRead;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Message;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import dev.hopmail.core.node.Release;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApiUseTest {
    @TempDir
    Path folder;

    static final class Plain implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            turn.set(StateKey.of("k", String.class), turn.toString() + Outcome.Status.values()[0].name());
            turn.reply(new Message("", message.payload(), message.age(), Outcome.Status.UNKNOWN.toString()));
        }
    }

    static final class Rejecting implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            turn.reject("no");
        }
    }

    static final class Asking implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            turn.ask("meter", "volts", message.age()).then("measured");
        }
    }

    static final class Hooked implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {}

        @Override
        public void onFailure(Turn turn, Message message, Exception error) {}
    }

    @SuppressWarnings("deprecation")
    static final class Implying implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            turn.effect(Effect.of("rtu", "breaker", true));
            turn.read(new DeviceRead("rtu", "volts", message.payload(), null, null));
        }
    }

    static final class Declaring implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            turn.effect(Effect.at("host-1", "rtu", "breaker", true).before(turn.now()));
        }
    }

    @Test
    void aReplacedCallIsRefusedOnlyOnceTheClusterHasItsReplacement() throws IOException {
        assertThat(useOf(Implying.class, "reply").level()).isZero();
        List<ReplacedCall> calls = ReplacedCall.allIn(folder.resolve("app.jar"));

        assertThat(calls).map(ReplacedCall::name).containsExactly("Effect.of", "new DeviceRead");
        calls.forEach(call -> call.refuseAt(7, "app.jar"));
        assertThatThrownBy(() -> calls.getFirst().refuseAt(8, "app.jar"))
                .hasMessageContaining("ApiUseTest$Implying calls Effect.of")
                .hasMessageContaining("Write Effect.at(host");
    }

    @Test
    void itsReplacementNeedsThatLevel() throws IOException {
        assertThat(useOf(Declaring.class, "reply")).isEqualTo(new ApiUse(8, "Effect.at"));
        assertThat(ReplacedCall.allIn(folder.resolve("app.jar"))).isEmpty();
    }

    private ApiUse useOf(Class<?> type, String replyAs) throws IOException {
        Path classes = Files.createDirectories(folder.resolve("classes"));
        try (InputStream in = type.getResourceAsStream("ApiUseTest$" + type.getSimpleName() + ".class")) {
            String bytes = new String(in.readAllBytes(), StandardCharsets.ISO_8859_1);
            Files.writeString(classes.resolve("A.class"), bytes.replace("reply", replyAs), StandardCharsets.ISO_8859_1);
        }
        Files.writeString(classes.resolve("Damaged.class"), "no class");
        return ApiUse.newestIn(Files.write(folder.resolve("app.jar"), Jars.ofClassPath(classes)));
    }

    @Test
    void aJarNeedsOnlyTheLevelOfWhatItNames() throws IOException {
        assertThat(useOf(Plain.class, "reply").level()).isZero();
        assertThat(useOf(Rejecting.class, "reply")).isEqualTo(new ApiUse(6, "Turn.reject"));
        assertThat(useOf(Asking.class, "reply")).isEqualTo(new ApiUse(8, "Turn.ask"));
        assertThat(useOf(Hooked.class, "reply")).isEqualTo(new ApiUse(6, "Agent.onFailure"));
    }

    @Test
    void whatThisReleaseLacksIsOfALaterLevel() throws IOException {
        ApiUse use = useOf(Plain.class, "shout");

        assertThat(use.level()).isGreaterThan(Release.CURRENT.newest());
        assertThat(use.name()).startsWith("Turn.shout");
    }
}
