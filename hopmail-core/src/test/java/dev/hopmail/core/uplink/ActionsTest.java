package dev.hopmail.core.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Damage;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.mail.Content;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Spawn;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.FrameBytes;
import dev.hopmail.core.store.Name;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Reading actions in place must agree with decoding them, on any bytes, since followers trust what a leader let in. */
public class ActionsTest {
    private static final Codec<Actions> ENCODED = Codec.of(Actions.class);
    private static final Codec<Content> CONTENTS = Codec.of(Content.class);

    /** The oracle: actions as their declarations alone would read them. */
    public record Declared(List<Action> actions) {}

    private final Random random = new Random(1);
    private final ParsedAction parsed = new ParsedAction();
    private final ActionReader reader = new ActionReader();
    private int plain;
    private int borrowed;

    @Test
    void aTurnsFrameIsReadInPlaceAsItIsDeclared() {
        Codec<Frame> frames = Codec.of(Frame.class);
        TurnBytes actual = new TurnBytes(new ActionReader());
        int sound = 0;
        for (int round = 0; round < 20_000; round++) {
            Input input = new Input(Input.Kind.values()[round % 3], "k".repeat(random.nextInt(300)), random.nextLong());
            byte[] bytes = Damage.to(frames.encode(new HostFrame.Turned(round, 3, input, actions())), random);
            if (bytes[0] != HostFrame.TURNED) {
                continue;
            }
            Frame decoded = Damage.unlessMalformed(() -> frames.decode(bytes));
            TurnBytes read = Damage.unlessMalformed(() -> {
                actual.copy(new FrameBytes().at(bytes, 0, bytes.length));
                return actual;
            });
            assertThat(read == null).isEqualTo(decoded == null);
            if (decoded instanceof HostFrame.Turned expected) {
                sound++;
                Out out = new Out(16);
                actual.writeActions(out);
                Input found = new Input(actual.kind(), actual.key().toString(), actual.seq());
                assertThat(new HostFrame.Turned(
                                actual.attachment(), actual.number(), found, ENCODED.decode(out.toBytes())))
                        .isEqualTo(expected);
                assertThat(actual.weight()).isEqualTo(expected.weight());
                assertThat(!actual.plainAndSmall() || found.key().length() <= Limits.NAME_CHARS)
                        .isTrue();
            }
        }
        assertThat(sound).isBetween(2_000, 18_000);
    }

    @Test
    void soundAndDamagedTurnsAreReadAsTheyAreDeclared() {
        int malformed = 0;
        for (int round = 0; round < 60_000; round++) {
            byte[] sound = ENCODED.encode(Actions.of(actions()));
            byte[] bytes = round % 4 == 0 ? sound : Damage.to(sound, random);
            Declared expected =
                    Damage.unlessMalformed(() -> Codec.of(Declared.class).decode(bytes));
            Actions actual = Damage.unlessMalformed(() -> ENCODED.decode(bytes));
            assertThat(actual == null).isEqualTo(expected == null);
            if (expected != null && actual != null) {
                compare(actual.encoded(), expected.actions());
            } else {
                malformed++;
            }
        }
        assertThat(List.of(malformed, plain, borrowed)).allMatch(count -> count > 2_000);
    }

    @Test
    void aReusedDraftEncodesAndWeighsAsAListDoes() {
        Actions.Draft draft = new Actions.Draft(4);
        for (int round = 0; round < 1_000; round++) {
            List<Action> actions = actions();
            draft.clear();
            for (Action action : actions) {
                switch (action) {
                    case Action.Put put -> draft.put(put.key(), put.value());
                    case Action.Patch patch -> draft.patch(patch.key(), patch.offset(), patch.bytes());
                    case Action.Send send
                    when send.spawn() == null -> draft.send(send.receiver(), send.payload(), send.cause());
                    case Action.SetTimer timer -> draft.setTimer(timer.name(), timer.dueMicros(), timer.payload());
                    case Action.Note note -> draft.note(note.note());
                    default -> draft.add(action);
                }
            }
            assertThat(ENCODED.encode(draft)).isEqualTo(ENCODED.encode(Actions.of(actions)));
            assertThat(draft.weight()).isEqualTo(draft.encoded().weight());
        }
    }

    @Test
    void aLargeTurnOfPlainActionsIsCheckedInFull() {
        Action large = new Action.Send("receiver", new Payload("", new byte[Limits.MESSAGE_BYTES + 1]), null, null);
        assertThat(Actions.of(List.of(large)).encoded().plainAndSmall()).isFalse();
    }

    @Test
    void aTurnThatIsMostlyNamesIsLargeToItsHostAndItsDepotAlike() {
        for (String name : List.of("k".repeat(200), "\u00e9\u20ac".repeat(40))) {
            for (Action action : List.of(
                    new Action.Put(name, new byte[1]),
                    new Action.Patch(name, 0, new byte[1]),
                    new Action.Remove(name),
                    new Action.SetTimer(name, 0, Payload.EMPTY),
                    new Action.CancelTimer(name))) {
                List<Action> actions = Collections.nCopies(6_000, action);
                Actions.Draft draft = new Actions.Draft(4);
                actions.forEach(draft::add);
                HostFrame.Turned sent = new HostFrame.Turned(1, 1, new Input(Input.Kind.TIMER, "t", 0), draft);
                byte[] frame = Codec.of(Frame.class).encode(sent);
                TurnBytes received = new TurnBytes(reader);
                received.copy(new FrameBytes().at(frame, 0, frame.length));

                assertThat(sent.isLarge()).isTrue();
                assertThat(List.of(received.weight(), received.decode().weight()))
                        .containsOnly(sent.weight());
                assertThat(List.of(draft.encoded().weight(), Actions.of(actions).weight()))
                        .containsOnly(draft.weight());
            }
        }
    }

