import dev.hopmail.client.AgentFilter;
import dev.hopmail.client.Client;
import dev.hopmail.client.FeedQuery;
import dev.hopmail.runtime.Hopmail;

/** Grows a fleet to each size, and times searches and broadcasts there. Arguments: a seed, credentials, sizes. */
void main(String[] arguments) throws Exception {
    try (Client client = Hopmail.connect(List.of(arguments[0]), Path.of(arguments[1]), Duration.ofMinutes(3));
            Client bystander = Hopmail.connect(List.of(arguments[0]), Path.of(arguments[1]))) {
        int size = 0;
        for (String wanted : List.of(arguments).subList(2, arguments.length)) {
            grow(client, size, Integer.parseInt(wanted));
            size = Integer.parseInt(wanted);
            IO.println(size + " agents");
            AgentFilter feeder = AgentFilter.tagged("feeder", "0");
            time(bystander, "nothing", () -> pause(2_000));
            for (int run = 0; run < 5; run++) {
                time(bystander, "find one feeder", () -> client.find(feeder).join().size());
            }
            for (int run = 0; run < 3; run++) {
                time(bystander, "find all", () -> client.find(AgentFilter.all()).join().size());
            }
            long before = heard(client);
            time(bystander, "broadcast to one feeder", () -> broadcast(client, feeder));
            time(bystander, "broadcast to all", () -> broadcast(client, AgentFilter.all()));
            awaitHandled(client, before + size + FEEDER_SIZE);
        }
    }
}

static final int FEEDER_SIZE = 100;
int broadcasts;

void grow(Client client, int from, int to) {
    Deque<CompletableFuture<Void>> underWay = new ArrayDeque<>();
    for (int i = from; i < to; i++) {
        underWay.add(client.create(name(i), "Meter", null, String.valueOf(i / FEEDER_SIZE)));
        if (underWay.size() > 2_000) {
            underWay.remove().join();
        }
    }
    underWay.forEach(CompletableFuture::join);
    pause(5_000);
}

/** The order of names is not that of the agents in memory. */
String name(int number) {
    return "meter-" + HexFormat.of().toHexDigits(number * 0x9E3779B1);
}

long broadcast(Client client, AgentFilter filter) {
    String id = "storm-" + ++broadcasts;
    long start = System.nanoTime();
    var broadcast = client.broadcast(id, filter, "brace").join();
    IO.println("  (saved in " + (System.nanoTime() - start) / 1_000_000 + " ms)");
    while (!broadcast.done()) {
        pause(20);
        broadcast = client.broadcastStatus(id).join();
    }
    return broadcast.sent() - broadcast.returned();
}

void awaitHandled(Client client, long due) {
    long start = System.nanoTime();
    for (long handled = 0; handled < due && System.nanoTime() - start < 60e9; pause(500)) {
        handled = heard(client);
        IO.println("  handled %d of %d after %d ms".formatted(handled, due, (System.nanoTime() - start) / 1_000_000));
    }
}

long heard(Client client) {
    return LongStream.rangeClosed(1, broadcasts + 1)
            .map(times -> times * client.find(AgentFilter.tagged("heard", "" + times)).join().size())
            .sum();
}

/** Meanwhile a lookup shows whether leaders stall, and an emit whether mail to homes waits. */
void time(Client bystander, String what, Supplier<Object> action) {
    long start = System.nanoTime();
    var took = apart(() -> action.get() + " in " + (System.nanoTime() - start) / 1_000_000);
    var lookups = apart(() -> probe(took, agent -> bystander.locate(agent).join()));
    String emits = probe(took, agent -> {
        String end = bystander.feed(FeedQuery.of("emits"), "end").join().cursor();
        bystander.sender("admin").send(agent, 1).join();
        bystander.feed(FeedQuery.of("emits").waiting(Duration.ofSeconds(60)), end).join();
    });
    IO.println("  %s: %s ms; lookups: %s; emits: %s".formatted(what, took.join(), lookups.join(), emits));
}

CompletableFuture<String> apart(Supplier<String> work) {
    return CompletableFuture.supplyAsync(work, Thread::startVirtualThread);
}

String probe(Future<?> until, Consumer<String> call) {
    List<Long> millis = new ArrayList<>();
    do {
        long start = System.nanoTime();
        call.accept(name(millis.size() % FEEDER_SIZE));
        millis.add((System.nanoTime() - start) / 1_000_000);
        pause(5);
    } while (!until.isDone());
    Collections.sort(millis);
    return "median %d ms, worst %d ms".formatted(millis.get(millis.size() / 2), millis.getLast());
}

int pause(int millis) {
    LockSupport.parkNanos(millis * 1_000_000L);
    return 0;
}
