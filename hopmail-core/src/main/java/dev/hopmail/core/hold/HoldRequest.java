package dev.hopmail.core.hold;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldScope;
import dev.hopmail.core.call.Access;
import dev.hopmail.core.call.Need;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.mail.Digests;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Right;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** What clients ask about holds. Each is safe to repeat, and is answered with {@link HoldAnswer.Standing}. */
public sealed interface HoldRequest extends Request {
    @Override
    default Right right() {
        return switch (this) {
            case Read _ -> Right.STATUS;
            case Place _, Release _ -> Right.HOLD;
            case Recall _ -> Right.RECOVER;
        };
    }

    /** Only the roster knows what a release would free, and asks again. */
    @Override
    default Need need() {
        return this instanceof Place place ? needFor(place.scope()) : new Need.Anywhere(right());
    }

    private static Need needFor(HoldScope scope) {
        return new Need.Over(Right.HOLD, "", scope.region(), scope.host());
    }

    /** The right wherever another's hold stops commands, which is everywhere if it may name a shared connector's device. */
    static Need needToRelease(Hold hold, Identity caller) {
        boolean everywhere = !hold.scope().device().isEmpty() && !hold.confined();
        return everywhere && !hold.caller().equals(caller.name()) ? Need.everywhere(Right.HOLD) : needFor(hold.scope());
    }

    /**
     * To the roster and to each depot, which commits it by itself.
     *
     * @param key makes the hold's id, with the rest. So every group gives it the same one, and no id has two meanings
     * @param person empty for the caller
     * @param confined its caller may hold only in some regions. The member that takes the request sets it
     */
    @Tag(200)
    @Since(8)
    record Place(
            String key,
            HoldScope scope,
            String person,
            String reason,
            @Since(9) boolean confined) implements HoldRequest {
        public Place(String key, HoldScope scope, String person, String reason) {
            this(key, scope, person, reason, false);
        }

        /** This, reaching no further than that caller's grants. */
        public Place limitedTo(Identity caller, Topology topology) {
            boolean limited = Access.refusal(caller, Need.everywhere(Right.HOLD), topology) != null;
            return new Place(key, scope, person, reason, limited);
        }

        /** Throws {@link IllegalArgumentException} if it is past a limit. */
        public Hold hold(String caller, long micros) {
            return checked(new Hold(
                    id(),
                    scope,
                    person.isEmpty() ? caller : person,
                    reason,
                    caller,
                    Instant.EPOCH.plus(micros, ChronoUnit.MICROS),
                    confined && !scope.device().isEmpty()));
        }

        public String id() {
            String all = String.join("\n", key, scope.region(), scope.host(), scope.device(), person, reason);
            long digest = Digests.ofBytes(new Payload("", all.getBytes(StandardCharsets.UTF_8)));
            return "h-" + HexFormat.of().toHexDigits(digest, 12);
        }
    }

    /** To the roster. */
    @Tag(201)
    @Since(8)
    record Release(String id) implements HoldRequest {}

    /** To the roster or a depot, about one hold, or about all for an empty id. */
    @Tag(202)
    @Since(8)
    record Read(String id) implements HoldRequest {}

    /** From a restore to any member, which needs no leader to say what it has. Answered with {@link HoldAnswer.Known}. */
    @Tag(203)
    @Since(8)
    record Recall() implements HoldRequest {}

    /** Gives it back, or throws {@link IllegalArgumentException} if it is past a limit. */
    static Hold checked(Hold hold) {
        HoldScope scope = hold.scope();
        Stream.of(hold.id(), hold.caller(), scope.region(), scope.host(), scope.device())
                .filter(name -> !name.isEmpty())
                .forEach(name -> Limits.checkText("a hold's device, host or region", name));
        if (!scope.device().isEmpty() && HoldScope.fold(scope.device()).isEmpty()) {
            throw new IllegalArgumentException("a device's name must not be blank");
        }
        for (String text : List.of(hold.person(), hold.reason())) {
            if (text.isBlank()
                    || text.length() > Hold.TEXT_CHARS
                    || text.codePoints()
                            .anyMatch(point ->
                                    Character.isISOControl(point) || Character.getType(point) == Character.SURROGATE)) {
                throw new IllegalArgumentException(
                        "a hold needs a person and a reason, each one line of 1 to " + Hold.TEXT_CHARS + " characters");
            }
        }
        return hold;
    }
}
