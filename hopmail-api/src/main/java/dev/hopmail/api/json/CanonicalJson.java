package dev.hopmail.api.json;

import dev.hopmail.api.Limits;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.json.JsonMapper;

/**
 * The one spelling of a message that is given as JSON text: no spacing, keys in order, and numbers as they were written.
 * So a repeat is a duplicate however it is laid out, and whichever way it comes in. No tree is built.
 */
public final class CanonicalJson extends ByteArrayOutputStream {
    /** The value is over a message's limit. */
    public static final class TooLargeException extends IllegalArgumentException {
        private static final long serialVersionUID = 1;

        TooLargeException() {
            super("the message is over the limit of " + Limits.MESSAGE_BYTES + " bytes");
        }
    }

    private record Member(String key, int from, int to) {}

    private static final JsonMapper MAPPER = new JsonMapper(new ForgetfulFactory(JsonFactory.builder()));

    private static final int SMALL_BYTES = 128 << 10;

    private CanonicalJson() {}

    /** Reads the value that begins at the parser's token. */
    public static byte[] read(JsonParser in) {
        CanonicalJson text = new CanonicalJson();
        try (JsonGenerator out = MAPPER.createGenerator(text)) {
            text.copy(in, out);
            text.position(out);
        }
        return text.toByteArray();
    }

    /** The canonical form of one JSON object or array. Other bytes may be a user's own frame, in which a space is data. */
    public static byte[] orAsItIs(byte[] json) {
        if (json.length == 0 || (json[0] != '{' && json[0] != '[')) {
            return json;
        } else if (json.length <= SMALL_BYTES) {
            return orAsItIsNow(json);
        }
        // Sorting many keys takes twenty times their size for a moment, so large values take turns.
        synchronized (MAPPER) {
            return orAsItIsNow(json);
        }
    }

    private static byte[] orAsItIsNow(byte[] json) {
        try (JsonParser in = MAPPER.createParser(json)) {
            in.nextToken();
            byte[] canonical = read(in);
            return in.nextToken() == null ? canonical : json;
        } catch (JacksonException | TooLargeException _) {
            return json;
        }
    }

    private void copy(JsonParser in, JsonGenerator out) {
        switch (in.currentToken()) {
            case START_OBJECT -> copyObject(in, out);
            case START_ARRAY -> {
                out.writeStartArray();
                while (in.nextToken() != JsonToken.END_ARRAY) {
                    copy(in, out);
                }
                out.writeEndArray();
            }
            case VALUE_NUMBER_INT -> out.writeNumber(in.getString());
            case VALUE_NUMBER_FLOAT -> {
                out.writeNumber(in.getString());
                requireReadable(in);
            }
            default -> out.copyCurrentEvent(in);
        }
    }

    private static void requireReadable(JsonParser in) {
        try {
            in.getDecimalValue();
        } catch (NumberFormatException e) {
            throw new StreamReadException(in, "the number " + in.getString() + " is out of range", e);
        }
    }

    private void copyObject(JsonParser in, JsonGenerator out) {
        List<Member> members = new ArrayList<>();
        out.writeStartObject();
        int start = position(out);
        for (String key = in.nextName(); key != null; key = in.nextName()) {
            int from = members.isEmpty() ? start : members.getLast().to() + 1;
            out.writeName(key);
            in.nextToken();
            copy(in, out);
            members.add(new Member(key, from, position(out)));
        }
        if (members.size() > 1) {
            sort(members, start, in);
        }
        out.writeEndObject();
    }

    private void sort(List<Member> members, int start, JsonParser in) {
        members.sort(Comparator.comparing(Member::key));
        byte[] unsorted = Arrays.copyOfRange(buf, start, count);
        count = start;
        for (int i = 0; i < members.size(); i++) {
            Member member = members.get(i);
            if (i > 0) {
                if (member.key().equals(members.get(i - 1).key())) {
                    throw new StreamReadException(in, "Duplicate key \"" + member.key() + "\"");
                }
                write(',');
            }
            write(unsorted, member.from() - start, member.to() - member.from());
        }
    }

    private int position(JsonGenerator out) {
        out.flush();
        if (count > Limits.MESSAGE_BYTES) {
            throw new TooLargeException();
        }
        return count;
    }
}
