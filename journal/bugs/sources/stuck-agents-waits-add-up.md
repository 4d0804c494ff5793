# The waits of many stuck agents added up

**Found by** a model, which saw `many-stuck-agents-end-the-bridge` use 244 s of its 300.

**How it showed.** A sound agent waited four minutes behind 900 stuck ones.

**Cause.** The bridge holds 50 of that script's messages at a time, and gave each such group twelve refusals before it went to disk.

**Fix.** Each agent that is on disk already takes one refusal off, down to five, which is a third of a second. The whole script then took 87 s on crowded cores.

**Test.** `BridgeTest.theWaitsOfManyStuckAgentsDoNotAddUp`

**Cost.** While several agents are stuck and the bridge is jammed, one that is only slow goes to disk sooner.
