import dev.hopmail.api.StateKey;
import dev.hopmail.client.Client;
import dev.hopmail.runtime.Hopmail;

/** What a message costs for each way to keep typed state. CPU leaves out the compilers' threads. */
Client client;

/** CPU is kept by thread, since a total would fall when an idle worker ends. */
record Gauges(double messages, Map<File, Long> servers, Map<File, Long> hosts, double diskBytes, long nanos) {}

double spent(Map<File, Long> from, Map<File, Long> to) {
    return to.keySet().stream().mapToLong(task -> Math.max(0, to.get(task) - from.getOrDefault(task, 0L))).sum();
}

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
            spent(from.servers, to.servers) / messages / 1e3,
            spent(from.hosts, to.hosts) / messages / 1e3,
            (to.diskBytes - from.diskBytes) / messages));
    Thread.sleep(2_000);
}

Gauges gauges(String prefix) throws IOException {
    double messages = IntStream.range(0, 200).mapToObj(i -> client.peek(prefix + i * 9)).toList().stream()
            .mapToLong(peek -> 10 * peek.join().get(StateKey.of("count", Long.class)).orElse(0L))
            .sum();
    long nanos = System.nanoTime();
    Map<File, Long> servers = new HashMap<>();
    Map<File, Long> hosts = new HashMap<>();
    double disk = 0;
    for (ProcessHandle process : ProcessHandle.of(Long.getLong("cluster")).orElseThrow().descendants().toList()) {
        Path proc = Path.of("/proc/" + process.pid());
        boolean server = Files.readString(proc.resolve("cmdline")).contains("\0server\0");
        for (File task : proc.resolve("task").toFile().listFiles()) {
            (server ? servers : hosts).put(task, cpuNanos(task.toPath()));
        }
        disk += Files.readAllLines(proc.resolve("io")).stream()
                .filter(line -> line.startsWith("write_bytes"))
                .mapToLong(line -> Long.parseLong(line.split(" ")[1]))
                .sum();
    }
    return new Gauges(messages, servers, hosts, disk, nanos);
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
