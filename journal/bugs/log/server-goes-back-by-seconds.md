# A server that went back by seconds lost acknowledged mail

**Found by** a model that listed the known bugs of 0.7.0.

**How it showed.** It and a laggard formed a majority.

**Cause.** Clocks were compared to 10 s, and more after a long absence.

**Fix.** [They are compared to a second](../../lost-time.md#down-to-a-second), and an old note proves nothing.

**Test.** `LostTimeTest` and `WitnessTest`.

**Cost.** With one of three members down, a second's suspension of another stalls their group.
