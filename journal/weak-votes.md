# Weak votes and thin destinations

## The problem

In `dark-drain-thin-line.toml` a region loses power during its drain, while a small region elsewhere is behind 1 Mbit/s. On 0.4.0 recovery took 16 to 19 s, and ended only because
the run's end mended the line. Without the thin line it took 4.9 s. There were three causes.

| Cause | Change |
|---|---|
| A follower behind the line had fallen behind unnoticed, and after the blackout every commit needed it | The roster moves a member that stays behind (`group/Lag`, now [the planner](placement.md)) |
| Parcels of up to 2 MiB went to the depot behind the line, and a parcel cannot be called back | Each line gets twice what it has taken within 300 ms (`LineRoom`) |
| Where only a host was behind the line, its depot took agents quickly, and their copies then crawled | They are placed again (`Stragglers`) |

## The choices

| Question | Chosen | Why not the other |
|---|---|---|
| Who says that a server is weak? | The follower, from the other followers' reports | A mark in the machines file needs an operator to know first |
| Is being behind enough? | It must be outclassed too, and have kept up once or be 2 minutes old | Overload and a restart both leave a healthy follower behind |
| Which members move? | All but its own region's depots, and [in a large region](fleet-runs.md#the-first-run) those too | The roster and idle homes are never behind, and would be as slow once needed |
| What stops a move back? | The audit trail, for a day | A relieved server looks well, and a leader's memory ends at its next election |
| When is an agent placed again? | When its host does not answer for its copy in 1.5 s, doubled at each try | A sketch moved any agent that had not run. That restarts a slow first turn, and lets a deadly one outrun its blame |

## Moves that nobody needed

The first version made four, each seen in `WeakServerTest` or `ThinDestinationTest`.

| Case | What happened | The rule now |
|---|---|---|
| Servers in two regions, where placement asks for no spread | All four groups were gathered in one region | A move leaves a group in no fewer regions |
| A follower on 8 Mbit/s catches up after a cut or a pause of about 20 s | It lost three votes. Only a restart was forgiven | After 5 s out of touch it is a newcomer, until it has kept up for 2 s |
| A jar of 20 MiB is deployed, with one of the roster's followers on 10 Mbit/s | It lost four votes | Being behind in the roster counts for nothing |
| Agents go back to the host that they chose, and their copies are late | They were sent elsewhere | Only a host that an agent did not choose is given up |

## Results

Single runs on six cores, with all three changes and [the new rule for leaders](slow-server.md). The parts were not measured alone.

| `dark-drain-thin-line.toml` | 0.4.0, in an earlier run | Recovery | Drain |
|---|---|---|---|
| 3 servers | 16.1 s | 4.8 s | 5.3 s |
| 4 servers | 18.6 s | 4.4 s | 4.6 s |

`dark-drain.toml`, with no thin line, recovered in 3.9 s and drained in 4.3 s on 4 servers, in one run at `f5382e7a`.
With the four rules above, `dark-drain-thin-line.toml` took 3.8 and 4.6 s on 4 servers.

## Limits

- An idle spare has no measurements, so a member may move to one behind the same thin line. It then stays there, with the alert.
- A very large agent that leaves before any line has been tried may still go down a thin one.
- Only a host's own depot shuns it, so each agent that others send there waits 1.5 s.
