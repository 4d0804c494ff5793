package dev.hopmail.gateway.api;

import dev.hopmail.client.Lane;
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
    private static final Codec<LaneId> CODEC = Codec.of(LaneId.class);

    static String of(Lane lane) {
        byte[] bytes = CODEC.encode(new LaneId(VERSION, lane.sender(), lane.agent(), lane.epoch()));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }

    static Lane parse(String text) {
        try {
            LaneId id = CODEC.decode(Base64.getUrlDecoder().decode(text));
            if (id.version() != VERSION) {
                throw notAnId(text);
            }
            return new Lane(id.sender(), id.agent(), id.epoch(), 0);
        } catch (IllegalArgumentException | MalformedException e) {
            throw notAnId(text);
        }
    }

    private static HttpProblem notAnId(String text) {
        return HttpProblem.invalid("\"" + text + "\" is not a lane's id; POST /v1/lanes opens a lane and gives one");
    }
}
