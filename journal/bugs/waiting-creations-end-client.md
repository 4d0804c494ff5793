# Waiting creations filled a client's heap

**Found by** a model, while it tested [the fix for callbacks that send again](send-from-refusal-overflows.md).

**How it showed.** `faults/waiting-creations-end-client`. Servers were frozen for 3 s, and a client of 160 MiB created 600 agents, each with a first message of 100 KB. It repeated those that were refused.
The client ran out of heap and closed itself, and nearly all calls ended with `TIMEOUT` or `INVALID`. The same messages passed as sends and as questions to one agent.

**Cause.** A heap dump held 52 MiB of waiting messages, which is the third that is allowed, and 68 MiB of buffers in links. Each home has its own window of 16 MiB, whatever the heap.
Also, a creation that is asked after carries its whole message again, outside any window, to each member in turn. A post is asked after without its message.

**Fix.** While an eighth of that third waits in a client's links, a creation with a first message is not copied into a link that holds over 256 KiB (`Lines.clogged`). It is treated as if it had been lost, and is repeated by the usual rules.
So it still moves on from a dead leader, and a server that does not read holds up no calls to others.

**Test.** `SenderTest.creationsThatWaitForSlowLinksAreNotAllCopiedIntoThem`, whose links held 6.9 MB without the fix, and the script.

**Cost.** A burst of creations whose messages pass a 24th of the heap is slower, since those held back wait at least 125 ms and go at the pace of repeats.

**Not tried.** Posts are left alone, since they must keep their order. By reading, large ones to many depots that do not answer still take a window of 16 MiB for each, beside the third.
