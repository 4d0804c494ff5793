package dev.hopmail.gateway.api;

import dev.hopmail.api.Limits;
import dev.hopmail.core.call.AgentRequest.Verb;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.client.Precondition;
import dev.hopmail.core.node.Identity;
import dev.hopmail.gateway.access.Door;
import dev.hopmail.gateway.api.EntityTags.Subject;
import dev.hopmail.gateway.http.Allowance;
import dev.hopmail.gateway.http.Fields;
import dev.hopmail.gateway.http.HttpProblem;
import dev.hopmail.gateway.http.Json;
import dev.hopmail.runtime.operate.Operator;
import io.javalin.http.Context;
import io.javalin.http.Header;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An authenticated request, with a client that acts as its caller. */
public record Call(Context context, Door door, Identity caller, ClientNode client, Allowance.Share share) {
    private static final Pattern PREFERRED_WAIT = Pattern.compile("(?i)\\bwait\\s*=\\s*([0-9]{1,9})\\b");

    String agent() {
        return Limits.checkName("an agent's", context.pathParam("agent"));
    }

    /** A body can take any time to arrive, and its caller may be revoked meanwhile. */
    byte[] bytes() {
        return share.readBody(() -> door.identify(context));
    }

    /** The same for a body that is too large to hold. */
    void saveBody(Path file) throws IOException {
        try (OutputStream out = Files.newOutputStream(file)) {
            share.copyBody(out, () -> door.identify(context));
        }
    }

    Fields body(List<String> known) {
        return Fields.parse(bytes(), known, share::cover);
    }

    void requireNoFields() {
        if (!new String(bytes(), StandardCharsets.ISO_8859_1).matches("\\s*+(\\{\\s*+}\\s*+)?")) {
            throw HttpProblem.invalid("this route takes no fields, so leave the body empty");
        }
    }

    /** Waits for what a caller reads. Its certificate may expire or be revoked meanwhile. */
    <T> T await(CompletableFuture<T> answer) {
        T arrived = answer.join();
        door.identify(context);
        return arrived;
    }

    /** The same for an answer that may be large. One that finds no room is dropped as it arrives, and the request refused. */
    <T> T await(CompletableFuture<T> answer, ToLongFunction<T> bytes) {
        return await(answer.thenApply(arrived -> {
            share.cover(bytes.applyAsLong(arrived));
            return arrived;
        }));
    }

    Fields body(String... known) {
        return body(List.of(known));
    }

    /** Empty if it is absent. */
    String query(String name) {
        return Objects.requireNonNullElse(context.queryParam(name), "");
    }

    int queryNumber(String name, int absent, int most) {
        return queryNumber(name, absent, 1, most);
    }

    int queryNumber(String name, int absent, int least, int most) {
        return query(name).isEmpty() ? absent : (int) number(name, query(name), least, most);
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

    EntityTags tags() {
        return new EntityTags(client.era().join());
    }

    /** Tells the caller the tag that its next order to that subject needs. */
    void offerTag(Subject subject, long count) {
        context.header(Header.ETAG, tags().of(subject, count));
    }

    @Nullable
    String ifMatch() {
        return context.header(Header.IF_MATCH);
    }

    void requireTag() {
        if (EntityTags.opaque(ifMatch()) == null) {
            share.discardBody();
            throw EntityTags.missing();
        }
    }

    /** Gives an order to the agent in the path, under the request's tag. */
    CompletableFuture<Answer> order(Verb verb, String argument) {
        return order(agent(), verb, argument, ifMatch());
    }

    CompletableFuture<Answer> order(String agent, Verb verb, String argument, @Nullable String tag) {
        Precondition given = tags().precondition(Subject.agent(agent), tag, describe(verb, argument));
        return client.order(agent, verb, argument, given);
    }

    /** An operator who gives one order to the roster, under the request's tag. {@code content} is what its body said. */
    Operator operator(Object... content) {
        String request = describe(context.method().name(), context.path(), context.queryParamMap(), content);
        return new Operator(client, tags().precondition(Subject.CLUSTER, ifMatch(), request));
    }

    String describe(Object... request) {
        return Json.MAPPER.writeValueAsString(List.of(caller.name(), idempotencyKey(), request));
    }

    /** The same for a repeat that has the same {@code Idempotency-Key}, and otherwise new. */
    long token(Object... request) {
        return idempotencyKey().isEmpty()
                ? ThreadLocalRandom.current().nextLong()
                : EntityTags.digest(describe(request));
    }

    /** How long its caller will wait, as {@code Prefer: wait=SECONDS} says. RFC 7240 has a server ignore what it cannot read. */
    OptionalLong waitSeconds() {
        Matcher wait = PREFERRED_WAIT.matcher(Objects.requireNonNullElse(context.header("Prefer"), ""));
        return wait.find() ? OptionalLong.of(Long.parseLong(wait.group(1))) : OptionalLong.empty();
    }

    /** What tells two equal requests apart, or empty. */
    String idempotencyKey() {
        return Objects.requireNonNullElse(context.header("Idempotency-Key"), "");
    }

    /** Waits for an action that has nothing to report. */
    void finish(CompletableFuture<?> action) {
        action.join();
        context.status(204);
    }
}
