package dev.hopmail.core.host;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Connector;
import dev.hopmail.api.DeviceRead;
import dev.hopmail.api.Effect;
import dev.hopmail.api.HostFilter;
import dev.hopmail.api.Limits;
import dev.hopmail.api.Message;
import dev.hopmail.api.Payload;
import dev.hopmail.api.Question;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.StateMap;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import dev.hopmail.api.Wait;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.mail.Causes;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.RawValues;
import dev.hopmail.core.mail.Spawn;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.step.MarkedMail;
import dev.hopmail.core.step.NextSteps;
import dev.hopmail.core.step.WaitNames;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Actions;
import dev.hopmail.core.uplink.Delta;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Memory;
import dev.hopmail.core.uplink.TurnLimits;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Turn} that a handler gets. It changes the working copy at once and encodes what it did for the depot. A
 * handler that throws leaves the copy half changed, so the host drops it and the depot loads a new one.
 */
final class LiveTurn implements Turn {
    // A thousand years, so that no sum overflows.
    private static final long LONGEST_LIMIT_MICROS = 1_000 * 365 * 86_400_000_000L;

    private final Job job;
    private final Guest guest;
    private final HostContext context;
    private final Memory memory;
    private final long micros;
    private final long beganNanos;
    private final Step step;
    private final int earlierQuestions;
    // Borrowed until the turn is sent.
    final Actions.Draft actions;
    // Kept only for a large agent, so that waiting needs no reload, and for one that may reject what it fails on.
    private @Nullable Undo undo;
    private @Nullable Map<String, Integer> sent;
    private Entry.@Nullable Letter letter;
    // That of the letter, if it has one.
    private @Nullable MarkedMail mark;
    private @Nullable TurnWaits waits;
    private @Nullable String hop;
    private @Nullable String hopCause;
    private @Nullable TurnCause cause;
    private @Nullable HostQuestions questions;
    private boolean changed;
    private long number;
    private int bytes;
    private long roomBytes;
    private long refusedBytes;
    private int effects;
    private boolean gaveDuration;
    private boolean sawHost;
    private boolean retire;
    private boolean rejected;
    private boolean timersChanged;
    // Null once it is over. No other may act, or one that a handler left running could write into a later turn's
    // buffer.
    private @Nullable Thread thread = Thread.currentThread();

    LiveTurn(Job job, Step step, HostContext context, Actions.Draft actions) {
        this.job = job;
        this.guest = job.guest;
        this.step = step;
        this.actions = actions;
        this.context = context;
        this.memory = guest.memory;
        this.earlierQuestions = memory.waitTimerCount();
        long now = context.clock().micros();
        // Read second, so that a pause between the two cannot age a command.
        this.beganNanos = context.env().nanos();
        // The clock may have gone back since it showed that the timer was due.
        this.micros = step.timer == null ? now : Math.max(now, step.timer.dueMicros());
        this.undo = job.undoable ? new Undo(memory) : null;
    }

    void run(Agent agent) {
        try {
            if (step.entry instanceof Entry.Letter mail) {
                handle(agent, mail);
            } else if (step.entry instanceof Entry.Notice notice) {
                handle(agent, notice);
            } else if (step.timer != null && WaitNames.isWait(step.timer.name())) {
                endingWait().timeOut(step.timer);
            } else if (step.timer != null) {
                Action.SetTimer timer = step.timer;
                consume(timer);
                agent.onTimer(this, new Timer(timer.name(), instant(timer.dueMicros()), Copies.of(timer.payload())));
            } else {
                agent.onArrival(this, Objects.requireNonNull(guest.arrival));
            }
            finishWaits();
        } finally {
            thread = null;
        }
        checkNotAbandoned();
        finish();
    }

    private void handle(Agent agent, Entry.Letter mail) {
        MarkedMail marked = markOf(mail);
        if (marked != null && marked.endsWait()) {
            WaitEndings.replied(this, marked);
        } else {
            letter = mail;
            mark = marked;
            undo = undo == null && guest.hearsFailures ? new Undo(memory) : undo;
            agent.onMessage(this, message(mail));
        }
    }

