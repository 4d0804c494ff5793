# Deadlines that no clock can keep

A deadline [survives one wrong clock](bugs/commands/fast-host-expires-every-command.md), and [any step back](steady-clock.md). Two cases cannot be decided.
The first is refused safely, and the second is not.

## Two machines against two

A host and one member, on separate machines, are ahead of the other two members. Either pair may be right, so the later time judges deadlines. Commands may
then expire, and `clock-skew` is raised.

## All servers behind, and a deadline from outside

A host is an hour ahead of all its depot's servers. Either it is fast or they are all slow, and nothing inside the cluster tells which. Taking the host's
side expires every command for one wrong clock, so Hopmail takes the servers', and raises `clock-skew`. A deadline that is counted from `turn.now()` is right
either way. One that came from outside is [kept by the host's clock too](bugs/commands/slow-servers-stretch-outside-deadline.md), unless it had passed before its command was recorded. That looks just like
a fast host's `turn.now().plusSeconds(5)`, so only the device's own check of the deadline can stop it.

The other side of that: a host that is 28 s fast, with a deadline from outside that is 30 s away, sees just what a right host sees whose servers are 28 s slow, with a deadline that is 2 s away.
One command should be sent for 30 s and the other must not be. Neither is, since an early `EXPIRED` is true and a late action cannot be undone. `KnownCommandIssuesTest` has both sides.
