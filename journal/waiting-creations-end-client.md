# Waiting creations fill a client's heap

**Found by** a model, while it tested [the fix for callbacks that send again](bugs/send-from-refusal-overflows.md). It is open, and shows without that fix too.

**How it shows.** `faults/waiting-creations-end-client`. Servers were frozen for 3 s, and a client of 160 MiB created 600 agents, each with a first message of 100 KB. It repeated those that were refused.
The client closed itself, and nearly all calls ended with `TIMEOUT` or `INVALID`. The one run whose log was read had an `OutOfMemoryError`. The same messages pass as sends and as questions.

**Cause.** Not established. A guess is that all the creations are encoded for their links at once, and that those copies do not count toward the third of the heap. No fix was tried.