    /** Only a host can put one there. */
    private static @Nullable MarkedMail markOf(Entry.Letter mail) {
        return mail.fromOutside() ? null : MarkedMail.of(mail.payload());
    }

    private Payload payloadOf(Entry.Letter mail) {
        return mark == null ? mail.payload() : mark.payload();
    }

    /** The turn's input needs no action to cancel it. */
    void consume(Action.SetTimer timer) {
        changeTimer(timer.name());
        memory.cancel(timer.name());
    }

    /** A wait is removed before its step runs, so a step that had to fetch a list of hosts would otherwise cost a reload. */
    TurnWaits endingWait() {
        undo = undo == null ? new Undo(memory) : undo;
        return waits();
    }

    /** The name of the timer that it runs on, if any. */
    @Nullable
    String firing() {
        return step.timer == null ? null : step.timer.name();
    }

    TurnWaits waits() {
        checkLive();
        if (waits == null) {
            waits = new TurnWaits(this, guest, Objects.requireNonNull(guest.instance), nonce());
        }
        return waits;
    }

    private void finishWaits() {
        if (waits != null) {
            checkNotAbandoned();
            waits.finish();
        }
    }

    private Message message(Entry.Letter mail) {
        Duration age = Duration.ofNanos(Math.clamp(micros - mail.sentMicros(), 0, Long.MAX_VALUE / 1000) * 1000);
        return new Message(mail.sender(), Copies.of(payloadOf(mail)), age, Causes.traceparent(mail.cause()));
    }

    /** Whether it failed in {@code onMessage} by itself, and its agent wants to hear of that. */
    boolean mayRecover() {
        return letter != null
                && guest.hearsFailures
                && refusedBytes == 0
                && awaitedHosts().isEmpty();
    }

    /** Runs in place of a turn that failed on the same message, and says whether it has rejected that and so counts. */
    boolean recover(Agent agent, Exception error) {
        Entry.Letter mail = (Entry.Letter) Objects.requireNonNull(step.entry);
        letter = mail;
        mark = markOf(mail);
        undo = new Undo(memory);
        try {
            agent.onFailure(this, message(mail), error);
            finishWaits();
        } finally {
            thread = null;
        }
        checkNotAbandoned();
        if (rejected) {
            finish();
        }
        return rejected;
    }

    private void finish() {
        if (step.entry == null && step.timer == null) {
            guest.arrival = null;
        } else if (step.entry != null && step.entry.finishesEffect()) {
            guest.unfinishedEffects = Math.max(0, guest.unfinishedEffects - 1);
        }
        if (gaveDuration) {
            actions.add(new Action.Ran(effects, (context.env().nanos() - beganNanos) / 1_000));
        }
        if (retire) {
            actions.add(new Action.Retire());
            guest.retiring = true;
            memory.timerNames().stream()
                    .filter(name -> !NextSteps.isTimer(name))
                    .forEach(memory::cancel);
            guest.waits = null;
        }
        if (hop != null) {
            actions.add(new Action.Hop(hop, hopCause));
            guest.goal = hop;
            guest.hopAsked = true;
            guest.hopTurn = guest.turns + 1;
        }
        if (timersChanged || retire) {
            guest.findNextTimer();
        }
        if (effects > 0) {
            guest.effectTurn = guest.turns + 1;
        }
        guest.effects += effects;
        guest.unfinishedEffects += effects;
        number = ++guest.turns;
    }

    /** After it has run. Valid until its actions are cleared. */
    HostFrame.Turned frame() {
        return new HostFrame.Turned(guest.attachment, number, step.input(), actions);
    }

