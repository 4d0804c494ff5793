# A message that waited for memory held the timer that would free it

**Found by** a model, reading what a waiting turn holds up.

**How it showed.** A collector kept samples in its state, and a timer cleared them. Once the samples had made memory short, it waited for good.

**Cause.** An agent whose turn on a message waits has no copy on a host, so its timers could not fire.

**Fix.** If it has waited 10 s and a timer is due, it is loaded again, and is sent no mail until its due timers have fired. Then the message is tried again.
Keeping it loaded would fire timers on time, but a timer and a message could then both wait, and one agent has one wait.

**Left.** Timers that are themselves held, because too much of their agent's mail waits, got no such turn [until later](agent-waits-for-room-that-it-would-free.md).

**Test.** `ShortHeapTest`.
