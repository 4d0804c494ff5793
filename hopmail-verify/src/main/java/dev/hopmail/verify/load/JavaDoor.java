package dev.hopmail.verify.load;

import dev.hopmail.api.Payload;
import dev.hopmail.client.AgentState;
import dev.hopmail.client.Client;
import dev.hopmail.client.Lane;
import dev.hopmail.client.Location;
import dev.hopmail.client.Receipt;
import dev.hopmail.verify.agent.Errand;
import dev.hopmail.verify.agent.Witness;
import dev.hopmail.verify.evidence.Evidence.Via;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

record JavaDoor(Client client) implements Door<Lane> {
    /** Stands for a reply that is missing, and matches no step. */
    static final Witness.Reply NO_REPLY = new Witness.Reply(Integer.MAX_VALUE - 1, 0, "");

    static <T extends @Nullable Object> T await(CompletableFuture<T> call) {
        try {
            return call.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    @Override
    public Via via() {
        return Via.JAVA;
    }

    @Override
    public Opened<Lane> open(String sender, String agent) {
        Lane lane = await(client.openLane(sender, agent));
        return new Opened<>(lane, lane.last() + 1);
    }

    @Override
    public Receipt post(Lane lane, long number, Errand errand) {
        return await(client.post(lane, number, Payload.of(errand), null).exceptionally(Receipt::of));
    }

    @Override
    public void closeLane(Lane lane) {
        await(client.closeLane(lane));
    }

    @Override
    public Witness.Reply reply(Lane lane, long number) {
        return await(client.awaitReply(lane, number))
                .map(reply -> reply.as(Witness.Reply.class))
                .orElse(NO_REPLY);
    }

    @Override
    public AgentState state(String agent, boolean afterMail) {
        return await(afterMail ? client.read(agent) : client.peek(agent));
    }

    @Override
    public Location locate(String agent) {
        return await(client.locate(agent));
    }

    @Override
    public void create(String agent) {
        await(client.create(agent, Witness.TYPE));
    }

    @Override
    public void pause(String agent) {
        await(client.pause(agent));
    }

    @Override
    public void retire(String agent) {
        await(client.retire(agent));
    }
}
