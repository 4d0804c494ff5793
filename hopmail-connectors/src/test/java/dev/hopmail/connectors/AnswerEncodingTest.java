package dev.hopmail.connectors;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Connector;
import dev.hopmail.api.Limits;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Random;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;

/** An agent sees no headers, so it must get an answer with its encodings undone, or not at all. */
class AnswerEncodingTest {
    private static final String JSON = "Content-Type: application/json";
    private static final String TEXT = "\"geöffnet\"";
    private static final byte[] PLAIN = TEXT.getBytes(UTF_8);

    @Test
    void codingsAreUndoneInTheirOrder() throws IOException {
        assertReadAs(PLAIN, gzip(PLAIN), "Content-Encoding: GZIP");
        assertReadAs(PLAIN, gzip(PLAIN), "Content-Encoding: x-gzip", JSON);
        assertReadAs(PLAIN, deflate(PLAIN), "Content-Encoding: deflate");
        assertReadAs(PLAIN, PLAIN, "Content-Encoding: identity");
        assertReadAs(PLAIN, gzip(deflate(PLAIN)), "Content-Encoding: deflate", "Content-Encoding: gzip");
        assertReadAs(PLAIN, deflate(gzip(PLAIN)), "Content-Encoding: gzip", "Transfer-Encoding: deflate, chunked");
        assertThat(detail(gzip(PLAIN), "Content-Encoding: gzip")).isEqualTo(TEXT);
        assertThat(detail(new byte[0], "Content-Encoding: gzip")).isEmpty();
    }

    @Test
    void textIsGivenInUtf8AndOtherBytesAsTheyAre() {
        byte[] latin = TEXT.getBytes(ISO_8859_1);

        assertReadAs(PLAIN, latin, "Content-Type: text/plain; charset=\"ISO-8859-1\"");
        assertReadAs(PLAIN, TEXT.getBytes(UTF_16), JSON + ";charset=utf-16");
        assertReadAs(PLAIN, ("\uFEFF" + TEXT).getBytes(UTF_8), JSON);
        assertReadAs(latin, latin, "Content-Type: application/octet-stream;charset=ISO-8859-1");
        assertThat(detail(latin, "Content-Type: text/plain; charset=latin1")).isEqualTo(TEXT);
    }

    @Test
    void whatCannotBeUndoneIsNamedAndNotHandedOver() throws IOException {
        assertThat(read(PLAIN, "Content-Encoding: br").refusal()).contains("its encoding is br");
        assertThat(read(PLAIN, "Transfer-Encoding: compress, chunked").refusal())
                .contains("its encoding is compress");
        assertThat(read(PLAIN, "Content-Encoding: gzip").refusal()).contains("not valid gzip");
        assertThat(read(Arrays.copyOf(gzip(PLAIN), 20), "Content-Encoding: gzip")
                        .refusal())
                .contains("not valid gzip");
        assertThat(read(PLAIN, "Content-Type: text/plain; charset=x-scada").refusal())
                .contains("charset x-scada is unknown");
        assertThat(read(PLAIN, JSON + "; charset=us-ascii").refusal()).contains("not valid US-ASCII");
        assertThat(detail(PLAIN, "Content-Encoding: zstd"))
                .contains("its encoding is zstd")
                .doesNotContain(TEXT);
    }

    @Test
    void limitsApplyToWhatIsUnpacked() throws IOException {
        byte[] noise = new byte[100_000];
        new Random(1).nextBytes(noise);
        String hex = HexFormat.of().formatHex(noise);

        assertThat(read(gzip(new byte[Limits.MESSAGE_BYTES + 1]), "Content-Encoding: gzip")
                        .refusal())
                .contains("over the limit");
        assertThat(detail(gzip(hex.getBytes(UTF_8)), "Content-Encoding: gzip"))
                .startsWith(hex.substring(0, 1_000))
                .endsWith(Limits.CUT);
    }

    private static void assertReadAs(byte[] expected, byte[] body, String... headers) {
        Connector.Value value = read(body, headers);
        assertThat(value.refusal()).isEmpty();
        assertThat(Objects.requireNonNull(value.payload()).bytes()).isEqualTo(expected);
    }

    private static Connector.Value read(byte[] body, String... headers) {
        return fill(WebhookAnswer.toRead(), body, headers).value();
    }

    private static String detail(byte[] body, String... headers) {
        Connector.Result result = fill(WebhookAnswer.toCommand(), body, headers).judge(false);
        assertThat(result.confirmed()).isTrue();
        return result.detail();
    }

    private static WebhookAnswer fill(WebhookAnswer answer, byte[] body, String... headers) {
        HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        Arrays.stream(headers)
                .map(header -> header.split(": ", 2))
                .forEach(header -> response.headers().add(header[0], header[1]));
        answer.begin(response);
        answer.add(Unpooled.wrappedBuffer(body), Assertions::fail);
        return answer;
    }

    private static byte[] gzip(byte[] plain) throws IOException {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(packed)) {
            out.write(plain);
        }
        return packed.toByteArray();
    }

    private static byte[] deflate(byte[] plain) throws IOException {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (OutputStream out = new DeflaterOutputStream(packed)) {
            out.write(plain);
        }
        return packed.toByteArray();
    }
}
