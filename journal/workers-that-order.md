# Workers that send their dispatcher's orders

[Ended](pressure-at-the-source.md) by keeping mail on disk, since no rule for memory could end it. A model found it, as tester of the rules for held agents (`faults/memory/workers-that-order-deadlock`).

Four workers each send a dispatcher 200 small orders. Each order becomes a job of 500 kB for a worker, and then a result of that size. The dispatcher stops with a `memory-held` alert, and nothing is lost.

One sender's messages are handled in order. So a worker's first result cannot be handled until all of its orders have been, and until then each order's 500 kB must be kept, as a job or as a result.
With enough orders that is more than any budget, in whichever order the senders are served. The only ways out are to break that order, or to keep mail on disk alone, which is a new feature.

If other agents send the orders, [the results pass them](bugs/memory/dispatcher-and-workers-deadlock.md).
