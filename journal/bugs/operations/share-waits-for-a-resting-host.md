# An added server waited a minute for its share

**Found by** the simulator, seed 218.

**How it showed.** A minute after the faults had ended, an added server had not taken its share.

**Cause.** The only host that it could take had just been moved by an operator, and a host that has moved rests for a minute.

**Fix.** The rest is there to stop shedding from flapping, so only shedding and returns heed it.

**Test.** That seed, in `SimulationTest`.