    private void handle(Agent agent, Entry.Notice entry) {
        switch (entry) {
            case Entry.HopFailed notice -> agent.onHopFailed(this, notice.failure());
            case Entry.Returned notice -> WaitEndings.returned(this, agent, Copies.of(notice.undeliverable()));
            case Entry.ReadEnded notice -> WaitEndings.read(this, agent, Copies.of(notice.reading()));
            case Entry.EffectEnded notice -> WaitEndings.ended(this, agent, notice.outcome());
        }
    }

    /** Before the guest is changed, since a turn that goes without its hosts or its room runs again. */
    private void checkNotAbandoned() {
        if (refusedBytes > 0) {
            throw new Abandonment("its host has room for it");
        }
        if (questions != null) {
            questions.checkAnswered();
        }
    }

    /** The size that it has claimed room for, if any. */
    long roomBytes() {
        return roomBytes;
    }

    /** The size that it had no room for, or 0. */
    long refusedBytes() {
        return refusedBytes;
    }

    /** The lists of hosts without which it was abandoned, if any. */
    Collection<HostFilter> awaitedHosts() {
        return questions == null ? List.of() : questions.awaited();
    }

    /** Whether it left the working copy's state and timers alone. */
    boolean untouched() {
        return !changed;
    }

    /** Puts the working copy back as it was, and says whether it could. */
    boolean rollBack() {
        if (undo == null) {
            return false;
        }
        undo.rollBackTo(0);
        if (waits != null) {
            guest.waits = null;
        }
        guest.findNextTimer();
        return true;
    }

    @SuppressWarnings("ReferenceEquality") // The very same thread.
    void checkLive() {
        if (thread != Thread.currentThread()) {
            throw new IllegalStateException(
                    thread == null
                            ? "this turn is over; use a turn only inside the handler that was given it"
                            : "use a turn only on the thread that runs its handler");
        }
    }

    /** Counts an action of that measure, which is about to be written. */
    private void admit(long measure) {
        checkLive();
        long total = bytes + measure;
        TurnLimits.checkTotal(total);
        if (total > roomBytes && Math.max(total, actions.weight() + measure) > TurnRoom.FREE_BYTES) {
            claimRoom(Math.ceilDiv(total, TurnRoom.STEP_BYTES) * TurnRoom.STEP_BYTES);
        }
        bytes = (int) total;
    }

    /** Keeps so much of its limit from the handler, or with a negative measure gives that back. */
    void reserve(long measure) {
        admit(measure);
    }

    /** What a turn had recorded at some moment. */
    record Point(Actions.Draft.End end, int bytes, int effects, boolean gaveDuration) {}

    Point point() {
        return new Point(actions.end(), bytes, effects, gaveDuration);
    }

    /** Forgets what has been recorded since. None of that may have changed the working copy. */
    void backTo(Point point) {
        actions.cutAt(point.end());
        bytes = point.bytes();
        effects = point.effects();
        gaveDuration = point.gaveDuration();
    }

    /** For a call that records several actions. If a limit refuses one of them, none counts. */
    void allOrNothing(Runnable call) {
        checkLive();
        Point before = point();
        Undo whole = undo;
        Undo part = whole == null ? new Undo(memory) : whole;
        int changes = part.changes();
        undo = part;
        try {
            call.run();
        } catch (IllegalArgumentException refusal) {
            part.rollBackTo(changes);
            backTo(before);
            throw refusal;
        } finally {
            undo = whole;
        }
    }

    private void claimRoom(long wanted) {
        if (refusedBytes == 0 && context.room().grow(job, wanted)) {
            roomBytes = wanted;
        } else {
            refusedBytes = Math.max(refusedBytes, wanted);
            checkNotAbandoned();
        }
    }

    private void record(Action action) {
        admit(TurnLimits.measure(action));
        actions.add(action);
    }

    private void changeValue(String key, int length) {
        if (undo != null) {
            undo.beforeValue(key, length);
        }
        changed = true;
    }

    private void changeTimer(String name) {
        if (undo != null) {
            undo.beforeTimer(name);
        }
        changed = true;
        timersChanged = true;
    }

    long beganMicros() {
        return micros;
    }

