# A leader with no file descriptors keeps leading

**Found by** a model, as tester. **Open.**

**How it shows.** With its limit on open files lowered to nothing, the roster's leader kept its place. A revocation timed out, a backup took no cut, and `status` showed the server as down and its groups as electing. Both commands worked once the limit was back.

**Cause.** Its links to its followers are open already, so neither it nor they see a fault. A new caller needs a new socket, which it cannot accept.

**No fix was tried in code.** Resigning when an accept fails is not safe by itself. The server could be elected again, or be handed the lead as the preferred member. And a crowd of callers would exhaust each leader in turn, and depose it, where today the links that are open go on working.
A fix should report the lack as a slow server's is, so that a leader leaves only for a member that is better off.

**Test.** `leader-without-descriptors-keeps-leading` is expected to fail.
