package dev.hopmail.gateway.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.hopmail.api.Limits;
import dev.hopmail.api.Traceparent;
import dev.hopmail.client.IsoTime;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.client.SourceRecord;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.client.SourceWriters;
import dev.hopmail.core.client.SourceWriters.Following;
import dev.hopmail.core.cluster.CreationGrant;
import dev.hopmail.core.source.SourceMark;
import dev.hopmail.gateway.http.Fields;
import dev.hopmail.runtime.operate.Operator;
import io.javalin.http.HandlerType;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Mail under a source's own positions, and the grants by which it creates agents. */
final class SourceRoutes {
    static final List<Route> ALL = List.of(
            Route.get(
                    "/v1/era",
                    call -> call.answer(Map.of("era", call.client().era().join()))),
            Route.send(HandlerType.POST, "/v1/mail", SourceRoutes::send),
            Route.get(
                    "/v1/agents/{agent}/sources",
                    call -> call.answer(Map.of(
                            "sources", call.client().sources(call.agent()).join()))),
            Route.order("/v1/agents/{agent}/forget-sources", SourceRoutes::forget),
            Route.get(
                    "/v1/grants",
                    call -> call.answer(
                            Map.of("grants", new Operator(call.client()).map().grants()))),
            Route.order("/v1/grants/allow", call -> allow(call, true)),
            Route.order("/v1/grants/remove", call -> allow(call, false)));

    private static final int MOST_MESSAGES = 1_000;
    private static final List<String> FIELDS = Stream.concat(
                    Stream.of("agent", "position", "after", "time"), Payloads.FIELDS.stream())
            .toList();

    /** As a {@link Verdict}. {@code retry} says that the record must be sent again before any later one. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record RecordReceipt(
            String agent,
            long position,
            Verdict.Outcome outcome,
            @Nullable Boolean retry,
            @Nullable Long missed,
            @Nullable String code,
            @Nullable String detail) {
        static RecordReceipt of(SourceRecord record, Receipt receipt) {
            Verdict verdict = Verdict.of(record.position(), receipt);
            return new RecordReceipt(
                    record.agent(),
                    record.position(),
                    verdict.outcome(),
                    receipt.acknowledged() ? null : needsRetry(receipt),
                    receipt.missed() == 0 ? null : receipt.missed(),
                    verdict.code(),
                    receipt.detail().isEmpty() ? null : receipt.detail());
        }
    }

    private SourceRoutes() {}

    private static void send(Call call) {
        Fields body =
                call.body("source", "era", "neverRestarts", "boot", "epoch", "countsFrom", "createAs", "messages");
        body.require(
                body.has("era"),
                "era",
                "the era that is stored with the source's offset, or for a new source that of GET /v1/era");
        SourceWriters.Handle plain =
                declared(call.client().separateSources().open(body.text("source"), body.integer("era")), body);
        SourceWriters.Handle source = body.has("createAs") ? plain.creating(body.text("createAs")) : plain;
        List<Fields> messages = body.objects("messages", FIELDS);
        body.require(
                !messages.isEmpty() && messages.size() <= MOST_MESSAGES,
                "messages",
                "a list of 1 to " + MOST_MESSAGES + " messages, not " + messages.size());
        String traceparent = Traceparent.orNull(call.context().header("traceparent"));
        List<Following> posted =
                messages.stream().map(message -> read(message, traceparent)).toList();
        // An invalid record is never sent, so those behind it must wait in its place.
        Map<String, Long> awaited = new HashMap<>();
        List<CompletableFuture<Receipt>> sent = source.sendTogether(posted.stream()
                .map(each ->
                        new Following(awaited.merge(each.record().agent(), each.after(), Math::max), each.record()))
                .toList());
        List<Receipt> receipts = sent.stream().map(CompletableFuture::join).toList();
        List<RecordReceipt> told = IntStream.range(0, receipts.size())
                .mapToObj(i -> RecordReceipt.of(posted.get(i).record(), receipts.get(i)))
                .toList();
        // An unsettled record comes before a dead letter, so that the problem's "retry" holds for the whole request.
        Optional<Receipt> failed =
                receipts.stream().filter(receipt -> !receipt.acknowledged()).min(Comparator.comparing(Source::settles));
        if (failed.isPresent()) {
            throw Verdict.problemOf(failed.get())
                    .with("retry", needsRetry(failed.get()))
                    .with("receipts", told);
        }
        call.answer(Map.of("receipts", told));
    }

    private static SourceWriters.Handle declared(SourceWriters.Handle plain, Fields body) {
        boolean neverRestarts = body.has("neverRestarts") && body.bool("neverRestarts");
        body.require(!body.has("boot") || !body.has("epoch"), "epoch", "left out if there is a boot");
        body.require(
                !neverRestarts || !(body.has("boot") || body.has("epoch")),
                "neverRestarts",
                "left out if there is a boot or an epoch");
        SourceWriters.Handle source = body.has("countsFrom") ? plain.counting(body.integer("countsFrom")) : plain;
        if (body.has("boot")) {
            return source.boot(body.text("boot"));
        } else if (body.has("epoch")) {
            return source.epoch(body.integer("epoch"));
        }
        return neverRestarts ? source.neverRestarts() : source;
    }

    private static boolean needsRetry(Receipt receipt) {
        return !Source.settles(receipt) && receipt.problem() != Problem.WENT_BACK;
    }

    private static Following read(Fields message, @Nullable String traceparent) {
        long position = message.integer("position");
        message.require(
                position >= 0 && position <= MailRoutes.LAST_NUMBER, "position", "from 0 to " + MailRoutes.LAST_NUMBER);
        long after = message.has("after") ? message.integer("after") : SourceMark.NONE;
        message.require(
                message.names("after") && after < position,
                "after",
                "the lower position of this agent's previous record if that is unsettled and in another request, or else null");
        String agent = Limits.checkName("an agent's", message.text("agent"));
        return new Following(
                after, new SourceRecord(agent, position, time(message), Payloads.read(message), traceparent));
    }

    private static @Nullable Instant time(Fields message) {
        return message.has("time") ? IsoTime.parse(message.text("time")) : null;
    }

    private static void forget(Call call) {
        Fields body = call.body("source", "acceptRepeats");
        String source = Limits.checkName("a source's", body.text("source"));
        boolean wholly = body.has("acceptRepeats") && body.bool("acceptRepeats");
        call.finish(call.order(wholly ? AgentRequest.Verb.FORGET_SOURCES : AgentRequest.Verb.RESTART_SOURCES, source));
    }

    private static void allow(Call call, boolean allowed) {
        Fields body = call.body("sender", "type", "prefix", "source");
        body.require(
                !body.has("source") || !(body.has("type") || body.has("prefix")),
                "source",
                "left out if there is a type or a prefix");
        CreationGrant grant = body.has("source")
                ? CreationGrant.ofSource(body.text("sender"), body.text("source"))
                : new CreationGrant(body.text("sender"), body.text("type"), body.text("prefix"));
        call.operator(grant).allow(grant, allowed);
        call.context().status(204);
    }
}
