# One fast machine with a host and a server expired every command

**Found by** a model, as tester of [the fix for a fast host](fast-host-expires-every-command.md).

**How it showed.** A host and a member of its depot shared a clock two minutes ahead. The host's command and read expired at once.

**Cause.** A host's own clock stands if one member sides with it, and a leader's if the host does. One clock was so counted twice.

**Fix.** A member and a host that the map puts on one machine are no witnesses for each other.

Letting the majority decide alone was rejected. Two slow servers would then stretch a deadline from outside, against two right clocks.

**Test.** `WrongClockTest.aFastMachineWithAHostAndAServerIsOneWrongClock`. The tester's script listed the two on separate machines, which is
[two clocks against two](../../undecidable-clocks.md). Its replacement lists them on one, and fails without the fix.

**Cost.** One more flag in a member's answer. Not measured.
