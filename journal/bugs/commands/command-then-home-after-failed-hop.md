# After a failed hop, "open the breaker and come back" opened A's

**Found by** a model, as tester of devices.

**How it showed.** B was down, and the command that was meant for it acted at A.

**Cause.** A turn that hopped to the present host counted as having chosen it before its own command. See [command-then-home-acts-at-home](command-then-home-acts-at-home.md).

**Fix.** A turn's hop counts from the next turn, so the command is for B and is refused.

**Test.** `CommandPlaceTest.aCommandInTheTurnThatHeadsHomeIsRefusedAfterAFailedHop`.

**Cost.** A turn that adopts its host and commands it at once must name it. `CommandDefaultsTest` had such a turn, and now has two.
