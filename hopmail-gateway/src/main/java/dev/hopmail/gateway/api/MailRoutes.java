package dev.hopmail.gateway.api;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.api.Traceparent;
import dev.hopmail.client.Lane;
import dev.hopmail.client.Receipt;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.gateway.http.Fields;
import dev.hopmail.gateway.http.HttpProblem;
import io.javalin.http.HandlerType;
import io.javalin.http.Header;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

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

    private MailRoutes() {}

    private static void open(Call call) {
        Fields body = call.body("agent", "sender");
        String agent = Limits.checkName("an agent's", body.text("agent"));
        String sender = Objects.requireNonNullElse(
                body.optionalText("sender"), call.caller().name());
        Limits.checkName("a sender's", sender);
        String tag = EntityTags.opaque(call.ifMatch());
        long era = call.client().era().join();
        long replaced = tag == null ? AgentRequest.Open.VACANT : LaneId.epochOf(tag, sender, agent, era);
        // A sender that has restarted sends the very same request, and must fence. So only a key can mark a copy.
        long token = call.token(sender, agent, replaced);
        Answer answer =
                call.client().replaceLane(sender, agent, replaced, token).join();
        if (answer instanceof AgentAnswer.Held(long epoch)) {
            String current = EntityTags.quoted(LaneId.of(new Lane(sender, agent, epoch, 0, era)));
            call.context().header(Header.ETAG, current);
            String advice = "; to take it over, repeat this request with this answer's ETag in If-Match";
            throw (tag == null
                            ? HttpProblem.tagRequired("the lane of " + sender + " is open" + advice)
                            : HttpProblem.staleTag("the lane of " + sender + " no longer has that id" + advice))
                    .with("etag", current);
        }
        AgentAnswer.Opened opened = (AgentAnswer.Opened) answer;
        String id = LaneId.of(new Lane(sender, agent, opened.epoch(), opened.last(), era));
        call.context().header(Header.ETAG, EntityTags.quoted(id));
        call.answer(201, new OpenLane(id, sender, agent, opened.last() + 1));
    }

    private static void send(Call call) {
        Lane lane = lane(call);
        long number = number(call);
        Payload payload = Payloads.read(call.body(Payloads.FIELDS));
        Receipt receipt = post(call, lane, number, List.of(payload)).getFirst();
        if (!receipt.acknowledged()) {
            throw Verdict.problemOf(receipt).with("number", number);
        }
        call.answer(receipt.status() == Receipt.Status.SAVED ? 201 : 200, Verdict.of(number, receipt));
    }

    /** A batch fits the lane's window, so that all of it can still be recognised when it is retried. */
    private static void sendBatch(Call call) {
        Lane lane = lane(call);
        Fields body = call.body("first", "messages");
        long first = body.integer("first");
        body.require(first >= 1 && first <= LAST_NUMBER, "first", "from 1 to " + LAST_NUMBER);
        List<Fields> messages = body.objects("messages", Payloads.FIELDS);
        body.require(
                !messages.isEmpty() && messages.size() <= Limits.LANE_WINDOW,
                "messages",
                "a list of 1 to " + Limits.LANE_WINDOW + " messages, not " + messages.size());
        List<Receipt> receipts =
                post(call, lane, first, messages.stream().map(Payloads::read).toList());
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
        call.answer(Map.of("receipts", verdicts));
    }

    private static List<Receipt> post(Call call, Lane lane, long first, List<Payload> payloads) {
        String traceparent = Traceparent.orNull(call.context().header("traceparent"));
        List<CompletableFuture<Receipt>> receipts = new ArrayList<>();
        for (Payload payload : payloads) {
            receipts.add(call.client()
                    .post(lane, first + receipts.size(), payload, traceparent)
                    .exceptionally(Receipt::of));
        }
        return receipts.stream().map(CompletableFuture::join).toList();
    }

    private static void reply(Call call) {
        call.await(call.client().awaitReply(lane(call), number(call)), reply -> Payloads.bytes(reply.orElse(null)))
                .ifPresentOrElse(
                        reply -> call.answer(Payloads.write(reply)),
                        () -> call.context().status(204));
    }

    private static Lane lane(Call call) {
        Lane lane = LaneId.parse(call.context().pathParam("lane"));
        // A client checks no era for such a lane, and a restored cluster gives its epoch out again.
        boolean ended = lane.era() == 0
                && !call.client().topology().join().map().restores().isEmpty();
        return ended ? new Lane(lane.sender(), lane.agent(), lane.epoch(), 0, -1) : lane;
    }

    private static long number(Call call) {
        return call.pathNumber("number", 1, LAST_NUMBER);
    }
}
