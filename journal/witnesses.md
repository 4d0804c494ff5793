# Bad disks and witnesses

## The problem

In 0.4.0 a group that had lost commits went on under its old identity. Two empty disks and a stale one elected a leader in silence. Images of every disk raised an alert
at most, and only if a host had kept running. A home that had forgotten creations used their parcels' numbers again, so it acknowledged agents that never existed:
one for each that it had forgotten. Creating a forgotten name again could stop its depot on a broken invariant.

## What was tried before

A depot told each new leader of a home the highest number that it had landed, and the home moved its count up to that. A creation while the depot was down was still lost,
and the forgotten names stayed forgotten. So a group that has lost commits now stops, and a restore repairs all groups together.

## The choices

| Question | Choice | Passed over |
|---|---|---|
| Which disks are no quorum? | Empty, damaged, old and copied ones. Empty ones count while the candidate has only rolls | Excusing any disk for a log of rolls. A home that was copied before its first creation has just that |
| How is a deposed leader told from one that went back? | It appends the halt, which commits only in the second case | Confirming first. The leader would serve meanwhile, or need a second way to stop |
| When does a witness speak? | In every beat and announcement, to followers too | A frame of its own after each welcome. It can be lost, and a new leader would serve before it came |
| When does a witness drop a landmark? | Only for the leader that has judged that very one | Keeping the latest. A group that went back soon passes its lost future, and a forged one would stay for good |
| Where is the history? | In each roll: 128 terms, about 2 KB | In snapshots only, which needs the same list in two places |
| Who needs a seal? | Hosts. Servers are believed | Sealing all. A group whose disks were all emptied has a new key |
| What witnesses the roster? | Each server's landmark | A server's newer map: see below |
| What does `trust-disk` do to witnesses? | Nothing | Letting `--accept-loss` void them, which is the old bug with a flag |
| What waits after a cold election? | Parcels to a depot that has not answered, and all of a home's creations if it has ever heard from that depot | Creating in the depots that have answered. No number is reused then, but a forgotten name that lives in the silent depot would be created twice |
| How does a home know which depots have run? | Its roll and the roster list each before any parcel goes there | Excusing only the election that founds the home, after which a power cut would wait for a district that never started. |
| What do two leaders of one term do? | Both halt, since most disks have lost their votes | Stopping the server on an invariant, which left the other leader serving |

## Wrong guesses

- **A newer map as a witness.** `KeptDataTest` gives its servers new addresses by raising the version in the cluster file, and all four rosters halted. An operator could do the same.
- **Damage as a lasting flaw.** A damaged file stays until it is recycled, and was reported at every start. 48 of the 300 seeds of `RaftSimulationTest` then ended with a group that waited,
  though only a minority had been bad at once. A group now notes the damage that it has repaired.
- **Waiting for every depot in the map.** One region's missing servers then stopped all creations at a first start, and a district that never started stopped them after every power cut.
- **Noting repairs for each group alone.** A group that came to a server later inherited its old damage, so two such servers could not found a new district. Any group's repair now counts for one that has nothing there.
- **Trusting every disk.** Two trusted empty disks were a verified majority, and could have outvoted the one with the data. A trusted quorum now needs the vote of every member that answers.
- **Only outsiders as witnesses.** In 2 of 600 seeds of `RollbackSimulationTest`, a member that had joined after the images stopped on a broken invariant when its leader replaced
  committed entries. It now keeps them and halts the group.

## Limits

- A landmark reaches a host with the answer to its next beat, within 400 ms, and a server within a second. The `seen` file is not synced, so a power cut of the witness may leave one that is half a minute older.
- A witness that has missed 300,000 elections is not judged.
- A leader that is resumed with its memory keeps its term and boot, so only a digest tells its entries apart. It escapes if a snapshot covers that entry before any witness is back.
- Hosts witness only their depots. A depot commits an empty entry for each new map, so that its hosts notice the loss of that too. A lost change to the roster that leaves the map alone, such as a join token, has only servers as witnesses.
- A home that goes back, with the roster, to before it first heard from a depot does not wait for that depot. If the depot is silent and no other witness speaks, a name may be created twice before the home halts.
- Damage that 0.4.0 repaired, or that was found and repaired while the server ran, counts once more at the next start. If that is so on most of a group's servers at once, the group waits for `trust-disk`.
- Damage at the very end of a log looks like a torn write, so elections count that disk as sound. `trust-disk` does not.

## Cost

A beat carries about 25 bytes more. While a log moves, its leader sends one small frame for each beat and announcement, and computes an HMAC for it. Plain mail has no new field or step.
