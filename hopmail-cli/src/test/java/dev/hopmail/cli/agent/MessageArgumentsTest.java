package dev.hopmail.cli.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class MessageArgumentsTest {
    private final MessageArguments arguments = new MessageArguments();

    @Test
    void bytesThatTheLocaleCouldNotReadAreRefused() throws IOException {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> arguments.payload("Note", "\"B\uFFFDziers\""))
                .withMessageContaining("encoding");
        assertThat(arguments.payload("Note", "\"\\uFFFD\"").bytes()).isNotEmpty();
    }

    @Test
    void aKindMayHaveTypeArgumentsButIsNoJson() throws IOException {
        assertThat(arguments.payload("List<Open>", "[]").kind()).isEqualTo("List<Open>");
        assertThat(arguments.payload("int[]", "[]").kind()).isEqualTo("int[]");
        assertThatIllegalArgumentException().isThrownBy(() -> arguments.payload("[1]", null));
        assertThatIllegalArgumentException().isThrownBy(() -> arguments.payload("{}", null));
    }
}
