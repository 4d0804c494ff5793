# Servers that had gone back unawares said nothing

**Found by** a model, as author of [the list of such cases](../../undetectable-rollbacks.md).

**How it showed.** In the simulator. After images of every disk, or a machine resumed with its memory, acknowledged mail was gone and no alert stood.

**Cause.** No server can tell, and hosts were not asked.

**Fix.** A host remembers a committed entry of its depot, with its leader's boot, and shows it at each welcome. A leader that lacks it, and that a quorum then confirms, raises `went-back`. The host keeps the verdict until it restarts or a restore is finished. The mail is still lost, and the group still serves: a host may be stolen, so its word stops nothing. [The host itself may stand aside](went-back-depot-loses-its-hosts.md).

**Test.** `WitnessTest`. `NoFalseAlarm` fails any seed in which a depot believes that it went back.

Such a depot [now halts](group-that-went-back-goes-on.md).

**Cost.** About 20 bytes with the answer to a beat, while the log moves.
