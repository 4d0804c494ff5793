# An agent that adopted its host on arrival arrived for ever

**Found by** a model tester of 0.5.0, with the fault script of this name.

**How it showed.** `turn.hop(turn.host())` in `onArrival`, which is the manual's way to adopt a host, worked a device 150 times in 8 s.

**Cause.** A hop to the present host causes an arrival, which asked for the hop again.

**Fix.** The leader fails such a hop if the arrival that asks for it came from the same host. Dropping it silently was considered, but every hop is promised an arrival or a failure, and an agent that tours at random would stand still.

**Test.** `CommandDefaultsTest.anAgentThatAdoptsEachHostOnArrivalComesToRest`.

**Cost.** An agent that picks its own host in two arrivals in a row hears `onHopFailed`. A hop to the present host takes one more commit.

**What is left.** The first such hop still causes one arrival, as programs may rely on it.
