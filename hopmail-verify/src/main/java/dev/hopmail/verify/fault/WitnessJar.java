package dev.hopmail.verify.fault;

import dev.hopmail.verify.agent.Errand;
import dev.hopmail.verify.agent.Step;
import dev.hopmail.verify.agent.Witness;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** Packs the witness as a bundle, which hosts prefer to their built-in copy. */
final class WitnessJar {
    private WitnessJar() {}

    /** Jars of different editions differ, so each is a new version. */
    static Path write(Path file, long edition) throws IOException {
        try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(file))) {
            jar.putNextEntry(new JarEntry("edition-" + edition));
            for (Class<?> outer : List.of(Witness.class, Errand.class, Step.class)) {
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
