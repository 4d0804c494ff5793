package dev.hopmail.verify.fault;

import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.runtime.bundle.Bundles;
import dev.hopmail.verify.agent.Errand;
import dev.hopmail.verify.agent.Filler;
import dev.hopmail.verify.agent.Flood;
import dev.hopmail.verify.agent.Forgotten;
import dev.hopmail.verify.agent.Orders;
import dev.hopmail.verify.agent.Sample;
import dev.hopmail.verify.agent.Step;
import dev.hopmail.verify.agent.Stock;
import dev.hopmail.verify.agent.Witness;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** Deploys the witness as a bundle. It does whatever a message says, so no host has it built in. */
public final class WitnessJar {
    private WitnessJar() {}

    /** Jars of different editions differ, so each is a new version. It is refused where it would displace other agents' code. */
    public static RosterAnswer.Bundles deploy(ClientNode client, long edition) throws IOException {
        Path jar = Files.createTempFile("witness-", ".jar");
        try {

            return new Bundles(client).deploy(write(jar, edition), "witness.jar", false);
        } finally {
            Files.delete(jar);
        }
    }

    private static Path write(Path file, long edition) throws IOException {
        try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(file))) {
            jar.putNextEntry(new JarEntry("edition-" + edition));

            for (Class<?> outer : List.of(
                    Witness.class,
                    Orders.class,
                    Errand.class,
                    Step.class,
                    Flood.class,
                    Sample.class,
                    Filler.class,
                    Stock.class,
                    Forgotten.class)) {
                for (Class<?> type : outer.getNestMembers()) {
                    String name = type.getName().replace('.', '/') + ".class";
                    jar.putNextEntry(new JarEntry(name));
                    try (InputStream in = Objects.requireNonNull(type.getResourceAsStream("/" + name))) {
                        in.transferTo(jar);
                    }
                }
            }
        }
        return file;
    }
}
