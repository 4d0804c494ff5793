# A machine that joined again went on running a removed host

**Found by** a model, as tester of the operator's tools.

**How it showed.** After a host was removed and added under a new name, `join` kept both in the machine's file, and `start` ran both.

**Cause.** A kit lists only its own hosts, so `join` kept all the earlier ones.

**Fix.** A kit names the hosts that have been removed. Treating the kit's list as complete would not do: an older token would drop a host that joined since.

**Test.** `KitTest.aHostThatWasRemovedLeavesItsFile`.

**Cost.** A kit grows by each removed host's name. A token that 0.3.0 made is refused, with the advice to ask for a new one.
