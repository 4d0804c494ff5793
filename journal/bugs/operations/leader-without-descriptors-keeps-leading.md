# A leader with no file descriptors keeps leading

**Found by** a model, as tester.

**How it shows.** With its limit on open files lowered to nothing, the roster's leader kept its place. A revocation timed out, a backup took no cut, and `status` showed the server as down and its groups as electing. Both commands worked once the limit was back.

**Cause.** Its links to its followers are open already, so neither it nor they see a fault. A new caller needs a new socket, which it cannot accept.

**Fix.** Its fellows [dial it afresh](../../unreachable-leader.md), and it gives way when most of them cannot.

**Test.** The script of this name, and `GroupHealthTest`.
