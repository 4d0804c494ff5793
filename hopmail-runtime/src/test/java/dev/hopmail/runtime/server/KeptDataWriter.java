package dev.hopmail.runtime.server;

import static dev.hopmail.runtime.server.KeptCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import dev.hopmail.client.Lane;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.log.Seen;
import dev.hopmail.core.log.Storage;
import dev.hopmail.core.node.Observer;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.runtime.bundle.Bundles;
import dev.hopmail.runtime.bundle.Jars;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.Ports;
import dev.hopmail.runtime.disk.DiskFaults;
import dev.hopmail.runtime.disk.FileStorage;
import dev.hopmail.runtime.disk.LevelFile;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Writes a release's fixture for {@link KeptDataTest}. docs/internals/formats.md has the command. */
@EnabledIfSystemProperty(named = "release", matches = ".+")
class KeptDataWriter {
    @Test
    void write(@TempDir Path temp) throws IOException {
        ClusterMap map = Planner.local(List.of(1, 1), Ports.free(3), Layout.DEFAULT, List.of());
        ClusterFolder folder = ClusterFolder.create(temp.resolve("cluster"), map);
        Path jar = Files.write(temp.resolve("keeper.jar"), Jars.ofClasses(Keeper.class));
        try (KeptCluster cluster = new KeptCluster(folder, map)) {
            new Bundles(cluster.client).deploy(jar, "keeper.jar", false);
            populate(cluster, KeptDataTest.IN_SNAPSHOT);
        }
        takeSnapshots(folder, map);
        try (KeptCluster cluster = new KeptCluster(folder, map)) {
            Files.write(jar, Jars.ofClasses(Keeper.class, Filler.class));
            new Bundles(cluster.client).deploy(jar, "second.jar", false);
            populate(cluster, KeptDataTest.IN_LOG);
        }
        pack(folder.path(), KeptDataTest.FIXTURES.resolve(System.getProperty("release") + ".zip"));
    }

    private static void populate(KeptCluster cluster, String prefix) {
        cluster.startHosts(_ -> new CompletableFuture<>());
        ClientNode client = cluster.client;
        client.create(prefix + "paused", "Keeper", "host-0", "wait 3").join();
        await("the timer", () -> cluster.diary(prefix + "paused"), "wait");
        client.pause(prefix + "paused").join();
        client.sender(ClusterFolder.ADMIN).send(prefix + "paused", "first").join();
        client.sender(ClusterFolder.ADMIN).send(prefix + "paused", "second").join();
        assertThat(client.inspect(prefix + "paused").join().timers()).isOne();

        client.create(prefix + "teller", "Keeper", "host-0", "tell " + prefix + "unborn")
                .join();
        client.create(prefix + "opener", "Keeper", "host-1", "open " + prefix + "breaker")
                .join();
        client.create(prefix + "hopper", "Keeper", "host-0", "hop host-1").join();
        client.create(prefix + "asked", "Keeper", "host-1", null).join();
        client.create(prefix + "retired", "Keeper", "host-1", null).join();
        client.retire(prefix + "retired").join();
        Lane lane = client.openLane(ClusterFolder.ADMIN, prefix + "asked").join();
        client.post(lane, 1, Payload.of("ask"), null).join();
        client.awaitReply(lane, 1).join();
        client.sender(ClusterFolder.ADMIN).ask(prefix + "hopper", "ask").join();
        await("the outbox", () -> cluster.diary(prefix + "teller"), "tell");
        await("the effect", () -> cluster.diary(prefix + "opener"), "open");
    }

    /** A server would wait for megabytes of log, so its members are run here on storage that asks at once. */
    private static void takeSnapshots(ClusterFolder folder, ClusterMap map) throws IOException {
        AtomicBoolean wanted = new AtomicBoolean();
        List<Network> networks = new ArrayList<>();
        List<FileStorage> stores = new ArrayList<>();
        List<RunningMembers> servers = new ArrayList<>();
        for (ClusterMap.Server server : map.servers()) {
            Network network = new Network(Credentials.load(folder.credentials(server.name())));
            FileStorage files = FileStorage.open(
                    folder.data(server.name()), network.credentials().owner(), new DiskFaults());
            network.eras().enter(files.identity().era());
            network.levels().resume(LevelFile.read(folder.data(server.name())), _ -> true);
            RunningMembers members = RunningMembers.on(
                    files, server.name(), network, Seen.in(new HashMap<>()), Observer.NONE, Tuning.DEFAULT);
            network.listen(server.address());
            for (ClusterMap.Group group : map.groups()) {
                members.start(group, new Topology(map), eager(files.group(group.id()), wanted));
            }
            networks.add(network);
            stores.add(files);
            servers.add(members);
        }
        for (RunningMembers members : servers) {
            map.groups().forEach(group -> await("a replay", () -> hasCaughtUp(members, group), true));
        }
        wanted.set(true);
        for (ClusterMap.Server server : map.servers()) {
            for (ClusterMap.Group group : map.groups()) {
                Path snapshot = KeptDataTest.snapshot(folder, server, group);
                await("a snapshot", () -> Files.exists(snapshot), true);
            }
        }
        networks.forEach(Network::close);
        for (FileStorage files : stores) {
            files.close();
        }
    }

    private static boolean hasCaughtUp(RunningMembers members, ClusterMap.Group group) {
        CompletableFuture<Boolean> answer = new CompletableFuture<>();
        members.status(group.id(), log -> answer.complete(log.verified() && log.appliedIndex() == log.lastIndex()));
        return answer.join();
    }

    private static Storage eager(Storage real, AtomicBoolean wanted) {
        return (Storage) Proxy.newProxyInstance(
                Storage.class.getClassLoader(),
                new Class<?>[] {Storage.class},
                (_, method, arguments) ->
                        method.getName().equals("wantsSnapshot") ? wanted.get() : method.invoke(real, arguments));
    }

    /** Only the servers' data, and no keys. An existing fixture is never replaced. */
    private static void pack(Path cluster, Path archive) throws IOException {
        try (Stream<Path> files = Files.walk(cluster.resolve("data"));
                var zip = new ZipOutputStream(Files.newOutputStream(archive, StandardOpenOption.CREATE_NEW))) {
            for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                // A folder's identity ties it to keys that are not kept, and its last start to the very files.
                if (!file.toString().endsWith("spare") && !file.endsWith("identity") && !file.endsWith("last-start")) {
                    zip.putNextEntry(new ZipEntry(cluster.relativize(file).toString()));
                    Files.copy(file, zip);
                }
            }
        }
    }
}
