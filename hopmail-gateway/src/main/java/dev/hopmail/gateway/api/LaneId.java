package dev.hopmail.gateway.api;

import dev.hopmail.client.Lane;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.gateway.http.HttpProblem;
import java.util.Base64;

/**
 * One opening of a lane, spelt so that it fits in a URL. It is no secret and grants nothing: the depot checks on every
 * use that the caller owns the sender's name.
 */
public record LaneId(int version, String sender, String agent, long epoch) {
    private static final int VERSION = 1;
    private static final long NO_EPOCH = Long.MAX_VALUE;
    private static final Codec<LaneId> CODEC = Codec.of(LaneId.class);

    /** The era follows a dot. */
    static String of(Lane lane) {
        byte[] bytes = CODEC.encode(new LaneId(VERSION, lane.sender(), lane.agent(), lane.epoch()));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes) + "."
                + Long.toString(lane.era(), Character.MAX_RADIX);
    }

    /** An id from before there were eras gets the era 0. */
    static Lane parse(String text) {
        try {
            String[] parts = text.split("[.]", 2);
            LaneId id = CODEC.decode(Base64.getUrlDecoder().decode(parts[0]));
            if (id.version() != VERSION) {
                throw notAnId(text);
            }
            long era = parts.length == 1 ? 0 : Long.parseLong(parts[1], Character.MAX_RADIX);
            return new Lane(id.sender(), id.agent(), id.epoch(), 0, era);
        } catch (IllegalArgumentException | MalformedException e) {
            throw notAnId(text);
        }
    }

    /** The epoch in an id of that lane and era. For any other text it is one that no lane has. */
    static long epochOf(String text, String sender, String agent, long era) {
        try {
            Lane lane = parse(text);
            boolean same = lane.sender().equals(sender) && lane.agent().equals(agent) && lane.era() == era;
            return same && lane.epoch() != AgentRequest.Open.ANY ? lane.epoch() : NO_EPOCH;
        } catch (HttpProblem _) {
            return NO_EPOCH;
        }
    }

    private static HttpProblem notAnId(String text) {
        return HttpProblem.invalid("\"" + text + "\" is not a lane's id; POST /v1/lanes opens a lane and gives one");
    }
}
