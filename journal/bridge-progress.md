# A bridge's progress says whose it is

**Problem.** A bridge's progress lay in a consumer group, an MQTT session and its own folder, and none said whose it was.
Two Kafka bridges in the default group each delivered 50 of 100 records. A renamed client made 101 records act 201 times. An image of an MQTT bridge's disk hid 300 acknowledged messages.

## Where the owner is noted

| Option | Why, or why not |
|---|---|
| Only require `--group` | A copied command line still shares the group |
| Derive the group's name from the owner | A changed template would silently read the whole topic again, and Kafka's rights name groups |
| In the roster alone | A second cluster has its own roster, and would see nothing |
| **Kafka: in each committed offset** | Every cluster sees it. Bridges check it before they join, at each assignment, and every 5 s, since two can join a new group together |
| MQTT: a marker subscription in the session | It needs rights to a topic that the user never asked for |
| **MQTT: in the roster and the folder** | A session that neither knows is refused. The refused bridge has thrown the owner off once, but has acknowledged nothing |

Offsets of 0.6.0 name no owner. A bridge adopts them only if its folder has read that group, or a trial of the new release would take a live bridge's records.
The MQTT rule errs on the safe side. A bridge that dies between its very first connection and its note needs `--take-over session`.
`--take-over` names one predecessor, so it does no harm if it stays in a unit file.

## Telling an older disk

| Option | Why, or why not |
|---|---|
| The note's creation time, as in 0.6.0 | An image keeps it, and an honest move changes it |
| A number in the folder and the roster | Two copies can both reach the same number, if one crashed before the roster heard |
| **A random stamp, swapped in the roster** | The folder keeps the last two, so a crash between the writes is no gap. It costs one roster commit for each batch that goes to disk, and none for delivered messages |

The first version kept a message's room in the bridge until its stamp came. `stalled-depot-stops-the-bridge` then failed, since its two dead servers stall the roster too.
Acknowledging without the stamp would have let an image hide a loss. So unstamped messages have 64 MiB of their own, and only a longer outage of the roster stops the others.

## No bridge below level 8

At level 7 there is no place for these notes, and no agent knows boots or epochs. A bridge that ran there would need all of 0.6.0's guesses, or would be less safe than 0.6.0.
So it refuses, and the old bridge runs until the upgrade is finalised. The cost is that a bridge which is upgraded too early stands still, while its broker keeps the records.

A bridge of 0.6.0 takes an unknown note for an operator's, and would miss a restore. A note with an unknown topic id would make it replay the topic. The new note ends with an era too large to parse, which stops it.

## Not simulated

The simulator has no brokers or bridge disks. `MqttProgressTest` runs 150 seeded starts from any earlier disk or image, with crashes on both sides of the roster's write.
