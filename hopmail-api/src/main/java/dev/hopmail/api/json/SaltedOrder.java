package dev.hopmail.api.json;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.util.JsonGeneratorDelegate;

/**
 * A message's JSON, with the places of the sets and maps whose order differs from one JVM to the next. A lane knows a
 * repeat by its bytes, so unless they are sorted a program that has restarted is told that it sent other content.
 */
final class SaltedOrder extends ByteArrayOutputStream {
    // Where each one's first member begins.
    private final List<Integer> starts = new ArrayList<>();

    SaltedOrder() {
        super(0);
    }

    /** Notes the places, if the generator writes to one of these. */
    static JsonGenerator watched(JsonGenerator out) {
        return out.streamWriteOutputTarget() instanceof SaltedOrder text ? text.new Watching(out) : out;
    }

    /** Null if there is nothing to sort. */
    byte @Nullable [] sorted() {
        if (starts.isEmpty()) {
            return null;
        }
        byte[] json = toByteArray();
        // Inner ones first, since their bytes decide the order of what holds them.
        starts.reversed().forEach(start -> sortMembers(json, start));
        return json;
    }

    private static void sortMembers(byte[] json, int start) {
        List<byte[]> members = new ArrayList<>();
        int end = start - 1;
        do {
            int from = end + 1;
            end = endOfMember(json, from);
            members.add(Arrays.copyOfRange(json, from, end));
        } while (json[end] == ',');
        members.sort(Arrays::compareUnsigned);
        int at = start;
        for (byte[] member : members) {
            System.arraycopy(member, 0, json, at, member.length);
            at += member.length;
            if (at < end) {
                json[at++] = ',';
            }
        }
    }

    private static int endOfMember(byte[] json, int from) {
        int depth = 0;
        for (int at = from; ; at++) {
            byte next = json[at];
            if (next == '"') {
                do {
                    at += json[at] == '\\' ? 2 : 1;
                } while (json[at] != '"');
            } else if (next == '[' || next == '{') {
                depth++;
            } else if (depth == 0 && (next == ',' || next == ']' || next == '}')) {
                return at;
            } else if (next == ']' || next == '}') {
                depth--;
            }
        }
    }

    private final class Watching extends JsonGeneratorDelegate {
        Watching(JsonGenerator out) {
            super(out, false);
        }

        @Override
        public JsonGenerator writeStartArray(Object value) {
            return note(super.writeStartArray(value), value);
        }

        @Override
        public JsonGenerator writeStartArray(Object value, int size) {
            return note(super.writeStartArray(value, size), value);
        }

        @Override
        public JsonGenerator writeStartObject(Object value) {
            return note(super.writeStartObject(value), value);
        }

        @Override
        public JsonGenerator writeStartObject(Object value, int size) {
            return note(super.writeStartObject(value, size), value);
        }

        private JsonGenerator note(JsonGenerator self, @Nullable Object value) {
            if (Containers.hasSaltedOrder(value)) {
                starts.add(size() + delegate.streamWriteOutputBuffered());
            }
            return self;
        }
    }
}
