package dev.hopmail.core.log;

/** What one boot knows against its own disk, from its start until its group has vouched for it. */
final class DiskStanding {
    private final Replica replica;
    private final Storage storage;
    private DiskMark mark;
    private boolean syncing;
    private boolean vouched;

    DiskStanding(Replica replica) {
        this.replica = replica;
        this.storage = replica.storage;
        this.mark = replica.damage.isEmpty() ? storage.mark() : DiskMark.DAMAGED;
    }

    DiskOrigin origin() {
        if (replica.verified || vouched) {
            return replica.lineage.isTrusted() ? DiskOrigin.TRUSTED : DiskOrigin.OWN;
        } else if (mark == DiskMark.DAMAGED) {
            return DiskOrigin.DAMAGED;
        } else if (replica.resumption.rolledBack()) {
            return DiskOrigin.OLD;
        } else if (replica.copied) {
            return DiskOrigin.COPY;
        }
        return mark == DiskMark.EMPTIED || isBlank() ? DiskOrigin.EMPTY : DiskOrigin.OWN;
    }

    private boolean isBlank() {
        return replica.log.lastIndex() == 0 && mark != DiskMark.FOUNDER;
    }

    /** Why this disk may lack what it has promised, as far as it knows, or empty. */
    String knownLoss() {
        return switch (origin()) {
            case OLD -> "its disk is older than what it had promised on this machine";
            case DAMAGED -> "its log is damaged: " + replica.damage;
            case OWN, TRUSTED, COPY, EMPTY -> replica.verified || vouched ? "" : lesserDoubt();
        };
    }

    private String lesserDoubt() {
        if (replica.log.lastIndex() == 0) {
            return "its log is empty";
        } else if (mark == DiskMark.EMPTIED) {
            return "its log was empty, and has not been filled again";
        }
        return mark == DiskMark.TORN && !replica.resumption.keptItsPromises()
                ? "the last write to its log cannot be read, and may have been acknowledged if damage did that"
                : "";
    }

    /** Precedes a vote that a candidate with an empty log has asked of this very boot. It has found every log empty. */
    void founding() {
        if (origin() == DiskOrigin.EMPTY && !syncing) {
            mark = DiskMark.FOUNDER;
            storage.mark(mark);
        }
    }

    /** An empty disk first notes that it is, or half a copy would pass for a sound log after a restart. */
    void following() {
        if (isBlank() && !mark.flawed()) {
            mark = DiskMark.EMPTIED;
            storage.mark(mark);
            afterSync(() -> {});
        }
    }

    /** Entries reach the disk after its mark, but a snapshot could pass it. */
    boolean mayTakeSnapshot() {
        return !syncing || !isBlank();
    }

    /**
     * Given that a committed roll names this boot: whether it counts as verified yet. A flaw must be off the disk first, or
     * a power cut could leave newly promoted voters that all count as empty.
     */
    boolean vouch() {
        if (!vouched && !syncing) {
            storage.vouched();
            if (mark.flawed()) {
                afterSync(() -> {
                    vouched = true;
                    replica.role().synced();
                });
            } else {
                vouched = true;
            }
        }
        return vouched;
    }

    boolean vouched() {
        return vouched;
    }

    private void afterSync(Runnable then) {
        syncing = true;
        storage.sync(() -> {
            syncing = false;
            then.run();
        });
    }
}
