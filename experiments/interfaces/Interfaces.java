import dev.hopmail.api.*;
import dev.hopmail.client.*;
import dev.hopmail.runtime.Hopmail;
import io.netty.handler.ssl.*;
import java.io.*;
import java.net.URI;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import java.util.regex.Pattern;
import javax.net.ssl.*;

/**
 * Times the Java client and the HTTP API of a trial cluster that has Subject deployed. Arguments: PORT CREDENTIALS
 * [CASES]. Each case runs for a second to warm up, and then for two. Each ends by checking its agents' counts.
 */
public class Interfaces {
    static final StateKey<Long> COUNT = StateKey.of("count", Long.class);
    static Client client;
    static Sender sender;
    static SSLSocketFactory tls;
    static String url;
    static Pattern cases;
    static int agents;

    /** One caller and its agent. */
    static class Caller {
        final String agent = "timed-" + agents++;
        String lane;
        long sent, first;
        int moves;

        Caller(int kibibytes) {
            client.create(agent, "Subject", "host-" + agents % 6, null).join();
            for (int left = kibibytes; left > 0; left -= 1024, sent++) {
                sender.ask(agent, Math.min(left, 1024)).join();
            }
            first = sent;
        }

        void send(int count, byte[] payload) {
            List<CompletableFuture<Receipt>> receipts = new ArrayList<>();
            for (int i = 0; i < count; i++, sent++) {
                receipts.add(sender.send(agent, payload));
            }
            receipts.forEach(receipt -> check(receipt.join().acknowledged(), receipt.join()));
        }

        void ask(byte[] payload) {
            check(sender.ask(agent, payload).join().orElseThrow().as(Long.class) == ++sent, "the reply");
        }

        void post(int count, String message) throws IOException {
            if (lane == null) {
                lane = "/v1/lanes/" + new String(http("POST", "/v1/lanes", "{\"agent\":\"" + agent + "\"}")).split("\"")[3] + "/messages";
            }
            long number = sent - first + 1;
            if (count == 1) {
                http("PUT", lane + "/" + number, message);
            } else {
                http("POST", lane, "{\"first\":" + number + ",\"messages\":[" + String.join(",", Collections.nCopies(count, message)) + "]}");
            }
            sent += count;
        }

        /** To another district, until it has answered there. */
        void hop() {
            client.move(agent, moves++ % 2 == 0 ? "host-0" : "host-5").join();
            ask(new byte[1]);
        }
    }

    interface Call {
        void make(Caller caller) throws Exception;
    }

    static void check(boolean holds, Object what) {
        if (!holds) {
            throw new AssertionError(what);
        }
    }

    static byte[] http(String method, String path, String body) throws IOException {
        var request = (HttpsURLConnection) URI.create(url + path).toURL().openConnection();
        request.setSSLSocketFactory(tls);
        request.setRequestMethod(method);
        if (body != null) {
            request.setDoOutput(true);
            request.setRequestProperty("Content-Type", "application/json");
            request.getOutputStream().write(body.getBytes());
        }
        try (InputStream answer = request.getInputStream()) {
            return answer.readAllBytes();
        }
    }

    static void time(String name, int callers, int stateKibibytes, int messages, Call call) throws Exception {
        if (!cases.matcher(name).find()) {
            return;
        }
        List<Caller> all = new ArrayList<>();
        while (all.size() < callers) {
            all.add(new Caller(stateKibibytes));
        }
        List<Long> nanos = Collections.synchronizedList(new ArrayList<>());
        long elapsed = 0;
        for (long length : new long[] {1_000_000_000, 2_000_000_000}) {
            nanos.clear();
            long start = System.nanoTime();
            try (var threads = Executors.newCachedThreadPool()) {
                for (Future<Object> done : threads.invokeAll(all.stream().<Callable<Object>>map(caller -> () -> {
                    for (long now = start; now - start < length; ) {
                        call.make(caller);
                        nanos.add(-now + (now = System.nanoTime()));
                    }
                    check(client.read(caller.agent).join().get(COUNT).orElse(0L) == caller.sent, "the count");
                    return caller;
                }).toList())) {
                    done.get();
                }
            }
            elapsed = System.nanoTime() - start;
        }
        Collections.sort(nanos);
        System.out.printf("%-34s p50 %8.2f ms  p99 %8.2f ms  %9.1f a second%n", name, nanos.get(nanos.size() / 2) / 1e6,
                nanos.get(nanos.size() * 99 / 100) / 1e6, nanos.size() * 1e9 * messages / elapsed);
    }

    public static void main(String[] args) throws Exception {
        int port = Integer.parseInt(args[0]);
        Path credentials = Path.of(args[1]);
        cases = Pattern.compile(args.length > 2 ? args[2] : "");
        System.setProperty("http.maxConnections", "32");
        client = Hopmail.connect(List.of("127.0.0.1:" + port), credentials);
        sender = client.sender("admin/timed");
        url = "https://127.0.0.1:" + (port + 1);
        tls = ((JdkSslContext) SslContextBuilder.forClient().sslProvider(SslProvider.JDK)
                .keyManager(credentials.resolve("cert.pem").toFile(), credentials.resolve("key.pem").toFile())
                .trustManager(credentials.resolve("ca.pem").toFile()).build()).context().getSocketFactory();
        byte[] small = new byte[100], large = new byte[1 << 20];
        new Random(1).nextBytes(large);
        String smallJson = "{\"kind\":\"Reading\",\"value\":{\"feeder\":\"F12\",\"volts\":11023.5,\"amps\":[310,305,322],\"closed\":true}}";
        String largeJson = "{\"base64\":\"" + Base64.getEncoder().encodeToString(large) + "\"}";

        time("java send 100 B, 16 x 256 at once", 16, 0, 256, caller -> caller.send(256, small));
        time("http batch of 256, 16 callers", 16, 0, 256, caller -> caller.post(256, smallJson));
        time("http send 100 B, 16 callers", 16, 0, 1, caller -> caller.post(1, smallJson));
        time("java send 100 B", 1, 0, 1, caller -> caller.send(1, small));
        time("java ask 100 B", 1, 0, 1, caller -> caller.ask(small));
        time("java ask 1 MiB", 1, 0, 1, caller -> caller.ask(large));
        time("http send 100 B", 1, 0, 1, caller -> caller.post(1, smallJson));
        time("http batch of 256", 1, 0, 256, caller -> caller.post(256, smallJson));
        time("http send 1 MiB", 1, 0, 1, caller -> caller.post(1, largeJson));
        for (int kibibytes : new int[] {4, 16 << 10}) {
            String size = kibibytes == 4 ? "4 KiB" : "16 MiB";
            time("java read " + size, 1, kibibytes, 1, caller -> client.read(caller.agent).join());
            time("http read " + size, 1, kibibytes, 1, caller -> http("GET", "/v1/agents/" + caller.agent + "/state", null));
            time("hop " + size, 1, kibibytes, 1, Caller::hop);
        }
        System.exit(0);
    }
}
