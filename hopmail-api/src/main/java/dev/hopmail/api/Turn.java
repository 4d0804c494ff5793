package dev.hopmail.api;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What an agent can see and do in one turn. Valid only until the handler returns, and only on its thread.
 *
 * <p>Values and messages are anything that {@link Payload#of} takes. A call past one of the {@link Limits} throws
 * {@link IllegalArgumentException} and changes nothing.
 */
public interface Turn {
    /** This agent's name. */
    String self();

    /** The host that runs this turn. */
    String host();

    /** Rises with each change of host. A restore takes it back, with the rest of the agent. */
    long incarnation();

    /**
     * The time at the start of the turn: the host's wall clock, kept within a second of most of its depot's servers. If
     * that has gone back since this turn's timer fell due, it is no earlier than {@link Timer#due}.
     */
    Instant now();

    /** Reads a value, including this turn's own writes. */
    <T> Optional<T> get(StateKey<T> key);

    /** Reads a value, or gives {@code absent} if there is none. */
    default <T> T get(StateKey<T> key, T absent) {
        return get(key).orElse(absent);
    }

    /** Writes a value. It is encoded whole, and only what has changed in it is saved again. */
    <T> void set(StateKey<T> key, T value);

    void remove(StateKey<?> key);

    /**
     * A view of a map whose entries are stored apart, valid for this turn. Changing the view changes the state. A value
     * that it gives is a copy, so put it back after changing it. It holds no nulls, and iterates in its keys' natural
     * order, which takes time for all of the agent's keys.
     */
    <K, V> Map<K, V> map(StateMap<K, V> map);

    /** The names of all keys that have a value. */
    Set<String> keys();

    /**
     * Gives this agent a tag, by which clients can find it and broadcast to it. A tag has one value. It is a part of the
     * state, under {@link Tags#key}, so it commits with the turn and travels with the agent.
     */
    default void tag(String name, String value) {
        set(Tags.key(name), Tags.checkValue(name, value));
    }

    /** The value of one of this agent's tags. */
    default Optional<String> tag(String name) {
        return get(Tags.key(name));
    }

    default void untag(String name) {
        remove(Tags.key(name));
    }

    /** Reads part of a byte value without copying the rest. */
    byte[] read(StateKey<byte[]> key, int offset, int length);

    /** Overwrites part of an existing byte value. Only these bytes are saved again. */
    void patch(StateKey<byte[]> key, int offset, byte[] bytes);

    /**
     * Sends a message, which takes effect exactly once. Mail for a name that does not exist yet waits for it.
     */
    void send(String agent, Object message);

    /**
     * Answers the message that this turn handles. An outside client gets the last answer that a turn gives, and an agent
     * that used {@link #ask} gets the first.
     *
     * @throws IllegalStateException if the turn handles no message
     */
    void reply(Object message);

    /**
     * Sends a message as {@link #send} does, and waits for the {@link #reply}. Exactly one of the reply, a rejection, the
     * message's return and the end of the time limit runs the step that {@link Wait#then} names. Any later one is dropped.
     * The agent handles other work meanwhile.
     */
    @NeedsLevel(8)
    Wait ask(String agent, Object message, Duration limit);

    /** As {@link #read(DeviceRead)}, but a step gets the answer, and not {@link Agent#onReading}. */
    @NeedsLevel(8)
    Wait ask(DeviceRead read);

    /**
     * As {@link #effect}, but a step gets the outcome. Its time limit is the command's deadline. If the outcome is unknown,
     * {@link Agent#onOutcome} later hears how an operator resolved it.
     */
    @NeedsLevel(8)
    Wait command(Effect command);

    /** Joins waits of this turn. Once every one has ended, one step gets their answers, in the order of this list. */
    @NeedsLevel(8)
    Wait all(List<Wait> waits);

    @NeedsLevel(8)
    default Wait all(Wait... waits) {
        return all(List.of(waits));
    }

    /** What a later turn needs to {@link #answer} this turn's message. Empty unless an agent sent that with {@link #ask}. */
    @NeedsLevel(8)
    Optional<Question> question();

    /** Answers a question from an earlier turn, or one that another agent has passed on. Only its first answer counts. */
    @NeedsLevel(8)
    void answer(Question question, Object message);

    /**
     * Consumes this turn's message as a bad one. The rest of the turn commits as usual. The message and the reason go
     * to the feed {@code rejects}, and an outside sender that waits gets the reason in place of any reply.
     */
    @NeedsLevel(6)
    void reject(String reason);

    /** Sets a durable timer, replacing any of that name. It travels with the agent and fires once. */
    void setTimer(String name, Instant due, Object payload);

    default void setTimer(String name, Instant due) {
        setTimer(name, due, Payload.EMPTY);
    }

    default void setTimer(String name, Duration delay) {
        setTimer(name, now().plus(delay));
    }

    void cancelTimer(String name);

    /**
     * Asks to move, with state, mailbox and timers, once this turn commits. The agent then hears {@link
     * Agent#onArrival} or {@link Agent#onHopFailed}. While a hop has to wait the agent keeps running here, and a later
     * request replaces it. It waits for the agent's effects on local connectors, and for some of the mail, due timers and
     * other effects that the agent brought to this host, so that one which never rests still finishes its work.
     *
     * <p>An effect or read that names this host is performed on arrival, or refused if the hop fails.
     *
     * <p>A hop to the present host causes an arrival too. If that arrival asks for the same again, the hop fails.
     */
    void hop(String host);

    /**
     * Keeps this agent on the host that it last chose: the one that it was created on, hopped to or was moved to by name.
     * A crash or a drain then parks it, with its mail and timers kept, until that host is back in service. If one has
     * moved it already, it goes back. It may still hop or be moved by an operator, and then stays on its new host.
     */
    void stay();

    /** Ends a {@link #stay}, so that a crash or a drain moves this agent to another host. */
    void roam();

    /**
     * The names of the hosts that match, in alphabetical order, whether they are up or not. The list is at most ten
     * seconds old. If this host has to fetch it, the handler is abandoned here and runs again from its start.
     */
    List<String> hosts(HostFilter filter);

    /**
     * The host that an operator has assigned this device to, or none if it is neither assigned nor reported by any host.
     * It is fetched as in {@link #hosts}.
     *
     * @throws IllegalStateException if hosts report the device, and it is assigned to none of them
     */
    Optional<String> hostOf(String device);

    /**
     * Creates an agent on a host, with a message from this one. That message is the new agent's first, unless this
     * agent's own earlier mail still waits for the name: then it keeps its place behind that mail, and other senders wait for both. If the name was ever
     * used, the message comes back through {@link Agent#onUndeliverable}, and other mail goes to whoever has the name. If
     * the type or the host is unknown, what this turn sends to the name afterwards comes back too, and the creation can be
     * tried again.
     */
    void create(String name, String type, String host, Object firstMessage);

    /**
     * Records an effect, which its connector performs after this turn commits. See {@link Effect} for where.
     *
     * @return the effect's id, which the device and the {@link Outcome} also get
     */
    String effect(Effect effect);

    /**
     * Reads a device after this turn commits. The answer comes to {@link Agent#onReading}. Until then it counts as an
     * unfinished effect.
     *
     * @return the id that its {@link DeviceReading} will have
     */
    String read(DeviceRead read);

    /**
     * Adds a record to the feed {@code emits} if this turn commits. Readers outside the cluster get it once, in this
     * agent's order, even after the agent has retired. The value may take {@link Limits#EMIT_BYTES}.
     */
    void emit(String topic, Object value);

    /**
     * Says why this turn does what it does from here on. The reason follows its mail, timers, hops, reads and commands
     * into the turns that they set off, and history shows it with each command and emit among those. Any text will do:
     * history keeps its first 200 characters, on one line.
     */
    void because(String reason);

    /**
     * Closes the mailbox for good, and cancels all timers and every wait for an agent's answer. Mail that was already saved is still handled, and the agent
     * ends when its mail, sends and effects have drained.
     */
    void retire();

    /** Attaches bytes to this turn. A server that keeps a trace writes them down with the time of the commit. */
    void note(byte[] note);
}
