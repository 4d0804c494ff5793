# Many large turns at once can end a small host

**Open.** `faults/large-turns-end-small-host` has eight agents each add 20 MiB in one turn, on a host of 256 MiB. The host runs out of heap.
Turns of 4 MiB are enough, and those of 2 MiB were not. Nothing is lost: its agents are recovered elsewhere.

A model found it while it tried to break [the fix for agents that grow](bugs/growing-agents-end-their-host.md), which judges an agent once its job has ended.
Nobody knows a turn's size before it has run, slow handlers run side by side, and each turn is in the heap about three times. Up to 128 MiB of
finished turns may also wait for their depot, whatever the heap.

No fix was built. A smaller window would bound only the finished turns. To bound those under way, a handler would have to wait for room as its turn grows
past 1 MiB, with that wait left out of its 30 s.
