# Another district rescued agents onto a host that ran nothing

**Found by** a model, in a test.

**How it showed.** The agents stood still there.

**Cause.** Only a host's own depot knows that its clock is unchecked, and that stopped watching a rescued agent once its copy had loaded.

**Fix.** On such a host `Stragglers` goes on watching, and places the agent again.

**Test.** `WrongClockTest.norIsAnybodyFromAnotherDistrict`.

**Cost.** A second move, 1.5 s or more later.
