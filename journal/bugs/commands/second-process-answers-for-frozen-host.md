# A second process answered for a frozen host, and a breaker acted twice

**Found by** a model, as fixer of [the frozen host's command](k1-frozen-host-acts-after-resolve.md), from reading.

**How it showed.** A host froze with a command in its queue, and was started again from a copy of its folder. The new process said that it had no
attempt under way, `resolve --not-acted` passed, and the agent gave the command again. The first process woke, and the breaker acted twice.

**Cause.** An attempt was recorded against a host's name, and any process under that name could close it.

**Fix.** A release records the process, by the boot number in its beats, and is sent to no other. Only that process closes the attempt, or one that
knows it to have ended. It knows that from the lock on its data folder: each process adds its boot to a list there, and whoever has the lock has
outlived them all. The list names the lock file's inode and time of birth, so a copied folder or a deleted lock vouches for nobody. One id for each
folder would be simpler, but a spare disk that was imaged earlier would share it.

Twins, from reading:

- `HostLock` threw on a file system without locks. The host now runs there, and vouches for no other process.
- A second process's [labels and devices stayed](../operations/second-process-describes-host.md) after it had gone.
- A second process cannot cause `REFUSED` or `EXPIRED`. Asked about an attempt that it never had, it says that it is lost, which is `UNKNOWN`.
- A drain stops waiting for such a command, as it does when its host is declared down, and may call the host safe. The outcome is unknown by then, so switching off cuts nothing short. That was left, and the manual now says it.

**Left open at first.** A machine that is booted from an image of the disk looks like the same one after a power cut, and so does one that a network
file system gives a silent machine's lock. That [was fixed later](booted-image-answers-for-frozen-host.md).

**Test.** `CommandDoubtTest.aSecondProcessDoesNotAnswerForAFrozenHost` and the two after it, and `HostLockTest`.

**Cost.** A host that died with a command under way, and comes back on a new folder or with no writable disk, needs `--host-is-off` before that command
can be resolved as not acted. A host writes one small file as it starts. A release has one more number. Speed not measured.