    private static Instant instant(long micros) {
        return Instant.ofEpochSecond(micros / 1_000_000, micros % 1_000_000 * 1000);
    }

    private static long micros(Instant instant) {
        long seconds = Math.clamp(instant.getEpochSecond(), 1, Long.MAX_VALUE / 4_000_000);
        return seconds * 1_000_000 + Math.ceilDiv(instant.getNano(), 1000);
    }

    @Override
    public String self() {
        return guest.name;
    }

    @Override
    public String host() {
        sawHost = true;
        return context.host();
    }

    @Override
    public long incarnation() {
        return guest.incarnation;
    }

    @Override
    public Instant now() {
        return instant(micros);
    }

    @Override
    public <T> Optional<T> get(StateKey<T> key) {
        byte[] value = memory.value(key.name());
        return value == null ? Optional.empty() : Optional.ofNullable(key.decode(RawValues.plain(value)));
    }

    @Override
    public <T> void set(StateKey<T> key, T value) {
        String name = WaitNames.checkFree(key.name());
        if (key.type() == byte[].class && value instanceof byte[] raw) {
            writeRaw(name, raw);
        } else {
            write(name, key.encode(value));
        }
    }

    /** Raw bytes need no copy here, since the draft and the memory each take their own. */
    void writeRaw(String name, byte[] raw) {
        write(name, RawValues.needsMark(raw) ? RawValues.marked(raw) : raw);
    }

    void write(String name, byte[] encoded) {
        TurnLimits.checkState(memory, Memory.size(name, encoded) - Memory.size(name, memory.value(name)));
        admit(TurnLimits.measureWrite(name, encoded));
        byte[] delta = Delta.between(memory.value(name), encoded);
        if (delta == null) {
            actions.put(name, encoded);
        } else {
            actions.add(new Action.Edit(name, encoded.length, delta));
        }
        changeValue(name, encoded.length);
        memory.put(name, encoded, 0, encoded.length);
    }

    @Override
    public void remove(StateKey<?> key) {
        erase(WaitNames.checkFree(key.name()));
    }

    void erase(String name) {
        if (memory.value(name) != null) {
            Action removal = new Action.Remove(name);
            record(removal);
            changeValue(name, Undo.REMOVED);
            memory.apply(removal);
        }
    }

    @Override
    public <K, V> Map<K, V> map(StateMap<K, V> map) {
        return new LiveMap<>(this, map);
    }

    /** For a view that a handler may have kept past its turn. */
    Memory memory() {
        checkLive();
        return memory;
    }

    @Override
    public Set<String> keys() {
        Set<String> keys = memory.values().keySet();
        keys.removeIf(WaitNames::isReserved);
        return Collections.unmodifiableSet(keys);
    }

    @Override
    public byte[] read(StateKey<byte[]> key, int offset, int length) {
        return Arrays.copyOfRange(range(key, offset, length), offset, offset + length);
    }

    @Override
    public void patch(StateKey<byte[]> key, int offset, byte[] patch) {
        String name = WaitNames.checkFree(key.name());
        if (!RawValues.mayGainMark(range(key, offset, patch.length), offset, patch)) {
            recordPatch(name, offset, patch);
            return;
        }
        allOrNothing(() -> {
            recordPatch(name, offset, patch);
            byte[] patched = Objects.requireNonNull(memory.value(name));
            if (RawValues.needsMark(patched)) {
                set(key, patched);
            }
        });
    }

    private void recordPatch(String name, int offset, byte[] patch) {
        admit(TurnLimits.measureWrite(name, patch));
        actions.patch(name, offset, patch);
        if (undo != null) {
            undo.beforePatch(name, offset, patch.length);
        }
        changed = true;
        memory.patch(name, offset, patch, 0, patch.length);
    }

    private byte[] range(StateKey<byte[]> key, int offset, int length) {
        byte[] value = memory.value(key.name());
        if (value == null) {
            throw new IllegalArgumentException("the key " + key.name() + " has no value; set it first");
        }
        Objects.checkFromIndexSize(offset, length, RawValues.length(Slice.of(value)));
        return value;
    }

