package dev.hopmail.runtime.net;

import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Identity;
import dev.hopmail.runtime.tls.Authority;
import dev.hopmail.runtime.tls.Credentials;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A test's authority, and the networks of the identities that it has issued. */
public final class Networks implements AutoCloseable {
    private final Path folder;
    private final Authority authority;
    private final List<Network> opened = new ArrayList<>();

    public Networks(Path folder) {
        this.folder = folder;
        this.authority = Authority.create(folder.resolve("ca"), "tallow");
    }

    public Authority authority() {
        return authority;
    }

    public Path issue(Identity.Role role, String name) {
        authority.issue(new Identity(role, name), List.of("127.0.0.1:1"), folder.resolve(name));
        return folder.resolve(name);
    }

    public Network open(Identity.Role role, String name) {
        return open(role, name, ProcessHooks.none());
    }

    public Network open(Identity.Role role, String name, ProcessHooks faults) {
        opened.add(new Network(Credentials.load(issue(role, name)), faults));
        if (role == Identity.Role.SERVER) {
            opened.getLast().eras().enter(new Era(Era.FIRST, false));
        }
        return opened.getLast();
    }

    @Override
    public void close() {
        opened.forEach(Network::close);
    }
}
