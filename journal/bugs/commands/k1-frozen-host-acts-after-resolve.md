# A frozen host sent a command that had been resolved as not acted

**Found by** a model, as tester of commands and devices, from the known issues.

**How it showed.** A host froze while a command waited for its Modbus line. The outcome became unknown, the operator saw that the breaker had not
moved and resolved it so, and the agent gave the command again. The host woke, and the breaker acted twice.

**Cause.** Giving an attempt up was taken for its end. Nothing recorded that a host still had it.

**Fix.** A release records its host (`Holders`). If the attempt is lost, that host stays open until it says that it has no attempt at the command
under way. The depot asks every second, by way of the host's own depot (`OpenAttempts`), and commits the answer. Until then `resolve --not-acted` is
refused and names the host, and the alert says so too. It is also refused if the host heard the device confirm. `--host-is-off` is the way forward for
a host that will not return, and is audited. The design had the resolve itself wait for the hosts. Asking in the background keeps it a plain rule on
committed state.

A host that finds that it has missed four beats also starts no attempt for one beat, since the order may have waited in its socket. That only makes
late commands rarer.

**What no software can prevent.** Take two runs that are the same up to a host's last check before its write. In one the host dies there. In the other
it freezes there, and wakes after any time that you like. Every other party sees the same in both until it wakes, so no timeout tells them apart, and
the host runs no code between check and write that could stop it. So the command may act once, late, and the only true outcome meanwhile is `UNKNOWN`.
Only the device can do better, by checking the deadline itself. By the same argument, bytes that wait in a proxy or a serial gateway cannot be called
back, and a false `--host-is-off` cannot be caught. A second process under a frozen host's name defeated this rule, and [has its own fix](second-process-answers-for-frozen-host.md).
Nor can Hopmail know when the operator looked at the device, so the refusal says to look again.

**Test.** `CommandDoubtTest`. In a quarter of the simulator's seeds, hosts now freeze between their check and their write, and `EffectsOnce` fails a
command that is sent after it was ruled out.
With the rule removed, 9 of the first 300 seeds failed.

**Cost.** An unknown outcome on a dead host needs that host back, or `--host-is-off`, before it can be resolved as not acted. Each attempt stores a
host's name. There is one new record and there are four new frames. Speed not measured.
