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
| A source that declares nothing | Refuse it; take it as never restarting; call no uncompared record a duplicate | Refuse it at level 8, as [below](#a-source-that-declares-nothing) |
| Who may send as a device? | Any host; the register in the map; ask the roster | Ask the roster, and keep the answer until the map shows that the host lost a device. Any host could otherwise raise a device's position for good. The map goes to every server, and is too large a place for every device |
| Who hears of a gap? | A message to the agent; the operator and the reader | The latter. An agent that reads each message as one class would reject a message of a new kind |
| Boots below level 8 | Send them as `NAME/BOOT`; refuse them | Refuse. The old rules would not compare `NAME/BOOT` with `NAME`, so a reader that began to declare boots would double its unsettled records |

The plan allowed 16 bytes an epoch. An earlier epoch is counted at about 200 bytes and more with a long id, since it keeps the id as text, its holes and its range of times. A hash of the id would be smaller, but `hopmail sources` could not show it.

The plan also deleted the record of which positions were saved (`Stretches`). It stays, since it is evidence and no guess. Without it, a record that was given up by a client that then ended is called a duplicate.

## A source that declares nothing

The first design let such a source go on, and called a record a duplicate only if the agent could compare it. That was still a guess. A restarted relay that says "trip" under the same number, with no time, compares equal.
`UndeclaredSourcesTest` showed ten such records of ten answered `duplicate`.

| Option | Verdict |
|---|---|
| Take it as never restarting | Drops a restarted counter's records in silence |
| Save new positions, and refuse only passed ones | Old programs would seem to work, and then stop at their first retry, which comes during a fault |
| Give `send` only to a declared type | The compiler would find every caller. But a connector built for 0.6.0 must run on a 0.7.0 host, since the new calls do not exist on the old one |
| Refuse it in the new client | Misses clients of 0.6.0, and breaks HTTP callers as soon as one server is upgraded |
| Refuse every record where it enters, at level 8 | Chosen. The answer is `conflict`, which 0.6.0's clients and bridges already take as unsettled. `invalid` would have made dead letters |

Finalising cannot be undone, so the operator must hear of such sources first. That is hard, since nothing new may be sent at level 7.

- A declared source sets `byHost` in its call. Every leader of either release overwrites that component, so it was free.
- Members tell of sources as events. An alert would make `hopmail status` fail for as long as an old bridge runs, and those cannot be replaced before finalising.
- Members tell of declared sources too, and the latest word wins. Otherwise a former leader would name a source for good after it was mended.
- Each client or host has its own few places, so that a bridge with a source for each topic hides no other program.

The list is in memory, so it misses a source that has been silent since the servers started. Agents' marks name every source, but at level 7 they cannot say which were declared.
The check is made by the command and the gateway, so the command of 0.6.0 skips it. In both cases the records only wait.

## Old marks

An old mark is read as the one epoch of a source that names none. Where the new name means exactly the same records, the new epoch starts from it. Otherwise it is a floor: a record that may be in it is never saved.
The other direction needs a rule too. A copy under the old numbering may arrive after the same record was saved under the new, so the old numbering can save nothing more.

## What the simulator found

- A retired agent told a bridge of 0.6.0 that a record had never acted, though another bridge had saved it under an epoch. It now answers `conflict`, as a living agent does.
- A restore applied the newest rules to an agent that it landed, whatever the backup's level. A cluster at level 7 so got a mark of level 8. An invariant caught it, on one seed in 70.
- A host that had just connected sent its first event under the old name at level 8. The leader now refuses that, and the answer tells the host the level.
