# Waiting creations filled a client's heap

**Found by** a model, while it tested [the fix for callbacks that send again](send-from-refusal-overflows.md).

**How it showed.** `faults/memory/waiting-creations-end-client`. Servers were frozen for 3 s, and a client of 160 MiB created 600 agents, each with a first message of 100 KB. It repeated those that were refused.
The client ran out of heap and closed itself, and nearly all calls ended with `TIMEOUT` or `INVALID`. The same messages passed as sends and as questions to one agent.

**Cause.** A heap dump held 52 MiB of waiting messages, which is the third that is allowed, and 68 MiB of buffers in links. Each home has its own window of 16 MiB, whatever the heap.
Also, a creation that is asked after carries its whole message again, outside any window, to each member in turn. A post is asked after without its message.

**Tried, and undone.** While an eighth of that third waited in a client's links, a creation was not copied into a link that held over 256 KiB. It was treated as lost, and repeated by the usual rules.

| Held back | This script | `faults/mail/burst-of-creations-crawls`, which has no fault |
|---|---|---|
| Nothing | Fails | Passes |
| Every copy | Passed once, and failed twice on a busy machine | Failed twice: up to 334 of 2,000 timed out |
| Only repeats | Passed its one run | Passed once, and failed once on a busy machine: 30 timed out |

**Fix.** Copies in links lease from [the client's pool](../../byte-pool.md). A call that finds no room is not treated as lost. It waits in its window, oldest first, and goes as soon as there is room.

**Test.** Both scripts, and three cases in `SenderTest`.
