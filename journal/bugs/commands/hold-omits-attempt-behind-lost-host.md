# A hold's answer omitted an attempt behind a lost host

**Found by** a model tester of 0.7.0, with the fault script of this name.

**How it showed.** A shared command's first attempt waited in a gateway, and its retry's host died. A hold on the first host's region listed nothing, and the attempt landed.

**Cause.** An attempt with no final answer was listed only if no host was lost. The lost host's entry was outside the hold's scope.

**Fix.** It is listed whenever an earlier attempt may have acted. A lost host's entry now warns of proxies too.

**Test.** The script.

**Cost.** None.
