package dev.hopmail.core.route;

/** A hint: the depot where an agent was, in some incarnation. Only a higher incarnation replaces it. */
public record Place(int depot, long incarnation) {
    public static final Place UNKNOWN = new Place(0, 0);
}
