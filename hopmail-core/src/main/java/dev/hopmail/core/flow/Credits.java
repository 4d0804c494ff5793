package dev.hopmail.core.flow;

import dev.hopmail.core.node.Invariant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * The credit that a leader grants to those who send it work: other groups, or its hosts. Each gets an equal share of a base, and on top of that some
 * time's worth of what the leader has lately taken from it. So the sum follows the leader's own pace, however many senders there
 * are. See journal/receiver-credit.md.
 */
public final class Credits<S> {
    /** What a letter, a probe or a piece of a parcel costs besides its payload. */
    public static final int OVERHEAD_BYTES = 256;

    /** For one sender. */
    public static final int MOST_BYTES = 8 << 20;

    /** Past this much uncommitted, a leader takes no new work. */
    public static final long MOST_PROPOSED_BYTES = 48 << 20;

    // A leader that keeps up grants enough for a burst or a slow path.
    private static final double CALM_SECONDS = 2;

    // Together well above what hosts allow a commit, so that a depot holds back its own timers before others' mail.
    private static final double BEHIND_SECONDS = 0.3;
    private static final double BEHIND_BASE_SECONDS = 0.2;

    /** A leader is behind while frames wait this long for it. */
    private static final long BEHIND_NANOS = 200_000_000;
    /** A leader that has committed nothing for this long grants nothing. */
    private static final long STALL_NANOS = 1_000_000_000;
    /** Grants grow back this slowly, or senders with a backlog would fill the calm ones at once. */
    private static final double RECOVERY_NANOS = 5e9;

    private static final long DECAY_INTERVAL_NANOS = 50_000_000;
    private static final double PACE_NANOS = 1e9;
    /** Until what all grants have in common has changed by this much, only a sender's own pace can bring it news. */
    private static final double NEGLIGIBLE = 1.0 / 32;

    private static final int UNTOLD = -1;

    /**
     * How the leader is doing.
     *
     * @param waitNanos how long work has had to wait for it
     * @param stallNanos how long its proposals have waited without any commit
     * @param proposedBytes what it has proposed and not yet applied
     * @param memoryBytes what all its senders together may have on the way
     */
    public record Load(int senders, long waitNanos, long stallNanos, long proposedBytes, long memoryBytes) {}

    private final class Account {
        final S sender;
        /** Bytes a second, as a sum that decays. */
        double pace;

        int toldBytes = UNTOLD;

        Account(S sender) {
            this.sender = sender;
        }
    }

    private final Map<S, Account> accounts = new LinkedHashMap<>();
    /** Those whose pace is above 0. */
    private final List<Account> paced = new ArrayList<>();

    private final SequencedSet<Account> news = new LinkedHashSet<>();
    private final Loans<S> loans = new Loans<>();
    private final long calmBaseBytes;
    private double pace;
    /** From 0 when it is behind to 1. */
    private double calm = 1;

    private long decayedAt;
    private double shareBytes;
    private double seconds;
    private boolean closed;

    // As they were when every grant was last compared with what its sender was told.
    private double comparedShareBytes;
    private double comparedSeconds;
    private boolean comparedClosed;
    private boolean comparedLoans;

    /** {@code calmBaseBytes} is what all senders share before any has earned more. */
    public Credits(long calmBaseBytes, long now) {
        this.calmBaseBytes = calmBaseBytes;
        decayedAt = now;
    }

    public static long cost(int payloadBytes) {
        return payloadBytes + (long) OVERHEAD_BYTES;
    }

    /** The leader has begun on that much of the sender's work. */
    public void took(S sender, long bytes) {
        Account account = account(sender);
        if (account.pace == 0 && bytes > 0) {
            paced.add(account);
        }
        account.pace += bytes;
        pace += bytes;
        loans.took(sender, bytes);
        compare(account);
    }

    private Account account(S sender) {
        Account account = accounts.get(sender);
        if (account == null) {
            account = new Account(sender);
            accounts.put(sender, account);
        }
        return account;
    }

