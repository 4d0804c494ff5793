package dev.hopmail.cli.cluster;

import dev.hopmail.cli.Connection;
import dev.hopmail.cli.Output;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Identity;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.operate.Operator;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;

/** A command that acts on a running cluster as an {@link Operator}. */
public abstract class OperatorCommand implements Callable<Integer> {
    @Mixin
    final Connection connection = new Connection();

    @Mixin
    final Output output = new Output();

    private String lastProgress = "";

    @Override
    public final Integer call() throws IOException {
        prepare();
        try (ClientNode client = connection.open()) {
            return run(new Operator(client));
        }
    }

    /** Runs before it connects. */
    void prepare() throws IOException {}

    /** Returns the exit status. */
    abstract int run(Operator operator) throws IOException;

    /** Tells of progress, unless it has told just that already. */
    final void progress(String text) {
        if (!text.equals(lastProgress)) {
            lastProgress = text;
            output.progress(text);
        }
    }

    /** Writes the roster's map to the cluster file, if this folder has one for that cluster. A supervisor follows it. */
    final void refreshFolder(ClusterMap map) throws IOException {
        if (isOwnFolder(map)) {
            connection.folder().refresh(map);
        }
    }

    /** By its authority, since a server can be reached under many names. A folder without credentials has only those. */
    final boolean isOwnFolder(ClusterMap map) throws IOException {
        ClusterFolder folder = connection.folder();
        return folder.exists()
                && folder.map().cluster().equals(map.cluster())
                && folder.mayFollow(map)
                && folder.issuer()
                        .map(Credentials.load(connection.credentials())
                                .authority()
                                .getPublicKey()::equals)
                        .orElseGet(() -> !Collections.disjoint(folder.map().seeds(), map.seeds()));
    }

    /** Gives new servers or hosts of one machine their credentials, and says how to start them. */
    final String enrol(ClusterMap map, Identity.Role role, List<String> names, String machine) throws IOException {
        refreshFolder(map);
        ClusterFolder folder = connection.folder();
        if (map.trial() && isOwnFolder(map) && folder.hasAuthority()) {
            names.forEach(name -> folder.issue(new Identity(role, name)));
            return "The running \"hopmail up\" or \"hopmail start\" takes it from here.";
        }
        return "Next run \"hopmail token --machine " + machine
                + "\", and on that machine \"hopmail join\" and \"hopmail start\".";
    }
}
