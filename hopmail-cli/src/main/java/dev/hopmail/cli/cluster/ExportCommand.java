package dev.hopmail.cli.cluster;

import dev.hopmail.cli.FolderOption;
import dev.hopmail.cli.Output;
import dev.hopmail.runtime.tls.Credentials;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Write a client's credentials as a PKCS #12 file, which a browser can import.")
final class ExportCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "NAME", description = "The client.")
    private String name = "";

    @Parameters(index = "1", paramLabel = "FILE", description = "A new file, such as admin.p12.")
    private Path file = Path.of("");

    @Mixin
    private final FolderOption folder = new FolderOption();

    @Mixin
    private final Output output = new Output();

    @Override
    public Integer call() {
        if (Files.exists(file)) {
            throw new IllegalArgumentException(file + " exists already; choose another name");
        }
        // Drawn here, since one given as an argument would be visible to every user of the machine.
        byte[] secret = new byte[12];
        new SecureRandom().nextBytes(secret);
        String password = HexFormat.of().formatHex(secret);
        Credentials.load(folder.folder().credentials(name)).exportPkcs12(file, password.toCharArray());
        output.print(
                Map.of("file", file.toString(), "password", password),
                "Wrote " + file + ". Its password is " + password);
        return 0;
    }
}