    /** The sender has a letter of that cost, which its grant does not cover. */
    public void asked(S sender, long bytes, long now) {
        loans.ask(sender, Math.min(bytes, MOST_BYTES), now);
    }

    /** Must precede each round of {@link #grantTo}. */
    public void review(long now, Load load) {
        if (now - decayedAt >= DECAY_INTERVAL_NANOS) {
            decay(now - decayedAt);
            decayedAt = now;
        }
        closed = load.proposedBytes() > MOST_PROPOSED_BYTES || load.stallNanos() > STALL_NANOS;
        if (closed || load.waitNanos() > BEHIND_NANOS) {
            calm = 0;
        }
        if (!closed && load.proposedBytes() <= load.memoryBytes()) {
            loans.review(now, load.memoryBytes() / 2);
        }
        double behindBase = BEHIND_BASE_SECONDS * pace;
        double base = behindBase + calm * Math.max(0, calmBaseBytes - behindBase);
        double wanted = BEHIND_SECONDS + calm * (CALM_SECONDS - BEHIND_SECONDS);
        double affordable = Math.min(1, load.memoryBytes() / Math.max(1, base + wanted * pace));
        shareBytes = affordable * base / Math.max(1, load.senders());
        seconds = affordable * wanted;
        Invariant.atMost(
                "all grants together fit the memory for them",
                (long) (shareBytes * load.senders() + seconds * pace) - 1,
                load.memoryBytes());
    }

    private void decay(long nanos) {
        double kept = StrictMath.exp(-nanos / PACE_NANOS);
        pace = 0;
        for (Account account : paced) {
            account.pace = account.pace < 1 ? 0 : account.pace * kept;
            pace += account.pace;
            compare(account);
        }
        paced.removeIf(account -> account.pace == 0);
        // A pause of this process is no sign of calm.
        calm = Math.min(1, calm + Math.min(nanos, 2 * DECAY_INTERVAL_NANOS) / RECOVERY_NANOS);
    }

    /** Whether work has had to wait for the leader in the last few seconds. */
    public boolean behind() {
        return calm < 1;
    }

    /** Any grant above 0 lets one small letter through, so no sender starves. */
    public int grantTo(S sender) {
        Account account = accounts.get(sender);
        return grant(sender, account == null ? 0 : account.pace);
    }

    private int grant(S sender, double ownPace) {
        double earned = seconds * ownPace;
        return closed
                ? 0
                : Math.clamp(Math.max((long) (shareBytes + earned), loans.lentTo(sender)), OVERHEAD_BYTES, MOST_BYTES);
    }

    /** That sender has been sent that grant. From now on {@link #takeNews} watches it. */
    public void told(S sender, int bytes) {
        account(sender).toldBytes = bytes;
    }

    /** Gives each sender that should hear of its grant at once. Must follow a {@link #review}. */
    public void takeNews(Consumer<S> action) {
        if (closed != comparedClosed
                || loans.any()
                || comparedLoans
                || differ(shareBytes, comparedShareBytes)
                || differ(seconds, comparedSeconds)) {
            comparedClosed = closed;
            comparedLoans = loans.any();
            comparedShareBytes = shareBytes;
            comparedSeconds = seconds;
            accounts.values().forEach(this::compare);
        }
        while (!news.isEmpty()) {
            Account account = news.removeFirst();
            if (isNews(account)) {
                action.accept(account.sender);
            }
        }
    }

    private static boolean differ(double one, double other) {
        return Math.abs(one - other) > other * NEGLIGIBLE;
    }

    private void compare(Account account) {
        if (isNews(account)) {
            news.add(account);
        }
    }

    private boolean isNews(Account account) {
        int told = account.toldBytes;
        if (told == UNTOLD) {
            return false;
        }
        int granted = grant(account.sender, account.pace);
        return told != granted
                && (Math.max(told, granted) >= 2L * Math.min(told, granted) || told < loans.lentTo(account.sender));
    }
}
