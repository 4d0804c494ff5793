package dev.hopmail.core.roster;

import dev.hopmail.api.Limits;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.group.Headroom;
import dev.hopmail.core.node.Levels;
import dev.hopmail.core.roster.protocol.Bundle;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.core.roster.state.BundleShelf;
import dev.hopmail.core.roster.state.RosterRecord;
import java.util.Optional;
import java.util.regex.Pattern;

/** Decides the uploading and activating of code bundles. */
final class BundleChanges {
    private static final Pattern SHA_256 = Pattern.compile("[0-9a-f]{64}");
    /** Hosts fetch so much in under a second. */
    private static final int UNSTAGED_BYTES = 1 << 20;

    private final Decision decision;
    private final BundleShelf shelf;

    BundleChanges(Decision decision) {
        this.decision = decision;
        this.shelf = decision.state.shelf;
    }

    void put(RosterRequest.PutPiece piece, Headroom headroom) {
        if (!SHA_256.matcher(piece.sha256()).matches()) {
            throw new IllegalArgumentException("a bundle's digest must be 64 lower-case hexadecimal digits");
        }
        if (piece.index() < 0
                || piece.jarBytes() > Bundle.MAX_BYTES
                || piece.index() >= Math.ceilDiv(piece.jarBytes(), Bundle.PIECE_BYTES)
                || piece.bytes().length > Bundle.PIECE_BYTES) {
            throw new IllegalArgumentException("a bundle is at most " + (Bundle.MAX_BYTES >> 20) + " MiB, in pieces of "
                    + Bundle.PIECE_BYTES + " bytes");
        }
        if (shelf.withDigest(piece.sha256()).isEmpty()) {
            // Making room could drop the candidate.
            decision.state.bundles().requireNoCanary();
            makeRoom(piece, headroom);
            decision.records.add(new RosterRecord.Uploaded(piece.sha256(), piece.index(), piece.bytes()));
        }
    }

    /**
     * Every member keeps the jar in its heap. It must leave agents an eighth of the budget, unless it is small: a fix
     * for the agents that have filled the memory must still get in.
     */
    private void makeRoom(RosterRequest.PutPiece piece, Headroom headroom) {
        long needed = piece.jarBytes() - shelf.uploaded(piece.sha256());
        long room = headroom.spare() - headroom.budget() / 8;
        if (needed <= room) {
            return;
        }
        RosterAnswer.Bundles kept = decision.state.bundles();
        long freed = shelf.clearable(piece.sha256(), kept.active(), kept.previous());
        long small = headroom.budget() / 32;
        if (needed > room + freed && piece.jarBytes() > small) {
            long largest = Math.max(small, room + freed + shelf.uploaded(piece.sha256()));
            throw new HopmailException(
                    Problem.CONFLICT,
                    "the jar has " + Math.ceilDiv(piece.jarBytes(), 1 << 20)
                            + " MiB, and the roster's servers have room for " + (largest >> 20)
                            + " MiB of their budget of "
                            + (headroom.budget() >> 20)
                            + " MiB, beside agents and the versions that a rollback needs; give them a larger heap, or deploy a smaller jar");
        }
        if (freed > 0) {
            decision.records.add(new RosterRecord.Cleared(piece.sha256()));
        }
    }

    void deploy(RosterRequest.Deploy deploy) {
        decision.state.bundles().requireNoCanary();
        boolean known = shelf.withDigest(deploy.sha256()).isPresent();
        Bundle bundle = store(deploy);
        if (known) {
            activate(bundle.version());
        } else {
            decision.records.add(switchTo(bundle));
            decision.audit("deploy", "version " + bundle.version(), bundle.name() + ", SHA-256 " + bundle.sha256());
        }
    }

    /** Gives the jar a version, unless it has one. */
    Bundle store(RosterRequest.Deploy deploy) {
        int level = decision.state.releases.level;
        if (deploy.level() > level) {
            throw new HopmailException(
                    Problem.CONFLICT,
                    Levels.notYet(deploy.name() + " uses " + deploy.newestUse() + ", so it", deploy.level(), level));
        }
        if (!deploy.dropTypes()) {
            decision.state.bundles().requireActiveTypes(deploy.agentTypes(), deploy.name());
        }
        Optional<Bundle> known = shelf.withDigest(deploy.sha256());
        if (known.isPresent()) {
            return known.get();
        }
        if (!shelf.isWhole(deploy.sha256(), deploy.bytes())) {
            throw new HopmailException(
                    Problem.CONFLICT, "the uploaded pieces do not make up " + deploy.name() + "; deploy it again");
        }
        Bundle bundle = new Bundle(
                decision.state.nextBundle(),
                Limits.checkName("a bundle's", deploy.name()),
                deploy.sha256(),
                deploy.bytes(),
                deploy.agentTypes(),
                decision.micros,
                decision.caller);
        decision.records.add(new RosterRecord.Stored(bundle));
        return bundle;
    }

    void activate(long version) {
        decision.state.bundles().requireNoCanary();
        long active = decision.state.map().bundle();
        long staged = decision.state.stagedBundle();
        if (version == active) {
            if (staged != 0) {
                decision.records.add(RosterRecord.Staged.NONE);
                decision.audit("activate", "version " + version, "it stays, in place of the staged version " + staged);
            }
        } else if (version != 0 && version == staged) {
            decision.records.add(decision.state.staging(version));
        } else {
            String name = version == 0 ? "no bundle" : stored(shelf, version).name();
            decision.records.add(version == 0 ? new RosterRecord.Activated(0) : switchTo(stored(shelf, version)));
            decision.audit("activate", "version " + version, name + ", in place of version " + active);
        }
    }

    /** Hosts still have the version before the active one. */
    private RosterRecord switchTo(Bundle bundle) {
        return bundle.bytes() <= UNSTAGED_BYTES
                        || bundle.version() == decision.state.bundles().previous()
                ? new RosterRecord.Activated(bundle.version())
                : decision.state.staging(bundle.version());
    }

    /** Ends a {@link Rollout}, unless an operator has decided otherwise meanwhile. */
    void finish(RosterFrame.Fetched fleet) {
        if (decision.state.stagedBundle() == fleet.version()) {
            decision.records.add(new RosterRecord.Activated(fleet.version()));
            decision.audit(
                    "activate",
                    "version " + fleet.version(),
                    fleet.ready() + " of " + fleet.live() + " live hosts had fetched it");
        }
    }

    static Answer fetch(BundleShelf shelf, SupervisorRequest.FetchPiece fetch) {
        Bundle bundle = stored(shelf, fetch.version());
        byte[] piece = fetch.index() == SupervisorRequest.FetchPiece.NO_BYTES
                ? new byte[0]
                : shelf.piece(bundle, fetch.index());
        if (piece == null) {
            throw new IllegalArgumentException("version " + fetch.version() + " has no piece " + fetch.index());
        }
        return new RosterAnswer.Piece(bundle, fetch.index(), piece);
    }

    private static Bundle stored(BundleShelf shelf, long version) {
        Bundle bundle = shelf.bundle(version);
        if (bundle == null) {
            throw new IllegalArgumentException("version " + version + " is not among the stored versions "
                    + shelf.bundles().stream().map(Bundle::version).toList());
        }
        return bundle;
    }
}
