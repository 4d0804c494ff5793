package dev.hopmail.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.javalin.Javalin;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SiteTest {
    private static final int TOTAL_BYTES = 1 << 20;
    private static final int LARGE_BYTES = 60 << 20;

    private final Allowance allowance = new Allowance(TOTAL_BYTES);
    private final List<Allowance.Share> held = new CopyOnWriteArrayList<>();
    private final Javalin site = Site.start(address(0), null, config -> {
        config.routes.post("/small", context -> {
            try (Allowance.Share share = allowance.admit(context, String.valueOf(context.queryParam("as")), 4)) {
                context.result(share.readBody(() -> {}));
            }
        });
        config.routes.post("/large", context -> {
            try (Allowance.Share share = allowance.admit(context, "any", LARGE_BYTES)) {
                share.readBody(() -> {});
            }
        });
        config.routes.post("/held", context -> {
            held.add(allowance.admit(context, "hog", TOTAL_BYTES));
            held.getLast().readBody(() -> {});
        });
    });

    private static InetSocketAddress address(int port) {
        return InetSocketAddress.createUnresolved("127.0.0.1", port);
    }

    @AfterEach
    void stop() {
        site.stop();
    }

    private String exchange(String requestLine, String rest) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), site.port())) {
            socket.getOutputStream()
                    .write((requestLine + " HTTP/1.1\r\nHost: x\r\nConnection: close\r\n" + rest).getBytes(UTF_8));
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private String chunked(String path, String body) throws IOException {
        return exchange(
                "POST " + path,
                "Transfer-Encoding: chunked\r\n\r\n" + Integer.toHexString(body.length()) + "\r\n" + body
                        + "\r\n0\r\n\r\n");
    }

    @Test
    void aBodyIsLimitedWhetherOrNotItDeclaresItsLength() throws IOException {
        assertThat(chunked("/small", "fits")).startsWith("HTTP/1.1 200").endsWith("fits");
        assertThat(chunked("/small", "large")).startsWith("HTTP/1.1 413").contains("limit of 4 bytes");
        assertThat(exchange("POST /small", "Content-Length: 9999999999\r\n\r\n"))
                .startsWith("HTTP/1.1 413");
        assertThat(exchange("POST /small", "Content-Length: 4\r\n\r\nfi"))
                .startsWith("HTTP/1.1 408")
                .contains("did not arrive whole");
    }

    @Test
    void aCallerThatHoldsAllTheRoomIsRefusedAndOthersAreNot() throws IOException {
        chunked("/held", "a".repeat(TOTAL_BYTES / 2));
        chunked("/held", "b".repeat(TOTAL_BYTES / 2));
        assertThat(chunked("/small?as=hog", "c")).startsWith("HTTP/1.1 429").contains("Retry-After: 1");
        assertThat(chunked("/small?as=other", "c")).startsWith("HTTP/1.1 200");

        held.getFirst().close();
        assertThat(chunked("/small?as=hog", "c")).startsWith("HTTP/1.1 200");
    }

    @Test
    void aCallerThatReadsOnlyAfterALargeUploadGetsItsRefusal() throws IOException {
        String upload = "Content-Length: " + LARGE_BYTES + "\r\n\r\n" + "a".repeat(LARGE_BYTES);

        assertThat(exchange("POST /large", upload)).startsWith("HTTP/1.1 429").containsOnlyOnce("try again");
        assertThat(exchange("POST /small", upload)).startsWith("HTTP/1.1 413");
        assertThat(chunked("/large", "a".repeat(LARGE_BYTES))).startsWith("HTTP/1.1 429");
    }

    @Test
    void aRefusalDoesNotWaitForTheUpload() throws IOException {
        for (String expect : List.of("", "Expect: 100-continue\r\n")) {
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), site.port())) {
                socket.setSoTimeout(20_000);
                String head = "POST /large HTTP/1.1\r\nHost: x\r\nContent-Length: " + LARGE_BYTES + "\r\n";
                socket.getOutputStream().write((head + expect + "\r\n").getBytes(UTF_8));

                assertThat(socket.getInputStream().readNBytes(12))
                        .asString(UTF_8)
                        .isEqualTo("HTTP/1.1 429");
            }
        }
    }

    @Test
    void anUploadHoldsOnlyWhatHasArrived() throws IOException {
        for (int i = 0; i < 16; i++) {
            assertThat(exchange("POST /held", "Content-Length: " + TOTAL_BYTES / 2 + "\r\n\r\nslow"))
                    .contains("did not arrive whole");
        }
        assertThat(held).hasSize(16);
        assertThat(chunked("/small?as=hog", "c")).startsWith("HTTP/1.1 200");
    }

    @Test
    void malformedHttpGetsAProblemToo() throws IOException {
        assertThat(exchange("GET /%zz", "\r\n")).startsWith("HTTP/1.1 400").contains(HttpProblem.CONTENT_TYPE);
        assertThat(exchange("GET /", "Padding: " + "x".repeat(33_000) + "\r\n\r\n"))
                .contains("too-large");
    }

    @Test
    void aPortInUseIsNamed() {
        assertThatThrownBy(() -> Site.start(address(site.port()), null, _ -> {}))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContainingAll("127.0.0.1:" + site.port(), "in use");
    }
}
