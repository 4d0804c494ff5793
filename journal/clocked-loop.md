# One clocked loop for a light server

## The problem

On `sparse.toml`, five servers took five cores for 8,000 messages a second. Each depot's member had a thread, and every packet woke one. Code that has just slept runs
cold, so the profile was flat and the cost followed the wake-ups. [One thread for all](wake-ups.md#the-choice) had been the cheapest, but it caps a server at one core.

## The choice

Members move between their own threads and the exchange's, by their load (`net/ThreadSharing`). A thread runs by a clock while that gathers several sockets (`net/LoopClock`).

| Question | Taken | Not taken |
|---|---|---|
| How do a member's sockets move? | Its channels keep their Netty loop, and only their place in a poller changes (`net/SocketWatch`) | Registering them with another loop, which loses half-done writes, dials and timers. A poller for each member, since one thread cannot sleep on several |
| What is a member's load? | The wall time of its bursts, its sockets' reads included | CPU time, which misses a member that waits for a disk |
| Where does a member start? | On its own thread, for its replay | |
| When is the clock on? | While ticks find two sockets ready. After that fails, it rests for 2 s | While the thread wakes often, which would slow a lone caller for no gain |
| Which nodes never share? | The roster, whose steps are long but rare. The supervisor, whose wake-ups measure the machine | |
