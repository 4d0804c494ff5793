# Many listings at once ended a server

**Found by.** A model, as tester of 0.5.0.

**How it showed.** 128 readers asked for 100,000 names each, and the server ran out of memory.

**Cause.** The gateway weighed an answer only once it had gathered all of it.

**Fix.** `ListingRoom` reserves the most names that a listing could hold before it begins, also for listings of agents. One that finds no room waits up to 5 s, and then gets 429.

**Test.** `ListingRoomTest`.

**Cost.** A gateway gathers two of the largest pages at a time, or six of the default size.
