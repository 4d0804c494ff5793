# A standby brought events out of order

**Found by** seeds 398 and 648 of `hopmail sim --stations`, and a stricter check of it.

**How it showed.** In 398 a host that had rebooted brought twelve events after another's later ticks. In 648 two events were gaps, though nothing had passed them. The stricter check found events out of order within a tick, and gaps that came too early.

**Cause.** Being overtaken was judged by hosts' clocks, unless the host had repeated an event since its boot. Its own earlier boot counted as a rival. And a host that had matched an equal event by chance went on from the wrong place.

**Fix.** A host's place in the tail decides, under any boot. Only a host that has repeated a tick's events in their order may add to it. A gap is told again if another host's events have come since. See [across hosts](../../repeats.md#across-hosts).

**Test.** `TailMatcherTest`, of which 4 of 7 cases failed. With the stricter check, 8 of the first 160 seeds with a standby failed, and now none of the first 480 does.

**Cost.** About 60 bytes for each host in an agent's tail, and a few more gaps beside a standby.
