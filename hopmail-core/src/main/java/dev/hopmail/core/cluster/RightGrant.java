package dev.hopmail.core.cluster;

import dev.hopmail.api.Limits;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Right;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives one right to one holder.
 *
 * @param holder {@code client:NAME}, {@code user:NAME}, {@code group:NAME} or {@code type:NAME}
 * @param region limits it to that region's hosts and the agents on them, unless empty
 * @param prefix limits it to agents whose names begin so
 */
public record RightGrant(String holder, Right right, String region, String prefix) {
    static final String TYPE = "type:";
    private static final String CLIENT = "client:";
    static final String GROUP = "group:";
    private static final List<String> KINDS = List.of(CLIENT, Identity.PERSON, GROUP, TYPE);

    static final Comparator<RightGrant> ORDER = Comparator.comparing(RightGrant::holder)
            .thenComparing(RightGrant::right)
            .thenComparing(RightGrant::region)
            .thenComparing(RightGrant::prefix);

    /** One for each of those words. A holder with no kind is a client. Throws {@link IllegalArgumentException}. */
    public static List<RightGrant> of(String holder, List<String> rights, String region, String prefix) {
        String full = holder.contains(":") ? holder : CLIENT + holder;
        return rights.stream()
                .map(word -> new RightGrant(full, Right.named(word), region, prefix).checked())
                .distinct()
                .toList();
    }

    /** The holders whose grants that client has. */
    static Stream<String> holdersOf(Identity client) {
        return Stream.concat(
                Stream.of(client.isPerson() ? client.name() : CLIENT + client.name()),
                client.groups().stream().map(group -> GROUP + group));
    }

    /** Gives itself, or throws {@link IllegalArgumentException}. */
    public RightGrant checked() {
        String name = holder.substring(holder.indexOf(':') + 1);
        if (KINDS.stream().noneMatch(holder::startsWith) || name.isBlank() || !name.equals(name.strip())) {
            throw new IllegalArgumentException(
                    "a grant goes to client:NAME, user:NAME, group:NAME or type:NAME, not to \"" + holder + "\"");
        }
        Limits.checkText("a holder's", name);
        Stream.of(region, prefix)
                .filter(limit -> !limit.isEmpty())
                .forEach(limit -> Limits.checkText("a region's or a prefix's", limit));
        if (!right.grantable()) {
            throw new IllegalArgumentException("the right to " + right.word() + " cannot be granted");
        } else if (holder.startsWith(TYPE) != (right == Right.COMMAND)) {
            throw new IllegalArgumentException("the right to command is for a type:NAME, and is a type's only right");
        } else if (limited()
                && List.of(Right.STATUS, Right.DEPLOY, Right.ADMINISTER).contains(right)) {
            throw new IllegalArgumentException(
                    right.word() + " concerns the whole cluster, so it takes no region or prefix");
        } else if (right == Right.HOLD && !prefix.isEmpty()) {
            throw new IllegalArgumentException("a hold stops every agent, so hold takes a region but no prefix");
        } else if (prefix.endsWith("*")) {
            throw new IllegalArgumentException("a prefix is no pattern; leave out the *");
        }
        return this;
    }

    /** Throws if nobody could hold it. Release 0.7.0 took such grants, so one can still be removed. */
    public void checkHolder() {
        if (holder.startsWith(CLIENT + Identity.PERSON)) {
            throw new IllegalArgumentException("a person's grant goes to " + holder.substring(CLIENT.length()));
        } else if (holder.startsWith(CLIENT)) {
            Identity.checkClientName(holder.substring(CLIENT.length()));
        } else if (holder.startsWith(Identity.PERSON)) {
            Identity.checkClientName(holder);
        }
    }

    public boolean limited() {
        return !region.isEmpty() || !prefix.isEmpty();
    }

    /** The agents' type that holds it, or empty. */
    public String type() {
        return holder.startsWith(TYPE) ? holder.substring(TYPE.length()) : "";
    }

    /** Whether it covers every name that begins so. */
    public boolean coversNames(String start) {
        // A broadcast's agents pass their mail on to anyone.
        boolean reserved = limited() && right != Right.READ && start.startsWith(Names.BROADCASTS);
        return start.startsWith(prefix) && !reserved;
    }

    /** An empty name stands for all regions. */
    public boolean coversRegion(String name) {
        return region.isEmpty() || region.equals(name);
    }

    /** Such as "operate in region east". */
    public String text() {
        return right.word()
                + (prefix.isEmpty() ? "" : " on " + prefix + "*")
                + (region.isEmpty() ? "" : " in region " + region);
    }
}