    @Override
    public void send(String agent, Object message) {
        post(agent, plain(message), null);
    }

    @Override
    public void create(String name, String type, String host, Object firstMessage) {
        post(name, plain(firstMessage), new Spawn(type, host));
    }

    /** Raw bytes need no copy, since they are encoded before the call returns. */
    private static Payload posted(Object message) {
        return message instanceof byte[] raw ? new Payload("", raw) : Payload.of(message);
    }

    private static Payload plain(Object message) {
        return message instanceof Payload given ? MarkedMail.escaped(given) : posted(message);
    }

    private void post(MarkedMail.Role role, String receiver, String id, Object message) {
        post(receiver, new MarkedMail(role, id, posted(message)).encode(), null);
    }

    private void post(String receiver, Payload payload, @Nullable Spawn spawn) {
        if (actions.count() >= TurnLimits.UNCOUNTED_ACTIONS) {
            sent = sent == null ? new HashMap<>() : sent;
            TurnLimits.checkSends(receiver, sent.getOrDefault(receiver, 0) + 1);
        }
        String handed = handCause();
        if (spawn == null) {
            admit(TurnLimits.measureSend(receiver, payload, handed));
            actions.send(receiver, payload, handed);
        } else {
            record(new Action.Send(receiver, payload, handed, spawn));
        }
        if (sent != null) {
            sent.merge(receiver, 1, Integer::sum);
        }
    }

    /** A copy if the caller could still change it, since the working copy keeps it. */
    private static Payload kept(Object message) {
        return message instanceof Payload payload ? Copies.of(payload) : Payload.of(message);
    }

    @Override
    public void reply(Object message) {
        if (letter == null) {
            throw new IllegalStateException(
                    "only a turn that handles a message can reply; to answer later, keep turn.question()"
                            + " and call turn.answer");
        }
        if (letter.fromOutside()) {
            record(new Action.Reply(Payload.forOutside(message)));
        } else if (mark != null && mark.role() == MarkedMail.Role.QUESTION) {
            post(MarkedMail.Role.ANSWER, letter.sender(), mark.id(), message);
        } else {
            send(letter.sender(), message);
        }
    }

    @Override
    public Wait ask(String agent, Object message, Duration limit) {
        if (!limit.isPositive()) {
            throw new IllegalArgumentException("the time limit of a question must be above zero, not " + limit);
        }
        return waits().begin(agent, instant(deadlineMicros(null, limit)), () -> {
            String id = waits().newId();
            post(MarkedMail.Role.QUESTION, agent, id, message);
            return id;
        });
    }

    @Override
    public Wait ask(DeviceRead read) {
        return waits().begin(read.device(), null, () -> read(read));
    }

    @Override
    public Wait command(Effect command) {
        return waits().begin(command.device(), null, () -> effect(command));
    }

    @Override
    public Wait all(List<Wait> members) {
        return waits().all(members);
    }

    @Override
    public Optional<Question> question() {
        return letter != null && mark != null && mark.role() == MarkedMail.Role.QUESTION
                ? Optional.of(new Question(letter.sender(), mark.id()))
                : Optional.empty();
    }

    @Override
    public void answer(Question question, Object message) {
        if (!MarkedMail.isId(question.id())) {
            throw new IllegalArgumentException("no question has the id " + question.id() + "; use turn.question()");
        }
        post(MarkedMail.Role.ANSWER, question.asker(), question.id(), message);
    }

    @Override
    public void reject(String reason) {
        if (letter == null || rejected) {
            throw new IllegalStateException("only a turn that handles a message can reject it, and only once");
        }

        // An exception's message may be null.
        String text = Objects.requireNonNullElse(reason, "no reason was given");
        String cut = text.substring(0, Math.min(text.length(), Limits.DETAIL_CHARS));
        Entry.Letter mail = letter;
        allOrNothing(() -> recordRejection(mail, cut));
        rejected = true;
    }

