# "Go to B", then "open the breaker and come back", opened A's

**Found by** a model, as tester of devices.

**How it showed.** With no fault, the first hop waited for a read. The second message's command acted at A and was confirmed, and the agent never went to B.

**Cause.** A copy bound commands to the host at which it had been loaded. The depot had to catch every turn that ran behind a waiting hop, and each of its exceptions acted at the old host. Here the exception was a turn that ends with a hop to the present host.

**Fix.** One rule: a command is for the host that its agent last asked for (`Binding.goal`). The copy is given that host and follows its own turns' hops, so the turn binds its command rightly whatever the depot then does. `PutOffRules` only decides when a turn runs. Entries of format 3 replay by the old rules, in `Format3HopRules`.

The design had the depot bind. The host does, because it needs the host anyway, to choose the deadline and to judge a missing connector. The design's exception for `onHopFailed` was dropped: `at(turn.host())` says the same.

An agent that hops on from each arrival always has a hop waiting, so a turn cannot be put off for ever. Its command is then for its next host. If its handler has looked at `turn.host()`, it may have checked for the wrong host, so that command is refused.

The simulator and `hopmail verify` now work out one host for each command, where they allowed every host that had been asked for. `verify` cannot tell whether a move that raced with a turn came first, and lets the first attempt decide.

**Test.** `CommandPlaceTest.aCommandInTheTurnThatHeadsHomeActsAtTheDestination` and `aHandlerThatLookedAtTheHostThatItIsLeavingCommandsNoOther`, and `EffectsOnce` on every seed.

**Cost.** An agent's image has two more components. Some programs act at another host, as the changelog lists; the feeder example names its hosts, and needed no change. An agent whose turn is put off stands still until its hop ends, now also for outcomes. Speed was not measured.
