package dev.hopmail.core.home;

import dev.hopmail.api.Limits;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.feed.FeedAnswer;
import dev.hopmail.core.feed.FeedRequest;
import dev.hopmail.core.feed.FeedScan;
import dev.hopmail.core.feed.Feeds;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.node.FeedAddress;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.route.Place;
import dev.hopmail.core.route.RouteFrame;
import java.util.function.Consumer;

/** What a home's leader does for feeds: it takes agents' history as a mailbox takes mail, and answers readers. */
final class FeedDesk {
    private final GroupContext<HomeRecord> context;
    private final Chronicle chronicle;
    private final Feeds feeds;

    FeedDesk(GroupContext<HomeRecord> context, Chronicle chronicle, Feeds feeds) {
        this.context = context;
        this.chronicle = chronicle;
        this.feeds = feeds;
    }

    void receive(Envelope envelope) {
        Body body = envelope.body();
        if (body instanceof Body.Awaited any && !chronicle.knows(any.sender())) {
            // Only a home that has lost commits forgets a name. A gap would bring the same letter again at once.
            return;
        }
        if (body instanceof Body.Mail mail && mail.seq() > chronicle.saved(mail.sender())) {
            context.propose(new HomeRecord.Append(mail));
        } else if (body instanceof Body.Awaited repeatOrProbe) {
            context.afterCommit(() -> answer(repeatOrProbe));
        } else if (body instanceof Body.RoomRequest request) {
            // A depot that a false hint led to has turned a letter back.
            context.send(
                    request.group(),
                    new RouteFrame.Room(
                            envelope.to(),
                            request.sender(),
                            Place.UNKNOWN,
                            Limits.MAILBOX_MESSAGES,
                            Limits.QUEUE_BYTES));
        }
    }

    void finished(String agent) {
        if (chronicle.knows(agent) && chronicle.saved(agent) != Chronicle.CLOSED) {
            context.propose(new HomeRecord.CloseHistory(agent));
        }
    }

    /** Says whether that much is saved, by the committed state. */
    void answer(Body.Awaited mail) {
        Body.Verdict verdict = chronicle.saved(mail.sender()) >= mail.seq() ? Body.Verdict.SAVED : Body.Verdict.GAP;
        context.send(mail.origin().depot(), mail.answer(FeedAddress.of(mail.sender()), Place.UNKNOWN, verdict));
    }

    void call(Link link, long id, Identity caller, FeedRequest request) {
        Consumer<Answer> answer = result -> link.send(CallFrame.Return.of(id, result));
        switch (request) {
            // A deposed leader may be behind the reader, and would tell it that history has gone back.
            case FeedRequest.Read read ->
                context.confirm(() -> {
                    // A reader whose answers wait unread asks again.
                    if (link.backlogBytes() <= Link.MOST_UNREAD_ANSWER_BYTES) {
                        answer.accept(FeedScan.read(feeds.of(read.feed()), read));
                    }
                });
            case FeedRequest.Describe _ -> context.confirm(() -> answer.accept(new FeedAnswer.Sizes(feeds.sizes())));
            case FeedRequest.Keep order -> keep(order, caller, answer);
        }
    }

    /** Nothing holds history back once it is allowed, and each of a server's homes gets the same order. */
    private boolean outgrowsDisk(FeedRequest.Keep order) {
        FeedAnswer.Size size = feeds.of(order.feed()).size();
        long homes = context.topology().homes().stream()
                .filter(home -> context.topology().members(home).contains(context.server()))
                .count();
        return order.bytes() > size.head().keepBytes()
                && homes * (order.bytes() - size.bytes())
                        > context.headroom().disk().roomAbove(4);
    }

    private void keep(FeedRequest.Keep order, Identity caller, Consumer<Answer> answer) {
        String refusal = order.refusal();
        if (refusal != null) {
            answer.accept(new ServerAnswer.Refused(Problem.INVALID, refusal));
            return;
        }
        if (outgrowsDisk(order)) {
            answer.accept(new ServerAnswer.Refused(
                    Problem.CONFLICT,
                    "a server of home " + context.group()
                            + " has too little disk to keep so much; add some, or keep less"));
            return;
        }
        context.propose(new HomeRecord.Keep(order));
        context.afterCommit(() -> {
            if (feeds.of(order.feed()).size().head().keepBytes() == order.bytes()) {
                context.event(
                        "feed-resized",
                        order.feed().word(),
                        caller.name() + " has set what this partition keeps to " + order.bytes() + " bytes");
                answer.accept(new ServerAnswer.Done());
            } else {
                answer.accept(new ServerAnswer.Refused(Problem.CONFLICT, "someone else has just set that feed's size"));
            }
        });
    }
}
