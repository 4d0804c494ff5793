# What one host's key can do

[security.md](../docs/operating/security.md#a-hosts-key) lists what it can and cannot do. A model, as tester, found that the second
list holds, except that [the limit on drains was loose](bugs/access/drain-limit-allows-twenty.md). This is why the first list stays.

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

## It cannot claim a device

A host reports its own devices, and in 0.4.0 `hostOf` answered from those reports. One that named another's device made it throw for
every agent that asked. Each other rule over reports is worse:

| Rule | What goes wrong with no thief at all |
|---|---|
| The first claim wins | Two substations each have a `breaker-1`. An agent that means the second silently opens the first. A device that is rewired while its old host is down stays at that host. |
| The last claim wins | The same, and a thief is also sent the device's agents and their state |
| A second claim is refused | As the first row, and `withDevice` no longer lists all the hosts with a device of that name |

The thief's report is the same as that of an honest host with such a device, so no rule over reports separates them. So `hostOf` answers from an
operator's register (`roster/DeviceRegister`), which like the reports is kept out of the map.

| Question | Choice | Why |
|---|---|---|
| A name that is neither assigned nor reported | Empty | Programs that look up a name from a message keep working. A report turns that into an exception, and sends no agent anywhere |
| The assigned host no longer reports it, and another does | `hostOf` throws | A restore takes the register back, and a command would go to where the device was |
| `withDevice` | Still lists reports | Many substations may each have a `battery`. Listing only the assigned one would drop a new substation in silence |
| Assigning a name that another host has | Refused without `--move` | It is more likely a second `breaker-1` than a rewired one |
| A trial cluster | A sole report counts | All its keys are in one folder, and the quick start needs no step |
| An upgrade | The first leader assigns each name with one report, and audits that | Those are the names for which 0.4.0 gave an answer |
