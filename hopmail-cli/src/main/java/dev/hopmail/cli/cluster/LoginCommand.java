package dev.hopmail.cli.cluster;

import dev.hopmail.cli.FolderOption;
import dev.hopmail.cli.Output;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.gateway.signon.Login;
import dev.hopmail.gateway.signon.Provider;
import dev.hopmail.runtime.Hopmail;
import dev.hopmail.runtime.cluster.ClusterFile;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.operate.Operator;
import dev.hopmail.runtime.tls.Credentials;
import dev.hopmail.runtime.tls.TrustedAuthorities;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code hopmail login}. */
@Command(
        name = "login",
        description = "Sign on with your company's provider. Other commands then act as you, until its token expires.")
public final class LoginCommand implements Callable<Integer> {
    private static final int TOKEN_BYTES = 32 << 10;

    @Option(
            names = "--seeds",
            split = ",",
            paramLabel = "ADDRESS",
            description = "The cluster's servers. Needed only the first time.")
    private List<String> seeds = List.of();

    @Option(names = "--ca", paramLabel = "FILE", description = "The cluster's ca.pem. Needed only the first time.")
    private @Nullable Path authority;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "Use a token that you got from the provider in another way. - reads standard input.")
    private @Nullable Path tokenFile;

    @Mixin
    private final FolderOption folder = new FolderOption();

    @Mixin
    private final Output output = new Output();

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterFolder here = folder.folder();
        Path own = here.credentials(ClusterFolder.SIGNED_ON);
        if (here.credentialNames().stream().anyMatch(name -> !name.equals(ClusterFolder.SIGNED_ON))) {
            // Or a later command would act as one of those, and not as the person.
            throw new IllegalArgumentException(
                    here.path() + " has other credentials; sign on in a folder of your own, with --dir or HOPMAIL_DIR");
        } else if ((seeds.isEmpty() && !here.exists()) || (authority == null && !Files.isDirectory(own))) {
            throw new IllegalArgumentException("the first time, give --seeds and --ca, which your admin can tell you");
        }
        List<String> servers = seeds.isEmpty()
                ? here.read().seeds()
                : seeds.stream().map(seed -> Names.checkAddress(seed.strip())).toList();
        Login login = new Login(
                servers, TrustedAuthorities.in(authority == null ? own.resolve(Credentials.CA_FILE) : authority));
        login.certify(token(login), own);
        String advice = "";
        try (ClientNode client = Hopmail.connect(servers, own)) {
            here.write(new ClusterFile(
                    Operator.await(client.topology()).map(),
                    Map.of(),
                    seeds.isEmpty() ? here.read().lastingSeeds() : servers));
        } catch (HopmailException e) {
            if (!seeds.isEmpty()) {
                here.write(ClusterFile.ofSeeds(Credentials.load(own).cluster(), servers));
            }
            if (e.problem() != Problem.DENIED) {
                throw e;
            }
            advice = " But " + e.getMessage();
        }
        Credentials credentials = Credentials.load(own);
        String name = credentials.identity().name();
        output.print(
                Map.of("name", name, "until", credentials.expiry().toString(), "folder", own.toString()),
                "Signed on as " + name + ", until " + credentials.expiry() + "." + advice);
        return 0;
    }

    private String token(Login login) throws IOException, InterruptedException {
        if (tokenFile == null) {
            return new Provider(login.settings())
                    .signOnElsewhere((link, code) ->
                            output.progress("Open " + link + " in any browser, and confirm the code " + code));
        }
        try (var in = tokenFile.toString().equals("-") ? System.in : Files.newInputStream(tokenFile)) {
            return new String(in.readNBytes(TOKEN_BYTES), StandardCharsets.UTF_8)
                    .replace("\uFEFF", "")
                    .strip();
        }
    }
}
