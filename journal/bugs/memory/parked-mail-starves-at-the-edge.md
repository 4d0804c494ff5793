# Mail that a shortage had parked could wait for good, with no alert

**Found by** a model, from reading the rules for calls for mail.

**How it showed.** Only in the simulator. A letter was refused while memory was short. A little was then freed, and the `memory` alert ended, but the letter still waited 20 s later.

**Cause.** Until a 32nd of the budget was spare, a depot called for parked mail only for an empty mailbox. Other mail was let in meanwhile, so a busy agent's was never empty.

**Fix.** At that edge, an agent that has had a turn since its last call gets another, once a second (`RoomRequests`). Raising the alert earlier would have left the wait.

**Test.** `EdgeOfMemoryTest.mailThatAShortageParkedReachesABusyAgentOnceMemoryIsNoLongerShort`. It has no script.

**Cost.** Such mail can make memory short again, which then has its alert. Not modelled, and not measured.
