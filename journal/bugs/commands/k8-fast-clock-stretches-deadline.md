# A fast clock stretched deadlines and timers

**Found by** a model, running `hopmail verify`, whose check was then loosened. The tester of devices showed it again.

**How it showed.** A host an hour ahead gave a 3 s deadline and a 2 s timer an hour more, on every host that the agent went to.

**Cause.** `turn.now()` was the host's own clock, and deadlines and timers are stored as instants.

**Fix.** `DepotClock` keeps the time of turns and timers within a second of a majority of the depot's members. Each answer gives bounds against the host's monotonic clock, so a jump is caught at the next turn, and a slow answer only widens the bounds. Following the leader alone was rejected, since one server's clock would then mislead a whole district.

`verify` no longer withdraws commands with far deadlines, excuses far timers or sets the hosts' clocks forward at its end.

A wrong clock on most members is still followed, but [no longer stretches a deadline](wrong-servers-stretch-deadline.md). A host that has reached only a minority since it started uses its own.

**Test.** `WrongClockTest`. `MailScenariosTest` had a timer fire early by one host's clock, and now has all clocks jump for that.

**Cost.** A host that was far ahead then [expired its own commands](fast-host-expires-every-command.md). A beat has two more numbers, and each member answers one every 10 s. A turn reads one more clock. Not measured.
