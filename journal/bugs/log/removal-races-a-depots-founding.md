# A server was removed from a depot just as it founded it

**Found by** the simulator, with seed 2036 on `9612a4a07`.

**How it showed.** A server was added, and another removed at once. The new depot had no leader for good.

**Cause.** The roster waited one second for the depot to form, and then gave it other founders. The old ones formed it at that moment, and the removed server left at once. The other two restarted, and needed its vote.

**Fix.** A founder that runs is never replaced in that way. The order waits up to 8 s for a depot whose members all run, and is then refused. A server that the roster has not heard has no permit to found.

**Test.** `UnformedGroupTest`.

**Cost.** To remove a server from a depot that cannot form, stop it first.
