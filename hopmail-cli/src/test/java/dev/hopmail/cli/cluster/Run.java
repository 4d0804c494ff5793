package dev.hopmail.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;

/** What one {@code hopmail} command, run in this process, printed and exited with. */
record Run(int status, String out, String err) {
    static Run in(Path folder, String... words) {
        String[] args = Stream.concat(Stream.of(words), Stream.of("--dir", folder.toString()))
                .toArray(String[]::new);
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int status = Main.commandLine(args)
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(args);
        return new Run(status, out.toString(), err.toString());
    }

    /** Its output, given that it succeeded. */
    String succeeded() {
        assertThat(status).as("%s%s", out, err).isZero();
        return out;
    }

    /** Its complaint, given that it failed without a stack trace. */
    String failed() {
        assertThat(status).as(out).isNotZero();
        assertThat(err).doesNotContain("\tat ");
        return err;
    }
}
