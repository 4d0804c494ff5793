package dev.hopmail.core.depot.state;

import dev.hopmail.client.Hold;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.hold.UnknownOutcome;
import dev.hopmail.core.mail.ReceiverQueue;
import dev.hopmail.core.mail.StoredEntry;
import dev.hopmail.core.parcel.Parcel;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.route.Ticket;
import dev.hopmail.core.store.Name;
import dev.hopmail.core.uplink.Input;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What applying a record did. Only a leader listens, so all that leaves a depot is computed from committed state. A {@link Name} or a {@link StoredEntry} is valid only during the call. */
public interface DepotEvents {
    DepotEvents NONE = new DepotEvents() {};

    /** Brings the hint of the name with that {@code hashCode} into the cache. The result means nothing. */
    default long peekHint(int nameHash) {
        return 0;
    }

    /** Follows the other events of each record. */
    default void applied() {}

    /** It became resident. {@link #seated} follows. */
    default void landed(Resident agent) {}

    /** It began an incarnation on a host of this district. */
    default void seated(Resident agent) {}

    /** It is about to leave its host: for another, or by ending. */
    default void unseating(Resident agent) {}

    default void attached(Resident agent) {}

    /** Its attachment is about to end. */
    default void detaching(Resident agent) {}

    /** It is about to be frozen into a parcel. */
    default void freezing(Resident agent) {}

    /** It has begun an incarnation in this district or, frozen into the parcel, for another. */
    default void departed(Resident agent, String fromHost, DepotRecord.Depart depart, @Nullable Parcel parcel) {}

    /** It is frozen into the parcel, for its host's new depot. */
    default void followedHost(Resident agent, Parcel parcel) {}

    /** A departure, or a hop's failure, was no longer wanted when it came to be applied. */
    default void stayed(Resident agent) {}

    default void pieceTaken(int source, long number, @Nullable Resident landed) {}

    /** Letters of its tail have joined the head of its mailbox. */
    default void fetched(Resident agent) {}

    default void buried(Resident agent) {}

    /** {@code consumed} is null unless the input was in the mailbox. */
    default void turned(Resident agent, Input.Kind kind, Name key, long seq, @Nullable StoredEntry consumed) {}

    /** Comes before {@link #turned}, for a turn that may have recorded an effect. */
    default void acted(Resident agent) {}

    /** Its turn has rejected a message. */
    default void rejected(Resident agent, String sender, String reason) {}

    default void turnFenced() {}

    /** A turn must wait for its hop, so it has no copy until that ends. */
    default void putOff(Resident agent) {}

    default void failed(Resident agent) {}

    /** The end of a canary has resumed it. */
    default void pardoned(Resident agent) {}

    default void started(Resident agent) {}

    /** An entry joined its mailbox. */
    default void saved(Resident agent, StoredEntry entry) {}

    /** A letter joined its outbox that is the only one to its receiver, and is in no queue. Its settling is not told. */
    default void sentAlone(Resident sender, StoredEntry letter) {}

    /** A queue of its outbox grew or shrank. */
    default void outboxChanged(Resident agent, ReceiverQueue queue) {}

    default void vouched(Resident agent, ReceiverQueue queue, long seq, long sweeps) {}

    /** Mail was judged. */
    default void judged(Resident agent, Envelope envelope, Body.Mail mail, Body.Verdict verdict) {}

    default void laneForgotten() {}

    default void barred(Resident agent, Body.Bar bar) {}

    /** What that answer covers has left its outbox. */
    default void recalled(Resident agent, Body.Barred barred) {}

    /** A client's operation was applied. A null answer means that it has yet to take effect. */
    default void answered(Resident agent, Envelope envelope, Ticket ticket, @Nullable Answer answer) {}

    /** Its agent left between the proposal and now, or changed host under a grant. */
    default void missed(Envelope envelope) {}

    default void pointerExpired() {}

    default void released(Resident agent, Effects.Pending effect) {}

    /** An attempt failed, and another may follow. */
    default void attemptEnded(Resident agent, long number) {}

    /** An attempt that is under way is to be its effect's last. */
    default void withdrawn(Resident agent) {}

    default void effectEnded(Resident agent, long number) {}

    /** A record about holds has been applied. Both lists may be empty. */
    default void holdsChanged(List<Hold> placed, List<Hold> released) {}

    /** From now on it holds its device here. */
    default void outcomeUnknown(UnknownOutcome outcome) {}

    /** An operator has resolved it. */
    default void outcomeResolved(UnknownOutcome outcome) {}
}
