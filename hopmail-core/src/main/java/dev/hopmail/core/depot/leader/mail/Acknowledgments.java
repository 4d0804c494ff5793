package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.route.EnvelopeBytes;
import dev.hopmail.core.route.Rounds;
import dev.hopmail.core.route.RouteFrame;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;

/** Gathers what one entry has saved of each depot's lone letters into one {@link RouteFrame.Saved}. */
final class Acknowledgments {
    private final GroupContext<?> context;
    private final Int2ObjectHashMap<Rounds> byDepot = new Int2ObjectHashMap<>();
    /** The depots for which there are any. */
    private final IntArrayList owed = new IntArrayList();

    Acknowledgments(GroupContext<?> context) {
        this.context = context;
    }

    /** Takes mail that has been saved, unless its sender needs a whole answer, with the receiver's place. */
    boolean add(Resident receiver, EnvelopeBytes mail) {
        boolean firstCopy = LoneRounds.isRound(mail.round()) && mail.legs() == 1;
        if (!firstCopy || mail.seek() != receiver.incarnation || mail.depot() == context.group()) {
            return false;
        }
        Rounds rounds = byDepot.computeIfAbsent(mail.depot(), (int _) -> new Rounds(8));
        if (rounds.size() == 0) {
            owed.addInt(mail.depot());
        }
        rounds.add(mail.round());
        return true;
    }

    void send() {
        for (int i = 0; i < owed.size(); i++) {
            Rounds rounds = Objects.requireNonNull(byDepot.get(owed.getInt(i)));
            context.send(owed.getInt(i), new RouteFrame.Saved(rounds));
            rounds.clear();
        }
        owed.clear();
    }
}