    private void recordRejection(Entry.Letter mail, String cut) {
        byte[] whole = mail.payload().bytes();
        record(new Action.Reject(
                cut,
                new Payload(payloadOf(mail).kind(), Arrays.copyOf(whole, Math.min(whole.length, Limits.EMIT_BYTES))),
                whole.length,
                handCause()));
        long canary = context.choice().blamed(self(), mail.sender());
        if (canary != 0) {
            record(new Action.BlameCanary(canary));
        }
        question()
                .ifPresent(asked -> post(
                        MarkedMail.Role.REJECTION, asked.asker(), asked.id(), cut.getBytes(StandardCharsets.UTF_8)));
    }

    @Override
    public void setTimer(String name, Instant due, Object value) {
        WaitNames.checkFree(Limits.checkText("a timer's", name));
        if (!guest.retiring) {
            putTimer(name, due, value);
        }
    }

    /** Earlier turns' questions do not count, since their answers may wait behind this turn's message. */
    void requireRoomForTimer(int owed) {
        int timers = memory.timerCount() + owed;
        if (timers >= Limits.TIMERS
                && Feature.UNCOUNTED_QUESTIONS.existsAt(context.level().getAsInt())) {
            timers -= Math.min(earlierQuestions, memory.waitTimerCount());
        }
        TurnLimits.require(timers < Limits.TIMERS, "an agent's timers", Limits.TIMERS);
    }

    void putTimer(String name, Instant due, Object value) {
        Action.SetTimer old = memory.timer(name);
        if (old == null) {
            requireRoomForTimer(0);
        }
        Payload payload = Payload.EMPTY.equals(value) ? Payload.EMPTY : kept(value);
        String handed = handCause();
        TurnLimits.checkState(memory, Memory.size(name, payload, handed) - (old == null ? 0 : old.size()));
        long dueMicros = micros(due);
        if (handed == null) {
            admit(TurnLimits.measureTimer(name, payload));
            actions.setTimer(name, dueMicros, payload);
        } else {
            record(new Action.SetTimer(name, dueMicros, payload, handed));
        }
        changeTimer(name);
        memory.setTimer(name, dueMicros, payload, handed);
    }

    @Override
    public void cancelTimer(String name) {
        unsetTimer(WaitNames.checkFree(name));
    }

    void unsetTimer(String name) {
        if (memory.timer(name) != null) {
            record(new Action.CancelTimer(name));
            changeTimer(name);
            memory.cancel(name);
        }
    }

    @Override
    public void hop(String host) {
        checkLive();
        hop = Limits.checkText("a host's", host);
        hopCause = handCause();
    }

    @Override
    public void stay() {
        record(new Action.Stay(true));
    }

    @Override
    public void roam() {
        record(new Action.Stay(false));
    }

    @Override
    public List<String> hosts(HostFilter filter) {
        return questions().hosts(filter);
    }

    @Override
    public Optional<String> hostOf(String device) {
        return questions().hostOf(device);
    }

    private HostQuestions questions() {
        if (questions == null) {
            questions = new HostQuestions(context.fleet());
        }
        return questions;
    }

    @Override
    public String effect(Effect effect) {
        return act(effect, false);
    }

    @Override
    public String read(DeviceRead read) {
        Duration limit = read.deadline() == null && read.timeLimit() == null ? DeviceRead.PATIENCE : read.timeLimit();
        return act(
                new Effect(read.connector(), read.device(), read.query(), read.deadline(), read.host(), limit), true);
    }

    /** A handler that has looked at the host which it is leaving may mean that one, so its command must reach no other. */
    private String impliedHost() {
        return sawHost && guest.hopAsked && !guest.goal.equals(context.host()) ? Action.Act.AMBIGUOUS : guest.goal;
    }

