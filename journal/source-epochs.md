# A source declares its name and its epochs

## The problem

0.6.0 kept one last position for each source, and named a source after whoever carried it. It then guessed at the rest: whether a counter had started again, whether two hosts reported one device, and whether a run of old records was a replay.
Each guess had a script that showed it wrong. One device passed for two and an event acted twice (211 for 210). Two devices passed for one, and a backlog became dead letters. A renamed bridge made 101 records act 201 times.
The lead that a full pool of the gateway's clients cuts a replay short was of the same kind, since the proof of a replay had to go on through 16 records.

## What was chosen

An agent keeps the first and last position of each epoch. A position alone then decides, so the client's replay proof and its timers are gone. The comparison of namesakes remains only for log entries of level 7.

| Question | Options | Choice |
|---|---|---|
| Are epochs ordered? | Always; never; declared | Declared. A random boot id has no order, so no boot may be dropped, and the 4,097th is refused. A log's epochs are ordered, so the oldest can go, and a late record of a cut epoch is not delivered out of order |
| Where is an epoch kept? | As a source named `NAME/BOOT`; inside the source's mark | Inside. Separate sources need no migration, but keep no order between boots, and take up to 1.5 KiB each out of 4,096 sources |
| A source that declares nothing | Refuse it; take it as never restarting; call no uncompared record a duplicate | The last. Refusing would stop every 0.6.0 reader at the upgrade. Taking it as declared would drop a restarted counter's records in silence, which `restarted-counter-answered-duplicate` shows |
| Who may send as a device? | Any host; the register in the map; ask the roster | Ask the roster, and keep the answer until the map shows that the host lost a device. Any host could otherwise raise a device's position for good. The map goes to every server, and is too large a place for every device |
| Who hears of a gap? | A message to the agent; the operator and the reader | The latter. An agent that reads each message as one class would reject a message of a new kind |
| Boots below level 8 | Send them as `NAME/BOOT`; refuse them | Refuse. The old rules would not compare `NAME/BOOT` with `NAME`, so a reader that began to declare boots would double its unsettled records |

The plan allowed 16 bytes an epoch. An earlier epoch is counted at about 200 bytes and more with a long id, since it keeps the id as text, its holes and its range of times. A hash of the id would be smaller, but `hopmail sources` could not show it.

The plan also deleted the record of which positions were saved (`Stretches`). It stays, since it is evidence and no guess. Without it, a record that was given up by a client that then ended is called a duplicate.

## Old marks

An old mark is read as the one epoch of a source that names none. Where the new name means exactly the same records, the new epoch starts from it. Otherwise it is a floor: a record that may be in it is never saved.
The other direction needs a rule too. A copy under the old numbering may arrive after the same record was saved under the new, so the old numbering can save nothing more.

## What the simulator found

- A retired agent told a bridge of 0.6.0 that a record had never acted, though another bridge had saved it under an epoch. It now answers `conflict`, as a living agent does.
- A restore applied the newest rules to an agent that it landed, whatever the backup's level. A cluster at level 7 so got a mark of level 8. An invariant caught it, on one seed in 70.
- A host that had just connected sent its first event under the old name at level 8. The leader now refuses that, and the answer tells the host the level.
