# Emptied servers served again after answering `halted`

**Found by** a model, on real processes.

**How it showed.** Servers that had all been emptied refused a lookup as `halted`. Moments later they answered again, and once they created an old name a second time.

**Cause.** Each leader counted the hosts that remember the old data in its memory, for 10 s. An election or those hosts' silence took the count to nothing.

**Fix.** When such hosts outnumber the others, each home and depot writes their number in its roll, and refuses callers once that has committed. It strikes the number out only when as many other hosts are heard (`group/Strangers`).
So a stolen host still stops nobody while one sound host runs, and hosts that are emptied still start afresh.

**Test.** `WitnessTest.theyGoOnRefusingWhenThoseHostsFallSilent`, which failed first, and `added-hosts-miss-emptied-servers`, which now asserts it. `aHostThatLiesWhileItIsAlone…` shows the refusal end.

**Cost.** A number in each roll, at level 7. Switching such hosts off no longer ends the refusal. A fresh start with fewer hosts has to empty the servers again.

**What is left.** A group that had no leader for all the time that those hosts were heard has no number.
