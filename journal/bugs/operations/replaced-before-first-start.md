# Replacing a server that had never started wedged its groups

**Found by** a model, as tester of the log.

**How it showed.** The order was accepted and never ended. Four of six groups waited for ever for "a leader, to bring" a member in.

**Cause.** A member with an empty log never founds a group whose members have changed, and the roster did not ask whether the group had formed.

**Fix.** Supervisors report the groups of which they have a log, and the roster refuses to move any other, by order or by itself. The refusal says to start that server, on any machine at its address. Giving such a group new founders would need proof that the old ones never formed it, and one of them is silent.

**Test.** `UnformedGroupTest`.

**Cost.** A byte or two for each group in a supervisor's heartbeat. A server that is dead on arrival still has to be started somewhere once.
