# Waiting creations filled a client's heap

**Found by** a model, while it tested [the fix for callbacks that send again](send-from-refusal-overflows.md).

**How it showed.** `faults/waiting-creations-end-client`. Servers were frozen for 3 s, and a client of 160 MiB created 600 agents, each with a first message of 100 KB. It repeated those that were refused.
The client ran out of heap and closed itself, and nearly all calls ended with `TIMEOUT` or `INVALID`. The same messages passed as sends and as questions to one agent.

**Cause.** A heap dump held 52 MiB of waiting messages, which is the third that is allowed, and 68 MiB of buffers in links. Each home has its own window of 16 MiB, whatever the heap.
Also, a creation that is asked after carries its whole message again, outside any window, to each member in turn. A post is asked after without its message.

**Fix.** While an eighth of that third waits in a client's links, the repeat of a creation with a first message is not copied into a link that holds over 256 KiB (`Lines.clogged`). It is treated as if it had been lost, and is repeated by the usual rules.
So it still moves on from a dead leader, and a server that does not read holds up no calls to others.

**Test.** The script, which failed without the fix and passed its one run with it as it is now.

**Cost.** Such repeats wait at least 125 ms more.

**Still open.** The fix first held back first copies too, which [made bursts time out](burst-of-creations-crawls.md), so that part was undone. They take up to 16 MiB for each home, whatever the heap.
`SenderTest.creationsThatWaitForSlowLinksAreNotAllCopiedIntoThem` has the expected failure.

**Not tried.** Posts are left alone, since they must keep their order. By reading, large ones to many depots that do not answer still take a window of 16 MiB for each, beside the third.
