import dev.hopmail.api.StateKey;
import dev.hopmail.client.Client;
import dev.hopmail.runtime.Hopmail;

/** What a message costs for each way to keep typed state. CPU leaves out the compilers' threads. */
Client client;

record Gauges(double messages, double serverNanos, double hostNanos, double diskBytes, long nanos) {}

void main(String[] args) throws Exception {
    client = Hopmail.connect(List.of("127.0.0.1:" + args[0]), Path.of(args[1]));
    for (int i = 2; i < args.length; i++) {
        measure(args[i], "r" + i + "-");
    }
    System.exit(0);
}

void measure(String type, String prefix) throws Exception {
    long until = System.currentTimeMillis() + 22_000;
    IntStream.range(0, 2000)
            .mapToObj(i -> client.create(prefix + i, type, "host-" + i % 6, until))
            .toList()
            .forEach(CompletableFuture::join);
    Thread.sleep(Math.max(0, until - 9_000 - System.currentTimeMillis()));
    Gauges from = gauges(prefix);
    Thread.sleep(8_000);
    Gauges to = gauges(prefix);
    double messages = to.messages - from.messages;
    IO.println("%s: %.0f a second, us on servers %.1f, on hosts %.1f, disk %.0f B".formatted(
            type,
            messages * 1e9 / (to.nanos - from.nanos),
            (to.serverNanos - from.serverNanos) / messages / 1e3,
            (to.hostNanos - from.hostNanos) / messages / 1e3,
            (to.diskBytes - from.diskBytes) / messages));
    Thread.sleep(2_000);
}

Gauges gauges(String prefix) throws IOException {
    double messages = IntStream.range(0, 200).mapToObj(i -> client.peek(prefix + i * 9)).toList().stream()
            .mapToLong(peek -> 10 * peek.join().get(StateKey.of("count", Long.class)).orElse(0L))
            .sum();
    long nanos = System.nanoTime();
    double[] cpu = new double[2];
    double disk = 0;
    for (ProcessHandle process : ProcessHandle.of(Long.getLong("cluster")).orElseThrow().descendants().toList()) {
        Path proc = Path.of("/proc/" + process.pid());
        boolean server = Files.readString(proc.resolve("cmdline")).contains("\0server\0");
        for (File task : proc.resolve("task").toFile().listFiles()) {
            cpu[server ? 0 : 1] += cpuNanos(task.toPath());
        }
        disk += Files.readAllLines(proc.resolve("io")).stream()
                .filter(line -> line.startsWith("write_bytes"))
                .mapToLong(line -> Long.parseLong(line.split(" ")[1]))
                .sum();
    }
    return new Gauges(messages, cpu[0], cpu[1], disk, nanos);
}

long cpuNanos(Path task) {
    try {
        return Files.readString(task.resolve("comm")).contains("Compiler")
                ? 0
                : Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ")[0]);
    } catch (IOException ended) {
        return 0;
    }
}
