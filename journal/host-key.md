# What one host's key can do

[security.md](../docs/security.md#a-hosts-key) lists what it can and cannot do. A model, as tester, found that the second
list holds, except that [the limit on drains was loose](bugs/drain-limit-allows-twenty.md). This is why the first list stays.

## It acts as its agents

A host runs its agents' handlers, and its depot gets only each turn's result. Servers run no agent code, and a turn may
depend on its host's clock and its devices' answers, so nobody can work a turn out again. Take two runs:

1. An honest host runs a handler that creates an agent on another host, and tells it to open a breaker.
2. A thief with that host's key sends the same turn.

The depot gets the same bytes over the same identity. It has to commit the first, so it commits the second. The same holds
for every write of state, send, hop and outcome that is within the limits. An agent then carries its state to its next host, which
cannot tell what wrote it. A signature would not help, since the writer is the host and the thief has its key.

Only a rule from outside the turn can tell the runs apart, such as an operator's list of which types may be created, hop or
act where. That is a new feature, and is not built.

## It can claim a device

A host reports its own devices. If it names one that another host has, `hostOf` throws for every agent that asks. This
stays, since each other answer is worse:

| Rule | What goes wrong with no thief at all |
|---|---|
| The first claim wins | Two substations each have a `breaker-1`. An agent that means the second silently opens the first. A device that is rewired while its old host is down stays at that host. |
| The last claim wins | The same, and a thief is also sent the device's agents and their state |
| A second claim is refused | As the first row, and `withDevice` no longer lists all the hosts with a device of that name |

The thief's report is the same as that of an honest host with such a device, so no rule over reports separates them. That
needs an operator's record of who owns each device, which is also a new feature.

As it is, a contested name sends no agent anywhere. The exception names the hosts, and revoking one ends its claims
(`HostDirectoryTest.aDeviceFollowsItsHostsLatestReportAndLeavesWithIt`). An agent that must not depend on other hosts' word can
name its host. A region in its filter, which only an operator sets, keeps out other regions' claims.
