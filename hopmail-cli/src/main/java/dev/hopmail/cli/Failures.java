package dev.hopmail.cli;

import dev.hopmail.client.HopmailException;
import dev.hopmail.runtime.cluster.Durations;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;

/**
 * How every command reports a failure: one line that names the cause, and a stack trace only for a bug. A command just
 * throws. Bad input ({@link IllegalArgumentException}) exits with 2, and a refusal or an I/O error with 1.
 */
public final class Failures {
    private static final int FILE_TYPE = 0xF000;
    private static final int PIPE = 0x1000;

    private Failures() {}

    /** Sets a parser up to report failures this way, and returns it. */
    public static CommandLine reportedBy(CommandLine line) {
        // A message or a name may start with @, which picocli would take for a file of arguments.
        return line.setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Duration.class, Failures::duration)
                .setExecutionStrategy(Failures::runAndCheckOutput)
                .setParameterExceptionHandler((problem, _) -> badUsage(problem))
                .setExecutionExceptionHandler((failure, command, _) -> report(failure, command.getErr()));
    }

    /** Writers hide their errors, so a short file would pass for the whole. */
    private static int runAndCheckOutput(CommandLine.ParseResult parsed) {
        CommandLine line = parsed.asCommandLineList().getLast();
        try {
            IgnoredSettings.refuseIn(System.getenv());
            IgnoredSettings.refuseIn(parsed);
        } catch (IllegalArgumentException e) {
            return report(e, line.getErr());
        }
        int status = new CommandLine.RunLast().execute(parsed);
        if (status == 0 && (line.getOut().checkError() || System.out.checkError()) && !writesToPipe()) {
            return report(
                    new IOException("the command has run, but some of its output could not be written"), line.getErr());
        }
        return status;
    }

    /** A pipe fails only once its reader has left, as {@code head} does, and that one has its own exit code. */
    private static boolean writesToPipe() {
        try {
            return ((int) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode") & FILE_TYPE) == PIPE;
        } catch (IOException | UnsupportedOperationException _) {
            return false;
        }
    }

    private static Duration duration(String text) {
        try {
            return Durations.parse(text);
        } catch (IllegalArgumentException e) {
            throw new CommandLine.TypeConversionException(e.getMessage());
        }
    }

    private static int badUsage(CommandLine.ParameterException problem) {
        CommandLine command = problem.getCommandLine();
        PrintWriter err = command.getErr();
        if (String.valueOf(problem.getMessage()).startsWith("Missing required subcommand")) {
            command.usage(err);
            return 2;
        }
        err.println("hopmail: " + problem.getMessage());
        CommandLine.UnmatchedArgumentException.printSuggestions(problem, err);
        err.println("See: " + command.getCommandSpec().qualifiedName() + " --help");
        return 2;
    }

    private static int report(Throwable failure, PrintWriter err) {
        Throwable cause = unwrap(failure);
        err.println("hopmail: " + Table.printable(describe(cause)));
        if (!(cause instanceof IllegalArgumentException
                || cause instanceof HopmailException
                || cause instanceof IOException)) {
            cause.printStackTrace(err);
        }
        err.flush();
        return cause instanceof IllegalArgumentException ? 2 : 1;
    }

    /** What a future or a stream was wrapping. */
    public static Throwable unwrap(Throwable failure) {
        boolean wrapper = failure instanceof CompletionException
                || failure instanceof ExecutionException
                || failure instanceof UncheckedIOException;
        Throwable cause = failure.getCause();
        return wrapper && cause != null ? unwrap(cause) : failure;
    }

    public static String describe(Throwable failure) {
        return switch (unwrap(failure)) {
            case NoSuchFileException missing -> missing.getFile() + " does not exist";
            case AccessDeniedException denied -> "no permission to use " + denied.getFile();
            case FileAlreadyExistsException exists -> exists.getFile() + " exists already";
            case Throwable other -> Objects.requireNonNullElse(other.getMessage(), other.toString());
        };
    }
}
