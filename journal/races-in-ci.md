# Races in CI

## The problem

`drain-safe-before-depot-knows` could not run about one time in four: one server led the roster and every depot.
Six new clusters, each on crowded cores, showed why. In three, a cold server stalled in its first seconds and gave up its leads, and it had them back ten seconds later.
That is the rule of [placement](placement.md), and 0.6.0 has it too. A server that stalls a second time rests for 100 s or more. The script took one look, before the return.

## The options

| Option | Verdict |
|---|---|
| Ignore stalls in a server's first seconds | No. A restarted server is the one most likely to stall, and mail would wait for it |
| Switch the rule off in scripts | No. They would test a cluster that nobody runs |
| Wait for the usual leaders in every rig | It costs ten seconds in half of all scripts, and a rest can outlast any fair limit |
| A script says which leaders it needs. The rig waits 25 s, and then restarts the server that leads the most | Chosen, as `arrange_leaders`. Eleven scripts use it |

## Other races, found by reading

| Where | The race |
|---|---|
| `HopCrashTest` | It wanted every leader back within 60 s, which a rest outlasts |
| Scripts that read a group's leader once | A group has none during a handover |
| `full-disks-miss-the-switch` | One poll needed both a healthy cluster and a release of the restore's stop, which succeeds only once |
| `hold-outlasts-faults` | It could take the last command's outcome for the new one's |
| Scripts that list a JVM's children | A thread may end while `/proc` is read |

## CI's time

Only work that cannot starve a real cluster was moved. The savings are estimates from the parts' times, and the whole was not timed.

| Change | Saves about |
|---|---|
| The release's demos run while `./check` compiles | 80 s |
| So do the Python client's tests | 35 s |
| The fault scripts use the build that `./check` made | 35 s |
| The simulator's tests get 12 JVMs on 32 cores, not 8. Their longest class then sets the time | 90 s |
| The longest scripts start first | Up to 200 s, on a day when one would have come last |

Two ideas were passed over. The simulator's tests could run beside those on real processes, but would take their cores.
Start caches for the scripts took 80 s to make on six busy cores, and would change every script's timing.
