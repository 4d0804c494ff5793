# Many large turns at once ended a small host

**Found by** a model, while it tried to break [the fix for agents that grow](growing-agents-end-their-host.md).

**How it showed.** Eight agents each added 20 MiB in one turn, on a host of 256 MiB, which ran out of heap. Turns of 4 MiB were enough.

**Cause.** A host judged an agent only once its job had ended. Slow handlers run side by side, each turn is in the heap up to four times, and 128 MiB of finished turns could wait for their depot, whatever the heap.

**Fix.** A turn over 60 KiB claims room as it grows (`TurnRoom`). One that finds none is abandoned, and waits in line for twice as much before it runs again. One that could not fit even alone is treated as
[an agent that was refused](crowded-host-takes-down-the-next.md). Loads [wait for the turns' room](busy-host-turns-visitor-away.md).

Letting the handler wait was turned down by reasoning. It would keep its own arrays and locks meanwhile, and the pool answers sleeping handlers with more threads.

The first version passed the script, but hosts still ended with 12 turns of 19 MiB, and when servers restarted. Heap dumps showed that the host's thread kept its last draft, of up to 34 MiB, and that the link copied a large turn twice.
Both are gone. By reading, a dropped agent also stopped counting while queues or a running handler still held it, and undoing a removal copied the value.

**Test.** `TurnRoomTest` and `LodgingTest.copiesThatFitWaitAtTheirDepotForTheRoomOfTurnsUnderWay`. The draft and the link's copy were checked only on real hosts of 256 MiB: with 12 turns of 24 MiB, 200 agents with slow turns of 1 MiB, turns of 100,000 keys, and restarts of servers.

**Cost.** On a host that is short of heap, a heavy turn may run several times, and a small agent is loaded again each time. An agent over a 64th of the heap keeps the means to undo each turn, which copies what it writes over.
Speed was not measured.
What handlers allocate for themselves is still not counted, nor are turns under 60 KiB.
