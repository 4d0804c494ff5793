package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.mail.Entry;

/** An outside sender's message that its host has early: see {@link EarlyPosts}. Kept until both its saving and its turn have come by. */
final class Preview {
    final AgentRequest.Post post;
    final Entry.Letter letter;
    boolean saved;
    boolean turned;

    Preview(AgentRequest.Post post, long micros) {
        this.post = post;
        this.letter = new Entry.Letter("@" + post.sender(), -post.number(), micros, post.payload(), post.traceparent());
    }
}
