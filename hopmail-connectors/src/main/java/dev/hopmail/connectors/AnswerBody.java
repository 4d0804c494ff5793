package dev.hopmail.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hopmail.api.Limits;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.InflaterInputStream;

/**
 * The body of an HTTP answer. An agent never sees the headers, so what they say of its encoding is undone here, or else
 * an {@link IOException} says why it cannot be.
 *
 * @param cut there was more
 */
@SuppressWarnings("ArrayRecordComponent")
record AnswerBody(HttpHeaders headers, byte[] bytes, boolean cut) {
    private static final int MOST_CODINGS = 4;
    private static final Pattern CHARSET = Pattern.compile("(?i);\\s*charset\\s*=\\s*\"?([^\\s\";]+)");

    /** Without its transfer and content codings, and cut at that size however well it was compressed. */
    AnswerBody unpacked(int mostBytes) throws IOException {
        List<String> codings = codings();
        if (codings.size() > MOST_CODINGS) {
            throw new IOException("it is encoded " + codings.size() + " times over");
        }
        AnswerBody body = this;
        for (String coding : codings.reversed()) {
            body = body.bytes.length == 0 ? body : body.without(coding, mostBytes);
        }
        return body;
    }

    /** In the order in which they were applied, without its chunking. */
    List<String> codings() {
        List<String> transfer = codings("Transfer-Encoding");
        List<String> codings = new ArrayList<>(codings("Content-Encoding"));
        boolean chunked = !transfer.isEmpty() && transfer.getLast().equals("chunked");
        codings.addAll(transfer.subList(0, transfer.size() - (chunked ? 1 : 0)));
        return codings;
    }

    private List<String> codings(String header) {
        return headers.getAll(header).stream()
                .flatMap(value -> Arrays.stream(value.split(",")))
                .map(coding -> coding.strip().toLowerCase(Locale.ROOT))
                .filter(coding -> !coding.isEmpty() && !coding.equals("identity"))
                .toList();
    }

    private AnswerBody without(String coding, int mostBytes) throws IOException {
        if (!coding.matches("(x-)?gzip|deflate")) {
            throw new IOException("its encoding is " + coding + ", and only gzip and deflate are understood");
        }
        ByteArrayOutputStream plain = new ByteArrayOutputStream();
        InputStream packed = new ByteArrayInputStream(bytes);
        try (InputStream in =
                coding.equals("deflate") ? new InflaterInputStream(packed) : new GZIPInputStream(packed)) {
            byte[] piece = new byte[8192];
            for (int read = in.read(piece); read >= 0; read = in.read(piece)) {
                int room = mostBytes - plain.size();
                plain.write(piece, 0, Math.min(read, room));
                if (read > room) {
                    return new AnswerBody(headers, plain.toByteArray(), true);
                }
            }
        } catch (IOException e) {
            if (!cut || !(e instanceof EOFException)) {
                throw new IOException("it is not valid " + coding + ": " + e.getMessage(), e);
            }
        }
        return new AnswerBody(headers, plain.toByteArray(), cut);
    }

    boolean isJson() {
        return type().matches(".*[/+]json");
    }

    private String type() {
        return headers.get("Content-Type", "").replaceFirst(";.*", "").strip().toLowerCase(Locale.ROOT);
    }

    /** For people to read. */
    String text() throws IOException {
        return withoutMark(new String(bytes, charset().orElse(UTF_8))).strip() + (cut ? Limits.CUT : "");
    }

    /**
     * JSON, and text that names its charset, in UTF-8. All else is left as it is: servers add a charset to binary types
     * too, and XML names its own.
     */
    byte[] value() throws IOException {
        boolean text = type().startsWith("text/") && !type().endsWith("xml");
        Optional<Charset> charset =
                isJson() ? Optional.of(charset().orElse(UTF_8)) : text ? charset() : Optional.empty();
        if (charset.isEmpty() || (charset.get().equals(UTF_8) && !startsWithMark())) {
            return bytes;
        }
        try {
            return withoutMark(charset.get()
                            .newDecoder()
                            .decode(ByteBuffer.wrap(bytes))
                            .toString())
                    .getBytes(UTF_8);
        } catch (CharacterCodingException e) {
            throw new IOException("it is not valid " + charset.get(), e);
        }
    }

    private boolean startsWithMark() {
        return new String(bytes, 0, Math.min(3, bytes.length), UTF_8).equals("\uFEFF");
    }

    private static String withoutMark(String text) {
        return text.startsWith("\uFEFF") ? text.substring(1) : text;
    }

    private Optional<Charset> charset() throws IOException {
        Matcher named = CHARSET.matcher(headers.get("Content-Type", ""));
        try {
            return named.find() ? Optional.of(Charset.forName(named.group(1))) : Optional.empty();
        } catch (IllegalArgumentException e) {
            throw new IOException("its charset " + named.group(1) + " is unknown", e);
        }
    }
}
