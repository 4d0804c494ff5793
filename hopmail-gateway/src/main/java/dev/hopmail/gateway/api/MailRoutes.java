package dev.hopmail.gateway.api;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.api.Traceparent;
import dev.hopmail.client.Lane;
import dev.hopmail.client.Receipt;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.gateway.http.Fields;
import dev.hopmail.gateway.http.HttpProblem;
import io.javalin.http.HandlerType;
import io.javalin.http.Header;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Lanes and the mail in them. There is no way to send without a number, so every send can be retried. */
final class MailRoutes {
    static final List<Route> ALL = List.of(
            Route.post("/v1/lanes", MailRoutes::open).takingTag(),
            Route.delete("/v1/lanes/{lane}", call -> call.finish(call.client().closeLane(lane(call)))),
            Route.send(HandlerType.PUT, "/v1/lanes/{lane}/messages/{number}", MailRoutes::send),
            Route.send(HandlerType.POST, "/v1/lanes/{lane}/messages", MailRoutes::sendBatch),
            Route.get("/v1/lanes/{lane}/messages/{number}/reply", MailRoutes::reply));

    /** The most that every language's JSON keeps exact. */
    static final long LAST_NUMBER = (1L << 53) - 1;

    record OpenLane(String id, String sender, String agent, long next) {}

    record Receipts(List<Verdict> receipts) {}

    private MailRoutes() {}

    private static void open(Call call) {
        Fields body = call.body("agent", "sender");
        long era = call.client().era().join();
        try {
            OpenLane lane = beginOpening(call, era, sender(call, body), body.text("agent"), call.ifMatch())
                    .join();
            call.context().header(Header.ETAG, EntityTags.quoted(lane.id()));
            call.answer(201, lane);
        } catch (CompletionException failure) {
            HttpProblem problem = HttpProblem.from(failure);
            if (problem.member("etag") instanceof String current) {
                call.context().header(Header.ETAG, current);
            }
            throw problem;
        }
    }

    static String sender(Call call, Fields body) {
        return Limits.checkName(
                "a sender's",
                Objects.requireNonNullElse(
                        body.optionalText("sender"), call.caller().name()));
    }

    static CompletableFuture<OpenLane> beginOpening(
            Call call, long era, String sender, String agent, @Nullable String ifMatch) {
        Limits.checkName("an agent's", agent);
        String tag = EntityTags.opaque(ifMatch);
        long replaced = tag == null ? AgentRequest.Open.VACANT : LaneId.epochOf(tag, sender, agent, era);
        // A sender that has restarted sends the very same request, and must fence. So only a key can mark a copy.
        long token = call.token(sender, agent, replaced);
        return call.client().replaceLane(sender, agent, replaced, token).thenApply(answer -> {
            if (answer instanceof AgentAnswer.Held(long epoch)) {
                String advice = "; to take it over, repeat this request with this answer's ETag in If-Match";
                throw (tag == null
                                ? HttpProblem.tagRequired("the lane of " + sender + " is open" + advice)
                                : HttpProblem.staleTag("the lane of " + sender + " no longer has that id" + advice))
                        .with("etag", EntityTags.quoted(LaneId.of(new Lane(sender, agent, epoch, 0, era))));
            }
            AgentAnswer.Opened opened = (AgentAnswer.Opened) answer;
            String id = LaneId.of(new Lane(sender, agent, opened.epoch(), opened.last(), era));
            return new OpenLane(id, sender, agent, opened.last() + 1);
        });
    }

    private static void send(Call call) {
        Lane lane = lane(call);
        long number = number(call);
        Payload payload = Payloads.read(call.body(Payloads.FIELDS));
        Receipt receipt = post(call, lane, number, payload).join();
        if (!receipt.acknowledged()) {
            throw Verdict.problemOf(receipt).with("number", number);
        }
        call.answer(receipt.status() == Receipt.Status.SAVED ? 201 : 200, Verdict.of(number, receipt));
    }

    private static void sendBatch(Call call) {
        call.answer(beginBatch(call, lane(call), call.body("first", "messages")).join());
    }

    /** A batch fits the lane's window, so that all of it can still be recognised when it is retried. */
    static CompletableFuture<Receipts> beginBatch(Call call, Lane lane, Fields batch) {
        long first = batch.integer("first");
        batch.require(first >= 1 && first <= LAST_NUMBER, "first", "from 1 to " + LAST_NUMBER);
        List<Fields> messages = batch.objects("messages", Payloads.FIELDS);
        batch.require(
                !messages.isEmpty() && messages.size() <= Limits.LANE_WINDOW,
                "messages",
                "a list of 1 to " + Limits.LANE_WINDOW + " messages, not " + messages.size());
        List<CompletableFuture<Receipt>> receipts = new ArrayList<>();
        for (Payload payload : messages.stream().map(Payloads::read).toList()) {
            receipts.add(post(call, lane, first + receipts.size(), payload));
        }
        return CompletableFuture.allOf(receipts.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> acknowledged(
                        first, receipts.stream().map(CompletableFuture::join).toList()));
    }

    /** Throws the problem of the first message that is not acknowledged. */
    private static Receipts acknowledged(long first, List<Receipt> receipts) {
        List<Verdict> verdicts = IntStream.range(0, receipts.size())
                .mapToObj(i -> Verdict.of(first + i, receipts.get(i)))
                .toList();
        for (int i = 0; i < receipts.size(); i++) {
            if (!receipts.get(i).acknowledged()) {
                throw Verdict.problemOf(receipts.get(i))
                        .with("number", first + i)
                        .with("receipts", verdicts);
            }
        }
        return new Receipts(verdicts);
    }

    private static CompletableFuture<Receipt> post(Call call, Lane lane, long number, Payload payload) {
        String traceparent = Traceparent.orNull(call.context().header("traceparent"));
        return call.client().post(lane, number, payload, traceparent).exceptionally(Receipt::of);
    }

    private static void reply(Call call) {
        call.await(call.client().awaitReply(lane(call), number(call)), reply -> Payloads.bytes(reply.orElse(null)))
                .ifPresentOrElse(
                        reply -> call.answer(Payloads.write(reply)),
                        () -> call.context().status(204));
    }

    private static Lane lane(Call call) {
        return lane(call, call.context().pathParam("lane"));
    }

    static Lane lane(Call call, String id) {
        Lane lane = LaneId.parse(id);
        // A client checks no era for such a lane, and a restored cluster gives its epoch out again.
        boolean ended = lane.era() == 0
                && !call.client().topology().join().map().restores().isEmpty();
        return ended ? new Lane(lane.sender(), lane.agent(), lane.epoch(), 0, -1) : lane;
    }

    private static long number(Call call) {
        return call.pathNumber("number", 1, LAST_NUMBER);
    }
}
