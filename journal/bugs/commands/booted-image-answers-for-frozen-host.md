# A machine that was booted from an image answered for a frozen host

**Found by** a model, from reading, as fixer of [the second process's answer](second-process-answers-for-frozen-host.md).

**How it showed.** In a unit test, with no real image. A second machine with the same lock file vouched that the first one's process had ended. `resolve --not-acted` would then pass while that process could still wake and act.

**Cause.** A lock was known by its inode and time of birth, which an image keeps.

**Fix.** The lock's identity also has the kernel's boot id, and the device's number for an image that is mounted on the same machine. An image cannot be told from a reboot, so neither vouches.
The earlier note held that a rebooted host must vouch. It need not: the operator is resolving that command anyway, and can say what the host cannot know.

A machine that is cloned with its memory is [still beyond this](../../undetectable-rollbacks.md).

**Test.** `HostLockTest.aMachineThatIsBootedFromAnImageOfTheDiskKnowsNone`, which failed first. The simulator's hosts still vouch after a power cut, which is truthful there.
When they did not, 11 of 64 seeds ended with an unresolved command, since its operator never adds `--host-is-off`.

**Cost.** A command that was under way when its host's machine went down needs `--host-is-off` to be resolved as not acted, also once the machine is back. Speed was not measured.
