package dev.hopmail.gateway.api;

import dev.hopmail.api.Limits;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.node.Identity;
import dev.hopmail.gateway.access.Door;
import dev.hopmail.gateway.http.Allowance;
import dev.hopmail.gateway.http.Fields;
import dev.hopmail.gateway.http.HttpProblem;
import dev.hopmail.gateway.http.Json;
import io.javalin.http.Context;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** An authenticated request, with a client that acts as its caller. */
public record Call(Context context, Door door, Identity caller, ClientNode client, Allowance.Share share) {
    String agent() {
        return Limits.checkName("an agent's", context.pathParam("agent"));
    }

    /** A body can take any time to arrive, and its caller may be revoked meanwhile. */
    byte[] bytes() {
        return share.readBody(() -> door.identify(context));
    }

    Fields body(List<String> known) {
        return Fields.parse(bytes(), known, share::cover);
    }

    /** Waits for an answer that may be large. One that finds no room is dropped as it arrives, and the request refused. */
    <T> T await(CompletableFuture<T> answer, ToLongFunction<T> bytes) {
        return answer.thenApply(arrived -> {
                    share.cover(bytes.applyAsLong(arrived));
                    return arrived;
                })
                .join();
    }

    Fields body(String... known) {
        return body(List.of(known));
    }

    /** Empty if it is absent. */
    String query(String name) {
        return Objects.requireNonNullElse(context.queryParam(name), "");
    }

    int queryNumber(String name, int absent, int most) {
        return query(name).isEmpty() ? absent : (int) number(name, query(name), 1, most);
    }

    boolean queryFlag(String name, boolean absent) {
        String word = queryWord(name, List.of("true", "false"));
        return word == null ? absent : word.equals("true");
    }

    <E extends Enum<E>> @Nullable E queryChoice(String name, E[] choices) {
        List<String> words = Arrays.stream(choices).map(Json::word).toList();
        String word = queryWord(name, words);
        return word == null ? null : choices[words.indexOf(word)];
    }

    @Nullable
    String queryWord(String name, List<String> words) {
        String word = query(name);
        if (word.isEmpty()) {
            return null;
        }
        if (!words.contains(word)) {
            throw HttpProblem.invalid(name + " must be one of " + String.join(", ", words) + ", not \"" + word + "\"");
        }
        return word;
    }

    long pathNumber(String name, long least, long most) {
        return number(name, context.pathParam(name), least, most);
    }

    private static long number(String name, String text, long least, long most) {
        long value = text.matches("[0-9]{1,18}") ? Long.parseLong(text) : -1;
        if (value < least || value > most) {
            throw HttpProblem.invalid(
                    name + " must be a whole number from " + least + " to " + most + ", not \"" + text + "\"");
        }
        return value;
    }

    void answer(Object body) {
        answer(200, body);
    }

    void answer(int status, Object body) {
        Json.respond(context, status, body);
    }

    /** Waits for an action that has nothing to report. */
    void finish(CompletableFuture<?> action) {
        action.join();
        context.status(204);
    }
}
