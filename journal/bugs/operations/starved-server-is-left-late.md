# Leaders were slow to leave a starved server

**Found by** `StarvedServerTest`, which began to take 2.85 s against its 2.4 s.

**How it showed.** Bisection led to the commit that put a count of revocations in each entry's header. That only changed the simulator's dice. Of 48 other draws, 12 missed the limit, so the test had passed by luck.

**Cause.** A server judges its processor by the last 40 wake-ups of a timer, and set each 50 ms after the last had come. Late ones so put off the next, and the worse the stalls, the later the proof.

**Fix.** The timer keeps a fixed beat of 47 ms. A stall still gives one sample, however long it is. The same 48 draws now take 1.56 to 2.22 s, against 1.68 to 2.87 s.

**Test.** `StarvedServerTest.leadersLeaveAServerThatIsStarvedByFourFifthsAsSoon`, with its limit and seed unchanged.

**Cost.** One more wake-up a second on each server.
