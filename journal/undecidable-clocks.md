# Deadlines that no clock can keep

A deadline [survives one wrong clock](bugs/fast-host-expires-every-command.md), and [most steps of several](bugs/wrong-servers-stretch-deadline.md). A model
tried to close the rest, and these two cases remain.

## A step back that nobody saw

A command is given 60 s, and then every process stops. Take two runs:

1. The clocks are right. The processes start again 35 s later, and the command should act.
2. The clocks were 30 s ahead, and are mended meanwhile. The processes start again 65 s later, and it should not.

Every disk and every wall clock shows the same in both, and no monotonic clock has survived. So a rule that sends the first sends the second. To send
neither, it would have to expire every waiting command at each restart, with no sign of any fault.

The command is late by at most the step. A step that is over 5 s more than its age shows, and expires it. `KnownIssuesTest` has the second run.

The same stretch is possible, without that proof, when the command gets both another leader and another host process, as in a hop to another district,
or another leader before its first attempt. The age that the old leader knew is then lost. Logging it with each release would save a part of it, but
not the time since the last one.

## Two machines against two

A host and one member, on separate machines, are ahead of the other two members. Either pair may be right, so the later time judges deadlines. Commands may
then expire, and `clock-skew` is raised. This is refused safely, and so is not one of the two.

## All servers behind, and a deadline from outside

A host is an hour ahead of all its depot's servers. Either it is fast or they are all slow, and nothing inside the cluster tells which. Taking the host's
side expires every command for one wrong clock, so Hopmail takes the servers', and raises `clock-skew`. A deadline that is counted from `turn.now()` is right
either way. One that came from outside is an hour too long if the servers are wrong. Only the device's own check of the deadline can stop that.
