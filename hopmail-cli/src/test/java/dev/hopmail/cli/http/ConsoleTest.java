package dev.hopmail.cli.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpServer;
import dev.hopmail.runtime.Jvm;
import java.io.BufferedReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConsoleTest {
    private static final Path SOURCES = Path.of("../hopmail-gateway/console");
    private static final String HOSTILE_NAME = "<img src=x onerror=alert(1)> é/50%";

    private static HttpServer busyBreaker;
    private static Grid grid;
    private static Process console;
    private static String link;

    @BeforeAll
    static void start(@TempDir Path home) throws Exception {
        busyBreaker =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    exchange.sendResponseHeaders(503, -1);
                    exchange.close();
                });
        busyBreaker.start();
        String url = "http://127.0.0.1:" + busyBreaker.getAddress().getPort();
        grid = new Grid(home, Map.of("breakers.url", url, "breakers.stores_ids", "true")).deployMeter();
        console = new ProcessBuilder(Jvm.command(
                        Jvm.Profile.LARGE_HOST,
                        List.of("console", "--dir", grid.folder.path().toString())))
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        BufferedReader output = console.inputReader();
        link = output.readLine();
    }

    @AfterAll
    static void stop() {
        busyBreaker.stop(0);
        console.destroy();
        grid.close();
    }

    @Test
    void anOperatorToursItInChromium() throws Exception {
        assumeTrue(Files.isDirectory(SOURCES.resolve("node_modules")), "./check installs the browser's driver");
        grid.admin
                .post("/v1/agents", "{'name':'" + HOSTILE_NAME + "','type':'Meter','host':'host-0'}")
                .expect(201);
        for (int i = 0; i < 60; i++) {
            grid.admin.meter("meter-%02d".formatted(i));
        }
        String screenshots = Path.of("target/screenshots").toAbsolutePath().toString();
        String gateway = "https://" + grid.gateways().getFirst();
        String credentials = grid.folder.credentials("admin").toString();
        assertThat(grid.run(
                        SOURCES,
                        "npm",
                        "run",
                        "--silent",
                        "tour",
                        "--",
                        link,
                        HOSTILE_NAME,
                        screenshots,
                        gateway,
                        credentials,
                        String.valueOf(grid.cluster.process("server-1").pid()),
                        String.valueOf(grid.cluster.process("server-2").pid())))
                .contains("ok neverDoublesASendInAnOutage");
    }

    @Test
    void refusesOtherNamesOriginsAndTokens() throws Exception {
        String site = link.substring(0, link.indexOf("/#"));
        assertThat(curl(site + "/", "Accept: */*")).contains(" 200 ", "default-src 'none'", "frame-ancestors 'none'");
        assertThat(curl(site + "/", "Host: rebound.example")).contains(" 403 ");
        assertThat(curl(site + "/v1/status", "Origin: http://127.0.0.1:1")).contains(" 403 ");
        assertThat(curl(site + "/v1/status", "Authorization: Bearer guess")).contains(" 401 ");
    }

    private static String curl(String url, String header) throws Exception {
        return grid.run(grid.home, "curl", "-si", "-H", header, url);
    }
}