    @Test
    void anOrdinaryTurnsKeysWeighNothing() {
        for (int valueBytes : List.of(8, 4_096)) {
            Actions actions =
                    Actions.of(Collections.nCopies(1_000, new Action.Put("k".repeat(40), new byte[valueBytes])));
            assertThat(actions.encoded().weight()).isEqualTo(1_000L * valueBytes);
        }
    }

    private void compare(Actions.Encoded actual, List<Action> expected) {
        assertThat(actual.count()).isEqualTo(expected.size());
        assertThat(actual.weight())
                .isEqualTo(expected.stream().mapToLong(Action::weight).sum());
        assertThat(actual.hops()).isEqualTo(!expected.isEmpty() && expected.getLast() instanceof Action.Hop);
        if (actual.plainAndSmall()) {
            plain++;
            TurnLimits.check(expected);
        }
        byte[] bytes = actual.encode();
        reader.open(bytes, 0, bytes.length);
        for (Action action : expected) {
            assertThat(reader.next()).isTrue();
            reader.describeIn(parsed);
            Action decoded = ActionReader.ACTIONS.decode(Arrays.copyOfRange(bytes, parsed.start, parsed.end));
            assertThat(ActionReader.ACTIONS.encode(decoded)).isEqualTo(ActionReader.ACTIONS.encode(action));
            switch (parsed.kind()) {
                case PUT -> compare(bytes, ((Action.Put) action).key(), ((Action.Put) action).value());
                case PATCH -> {
                    Action.Patch patch = (Action.Patch) action;
                    compare(bytes, patch.key(), patch.bytes());
                    assertThat(parsed.offset).isEqualTo(patch.offset());
                }
                case EDIT -> {
                    Action.Edit edit = (Action.Edit) action;
                    compare(bytes, edit.key(), edit.delta());
                    assertThat(parsed.offset).isEqualTo(edit.length());
                }
                case SET_TIMER ->
                    compare(
                            bytes,
                            ((Action.SetTimer) action).name(),
                            ((Action.SetTimer) action).payload().bytes());
                case SEND -> compare(bytes, (Action.Send) action);
                case NOTE -> assertThat(data(bytes)).isEqualTo(((Action.Note) action).note());
                case OTHER -> assertThat(action).isNotInstanceOf(Action.Note.class);
            }
        }
        assertThat(reader.next()).isFalse();
    }

    private byte[] data(byte[] bytes) {
        return Arrays.copyOfRange(bytes, parsed.dataFrom, parsed.dataFrom + parsed.dataLength);
    }

    private void compare(byte[] bytes, String name, byte[] data) {
        assertThat(Name.of(name).is(bytes, parsed.nameFrom, parsed.nameEnd - parsed.nameFrom))
                .isTrue();
        assertThat(parsed.nameHash).isEqualTo(name.hashCode());
        assertThat(data(bytes)).isEqualTo(data);
    }

    private void compare(byte[] bytes, Action.Send send) {
        borrowed++;
        Content expected = new Content(send.payload(), send.cause());
        assertThat(send.spawn()).isNull();
        compare(bytes, send.receiver(), send.payload().bytes());
        assertThat(parsed.footprint).isEqualTo(new Entry.Letter("", 1, 0, expected).footprint());
        // Members that have and have not decoded it must cut a parcel into the same bytes.
        assertThat(Arrays.copyOfRange(bytes, parsed.nameEnd, parsed.contentEnd()))
                .isEqualTo(CONTENTS.encode(expected));
    }

    private List<Action> actions() {
        List<Action> actions = new ArrayList<>();
        for (int left = random.nextInt(5); left > 0; left--) {
            actions.add(
                    switch (random.nextInt(20)) {
                        case 0, 1, 2 -> new Action.Put(text(), bytes());
                        case 3, 4, 5 -> new Action.Patch(text(), random.nextInt(8) - 1, bytes());
                        case 6 -> new Action.Remove(text());
                        case 7 -> new Action.Reply(payload());
                        case 8 -> new Action.SetTimer(text(), random.nextLong(), payload());
                        case 9 -> new Action.CancelTimer(text());
                        case 10 -> new Action.Hop(text(), null);
                        case 11 -> new Action.Retire();
                        case 12 -> new Action.Note(bytes());
                        case 14 -> new Action.Edit(text(), random.nextInt() >> random.nextInt(32), bytes());
                        case 13 -> new Action.Send(text(), payload(), null, new Spawn(text(), text()));
                        default -> new Action.Send(text(), payload(), random.nextBoolean() ? text() : null, null);
                    });
        }
        return actions;
    }

    private String text() {
        return switch (random.nextInt(40)) {
            case 0 -> "";
            case 1 -> "@outside";
            case 2 -> "n".repeat(Limits.NAME_CHARS + random.nextInt(2));
            case 3 -> "étoile";
            case 4 -> "a\n";
            case 5 -> "a\u007f";
            default -> "key" + random.nextInt(4);
        };
    }

    private Payload payload() {
        return new Payload(random.nextBoolean() ? "" : text(), bytes());
    }

    private byte[] bytes() {
        byte[] bytes = new byte[random.nextInt(8)];
        random.nextBytes(bytes);
        return bytes;
    }
}
