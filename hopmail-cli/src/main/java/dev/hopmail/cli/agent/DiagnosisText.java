package dev.hopmail.cli.agent;

import dev.hopmail.api.Payload;
import dev.hopmail.cli.Output;
import dev.hopmail.cli.Table;
import dev.hopmail.client.Diagnosis;
import dev.hopmail.client.Failure;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A {@link Diagnosis} as the commands show it, for people and as JSON. */
record DiagnosisText(
        @Nullable FailureText failure,
        List<Diagnosis.PendingTimer> timers,
        List<Diagnosis.Receiver> receivers,
        List<CommandText> commands,
        List<SkippedText> skipped) {
    private static final int CELL_CHARS = 80;

    record Content(String kind, JsonNode value) {
        static @Nullable Content of(@Nullable Payload payload) {
            return payload == null ? null : new Content(payload.kind(), PayloadJson.of(payload));
        }

        static String text(@Nullable Content content, int bytes) {
            return content == null || bytes == 0 ? bytes + " bytes" : (content.kind + " " + content.value).strip();
        }
    }

    record FailureText(
            String id, String what, int bytes, @Nullable Content content, String error) {
        static FailureText of(Failure failure) {
            return new FailureText(
                    failure.id(), failure.what(), failure.bytes(), Content.of(failure.content()), failure.error());
        }

        void print(Output output) {
            output.line("Failure " + id + ", on " + what + ": " + Content.text(content, bytes));
            error.lines().forEach(line -> output.line("! " + line.replace("\t", "  ")));
        }
    }

    record CommandText(String effect, int bytes, @Nullable Content content) {}

    record SkippedText(FailureText failure, long micros, String operator, boolean resendable) {}

    static DiagnosisText of(Diagnosis found) {
        return new DiagnosisText(
                found.failure() == null ? null : FailureText.of(found.failure()),
                found.timers(),
                found.receivers(),
                found.commands().stream()
                        .map(each -> new CommandText(each.effect(), each.bytes(), Content.of(each.content())))
                        .toList(),
                found.skipped().stream()
                        .map(each -> new SkippedText(
                                FailureText.of(each.failure()), each.micros(), each.operator(), each.resendable()))
                        .toList());
    }

    List<Table> tables() {
        Table commandTable = new Table("EFFECT", "COMMAND");
        commands.forEach(each -> commandTable.row(each.effect(), cell(each.content(), each.bytes())));
        Table outbox = new Table("OUTBOX TO", "MESSAGES", "BYTES", "WHY IT WAITS");
        receivers.forEach(each -> outbox.row(each.name(), each.messages(), each.bytes(), each.reason()));
        Table timerTable = new Table("TIMER", "DUE");
        timers.forEach(each -> timerTable.row(each.name(), Words.time(each.dueMicros())));
        Table skips = new Table("SKIPPED", "ID", "BY", "WHAT", "CONTENT", "CAN RESEND");
        skipped.forEach(each -> skips.row(
                Words.time(each.micros()),
                each.failure().id(),
                each.operator(),
                each.failure().what(),
                cell(each.failure().content(), each.failure().bytes()),
                each.resendable() ? "yes" : "no"));
        return List.of(commandTable, outbox, timerTable, skips);
    }

    private static String cell(@Nullable Content content, int bytes) {
        return Words.shortened(Content.text(content, bytes), CELL_CHARS);
    }
}
