# A restart of the process alone

## The problem

With one of three members down, restarting another's process stopped the group until an operator acted. A restarted member
is verified only by a commit, and no commit can be had without it. That price is needed only when the disk may be old.

## The options

Each was put into `models/restart.cpp` before any code. The figures are states searched, with 3 members, 2 candidacies and up to 2 restarts.

| Rule | Result |
|---|---|
| Evidence in the machine's memory, and the server never changes machines | Safe: 3,869,945 |
| The same, and the server may run on a second machine | **Loses a committed entry**, found in 3,121,041 |
| Evidence of the log alone, without the vote | Two leaders in a term, found in 6,606 |
| Evidence of the vote alone | Loses a committed entry, found in 16,158 |
| **Evidence of both, and witnesses** | Safe: 9,459,308. With 3 candidacies and 1 entry, 16,567,021 |

The second row was the first idea, and it fails in an ordinary way. An operator moves a server to new hardware, that fails, and they fall
back on the old machine, which was never switched off. Its memory agrees with its disk, and both are old.

Letting evidence expire would make that rare, but a clock would then decide a right answer. Keeping the boot id through a restart
makes the same case look like a pause, and no peer can tell.

## The choice

The boot on the other machine had no evidence there, so it was verified by a roll that a majority of the other members hold. A resuming member therefore
asks its peers whether any roll after its evidence names another boot of it. A majority that includes itself must meet that one. It also takes no for
an answer when the voters have changed since, or when a snapshot may hide the roll. Quorums are counted as before, and no stored format changes.

An unverified witness may count, if all voters but one answer: an old disk at the asker uses up one of the minority that may be bad. So two
of three can restart together while the third is down.

The evidence is a 40-byte write to tmpfs whenever the synced position moves. Mapped memory would spare the system call, but a kill could tear it, and a full
tmpfs would end the JVM with a signal.

## Limits

- The model has no membership change, snapshots or second machine with evidence of its own. `RaftSimulationTest` has all three, and `ResumptionTest` pins each refusal.
- Five members were searched only at random (4,473,977 steps).
- Memory that goes back in time together with the disk defeats it, as it defeats a running member.
