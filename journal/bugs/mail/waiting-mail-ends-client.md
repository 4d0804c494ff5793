# Waiting mail filled a client's heap

**Found by.** A model, as tester of the clients and connectors.

**How it showed.** The program of `faults/mail/ask-overloaded-but-applied` now and then ran out of its 1 GiB, while its servers were frozen and it sent 2 MB to each of 640 agents.

**Cause.** A client bounded what waits for each agent, by count, and not the bytes of all. Since it copies each payload, even one shared array counted 640 times. Giving the script's program more heap was proposed, and would have hidden this.

**Fix.** `WaitingMail` counts the messages of sends, questions, posts and creations until they end. Past a third of the heap, a new one is refused with `OVERLOADED`.

**Test.** `SenderTest.mailThatWouldFillTheClientsHeapIsRefusedUntilThereIsRoom`, and that script.

**Cost.** One atomic update for each message, and one as it ends; not measured. A program that had more than a third of its heap waiting now gets refusals.
