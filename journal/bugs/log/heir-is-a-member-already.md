# A server could not be replaced by a spare that had just got a member

**Found by** seed 5307 of the simulator.

**How it showed.** `servers replace` was refused for ever, with "no other running server can take server-1's place in depot 3", although several could.

**Cause.** Groups were changing their shape, and the roster gave the new spare a member of depot 3 before the order came. Only the named heir was considered, and a server cannot be in a group twice.

**Fix.** A group that has the heir already goes to another running server, as it would with `servers remove`.

**Test.** `RosterTest.aGroupThatHasTheHeirAlreadyGoesToAnotherServer`.
