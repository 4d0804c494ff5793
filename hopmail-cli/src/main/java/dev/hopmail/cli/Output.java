package dev.hopmail.cli;

import java.io.PrintWriter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.json.JsonMapper;

/** A mixin for commands that print tables for people, or JSON for scripts. */
public final class Output {
    @Spec(Spec.Target.MIXEE)
    @SuppressWarnings("NullAway.Init")
    private CommandSpec command;

    @Option(names = "--json", description = "Print JSON instead of text.")
    private boolean json;

    public boolean json() {
        return json;
    }

    public PrintWriter out() {
        return command.commandLine().getOut();
    }

    /** Prints the value as one line of JSON with {@code --json}, and otherwise runs {@code forPeople}. */
    public void print(Object value, Runnable forPeople) {
        if (json) {
            out().println(Json.MAPPER.writeValueAsString(value));
        } else {
            forPeople.run();
        }
        out().flush();
    }

    /** Prints the value with {@code --json}, and otherwise the line. */
    public void print(Object value, String line) {
        print(value, () -> line(line));
    }

    /** Prints a line, with control characters made harmless. */
    public void line(String text) {
        out().println(Table.printable(text));
    }

    /** Tells of long work on standard error, which keeps standard output fit for scripts. */
    public void progress(String text) {
        command.commandLine().getErr().println(Table.printable(text));
    }

    /** Loads Jackson only when it is needed. */
    private static final class Json {
        static final JsonMapper MAPPER =
                JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();
    }
}
