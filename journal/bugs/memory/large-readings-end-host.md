# Legal readings that arrived together ended their host

**Found by** a model, as tester of clients and connectors.

**How it showed.** Twenty agents on a host of 512 MiB each read eight answers of 4 MB from a webhook. The host ran out of memory, and a bystander's command became unknown.

**Cause.** Only each agent's reads were capped. Nothing bounded the answers that were still arriving.

**Fix.** Once those take a sixteenth of the heap, only as many large ones are read on as would fill another sixteenth. The rest wait in their sockets, in order. Failing them was rejected, since each round would throw most of the work away.

**Test.** The script of this name, which failed without the fix. [A pool](../../byte-pool.md#answers-that-stall) has since replaced this fix.

**Cost.** Past that budget an answer of over 64 KiB waits, and may run into its timeout and be asked for again.