    /** Null if it has only an instant, or no deadline. A stored bundle's command may say nothing of its deadline. */
    private static @Nullable Duration timeLimit(Effect effect, boolean storesIds) {
        if (effect.unlimited()) {
            return null;
        }
        return effect.timeLimit() == null && effect.deadline() == null && !storesIds
                ? Effect.PATIENCE
                : effect.timeLimit();
    }

    private long deadlineMicros(@Nullable Instant deadline, @Nullable Duration limit) {
        if (limit != null) {
            long byLimit = micros + Math.clamp(TimeUnit.MICROSECONDS.convert(limit), -1, LONGEST_LIMIT_MICROS);
            return deadline == null ? byLimit : Math.min(byLimit, micros(deadline));
        }
        return deadline == null ? 0 : micros(deadline);
    }

    private String act(Effect effect, boolean read) {
        Connector connector = context.connectors().get(effect.connector());
        String place = effect.host() == null ? impliedHost() : effect.host();
        String bound = connector != null && connector.shared() ? "" : place;
        // Another host's local connector may differ from this one's, and only that host knows.
        boolean elsewhere = !bound.isEmpty() && !bound.equals(context.host());
        if (connector == null && !elsewhere) {
            throw new IllegalArgumentException(
                    "host " + context.host() + " has no connector named " + effect.connector() + "; it has "
                            + new TreeSet<>(context.connectors().keySet()));
        }
        if (connector != null && !connector.shared() && bound.isEmpty()) {
            throw new IllegalArgumentException(effect.connector() + " is not shared on " + context.host()
                    + ", so each host has other devices under that name; name the host with "
                    + (read ? "DeviceRead" : "Effect") + ".at(host, ...)");
        }
        TurnLimits.checkEffects(guest.unfinishedEffects + effects + 1);
        Payload command = Payload.of(effect.command());
        boolean storesIds = connector != null && connector.storesIds();
        // Without ids, a deadline is all that stops a command from a host that wakes late, or from a restored copy.
        if (effect.unlimited() && !read && !storesIds && !elsewhere) {
            throw new IllegalArgumentException(
                    effect.connector() + " stores no ids, so its commands need a deadline; use within or before");
        }
        Duration limit = read ? effect.timeLimit() : timeLimit(effect, storesIds);
        String device = effect.device();
        Action.Act act = new Action.Act(
                effect.connector(),
                device,
                command,
                deadlineMicros(effect.deadline(), limit),
                !read && !elsewhere && !storesIds,
                bound,
                nonce(),
                read,
                handCause(),
                effect.host() == null && !bound.isEmpty(),
                micros,
                read ? "" : step.describe(guest, true),
                guest.bundle);
        // With both it is judged as an instant, which goes by its age too.
        if (limit != null && effect.deadline() == null) {
            allOrNothing(() -> {
                record(act);
                DepotClock clock = context.clock();
                boolean exact = Feature.ONE_VERDICT.existsAt(context.level().getAsInt());
                record(new Action.Within(exact ? clock.aheadOfServersMicros() : -clock.correctionMicros()));
            });
            gaveDuration |= !read;
        } else {
            record(act);
        }
        return act.id(guest.name, guest.effects + ++effects);
    }

    /** The time too, for a host that outlives a restore of its depot's data. */
    private long nonce() {
        return (context.salt() + micros * 0x9E3779B97F4A7C15L) | 1;
    }

    @Override
    public void emit(String topic, Object value) {
        record(new Action.Emit(topic, Payload.forOutside(value), handCause()));
    }

    @Override
    public void because(String reason) {
        checkLive();
        cause = new TurnCause(guest, step, now(), Causes.fitReason(reason), cause);
    }

    /** The cause of the action that is about to be recorded. */
    private @Nullable String handCause() {
        if (cause == null && step.cause(guest) != null) {
            checkLive();
            cause = new TurnCause(guest, step, now(), "", null);
        }
        return cause == null ? null : cause.hand();
    }

    @Override
    public void retire() {
        checkLive();
        retire = true;
    }

    @Override
    public void note(byte[] note) {
        admit(TurnLimits.measureNote(note));
        actions.note(note);
    }
}
