# Hosts' deaths during different inputs paused an innocent agent

**Found by** the record check.

**How it showed.** A neighbour ended three of an agent's hosts, and then a link was cut. The agent was paused, although it had committed a turn in between. That run's inputs are not known, and the simulator showed the same with a timer and a message.

**Cause.** A death during an announced turn was a strike, and two paused the agent whatever their inputs. Only the passing of the first input cleared its strike, and mail runs before timers, as an arrival does before both.

**Fix.** An agent keeps each input during which a host has died, until that input has passed or is gone. Only a second death during one of those pauses it.
Keeping only the last was considered. A killer whose arrival ends every second host would then clear its deadly message each time.

**Test.** `BlameTest.anAgentIsNotPausedForLossesDuringDifferentInputs` and `aKillerDoesNotEscapeByDyingOnAnotherInputInBetween`.

**Cost.** A list in an agent's health, in format 5. A killer ends one more host for each further input that is deadly.

**A second fault.** An agent that spreads 20 deadly timers anew at each arrival began with another each time, and was not paused after nine hosts.
Deaths during four inputs, of which none has passed, now pause it too. In the test it ends seven hosts.
