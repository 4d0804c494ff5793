package dev.hopmail.cli.project;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hopmail.api.Agent;
import dev.hopmail.core.host.Code;
import dev.hopmail.runtime.Hopmail;
import dev.hopmail.runtime.bundle.Jars;
import dev.hopmail.sim.Simulation;
import dev.hopmail.testkit.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Copies this release's jars and poms into a Maven repository inside a project, since no public registry has them. */
final class ProjectRepository {
    private static final Map<String, Class<?>> MODULES = Map.of(
            "hopmail-api", Agent.class,
            "hopmail-core", Code.class,
            "hopmail-runtime", Hopmail.class,
            "hopmail-sim", Simulation.class,
            "hopmail-testkit", TestCluster.class);

    private static final Pattern FIRST_VERSION = Pattern.compile("<version>(.+?)</version>");

    private final Path root;
    private final String release;
    private final String version;

    private ProjectRepository(Path root, String release, String version) {
        this.root = root;
        this.release = release;
        this.version = version;
    }

    /** Returns the version that the project must ask for. */
    static String write(Path root) throws IOException {
        SortedMap<String, byte[]> jars = new TreeMap<>();
        for (var module : MODULES.entrySet()) {
            String location = module.getValue()
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toString();
            jars.put(module.getKey(), Jars.ofClassPath(Path.of(URI.create(location))));
        }
        String parent = Templates.read("poms/pom.xml");
        String release = FIRST_VERSION
                .matcher(parent)
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
        // Maven keeps the first jar that it sees of a version for ever, so each build of Hopmail needs its own.
        String version =
                release + "-" + sha1(jars.values().toArray(byte[][]::new)).substring(0, 8);

        ProjectRepository repository = new ProjectRepository(root, release, version);
        repository.addPom("hopmail-parent", parent);
        for (var jar : jars.entrySet()) {
            repository.addPom(jar.getKey(), Templates.read("poms/" + jar.getKey() + "/pom.xml"));
            repository.add(jar.getKey(), ".jar", jar.getValue());
        }
        return version;
    }

    private void addPom(String artifact, String pom) throws IOException {
        String renumbered = pom.replace("<version>" + release + "</version>", "<version>" + version + "</version>");
        add(artifact, ".pom", renumbered.getBytes(UTF_8));
    }

    private void add(String artifact, String extension, byte[] bytes) throws IOException {
        Path folder = Files.createDirectories(root.resolve("dev", "hopmail", artifact, version));
        String name = artifact + "-" + version + extension;
        Files.write(folder.resolve(name), bytes);
        Files.writeString(folder.resolve(name + ".sha1"), sha1(bytes));
    }

    private static String sha1(byte[]... parts) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-1");
            for (byte[] part : parts) {
                digest.update(part);
            }
            return HexFormat.of().formatHex(digest.digest());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
