# Getting users' code to hosts, and Hopmail's jars to users

## One bundle for the cluster

**Problem.** An agent can hop to any of 5,000 hosts, so every host needs its code, and an upgrade must not stop the mail.

**Choice.** The roster stores the jar and names the active version in the cluster map. Hosts fetch it from any server, check its digest, give it a class loader of its own, and switch agents between turns. State is JSON under keys, never objects, so nothing refers to the old classes. Pinning each agent to a version was rejected: agents live for months, and every host would need every version.

The price is that two versions overlap, and that a jar replaces all types at once. So a deploy refuses to drop a type unless told to, and state that does not fit its class pauses the agent. Jackson's defaults would have ignored an unknown field and cut 1.7 to 1, and the next write would have made either loss permanent; both are errors.

**The herd.** All hosts hear of a deploy together. A random wait before the download would delay a small jar for nothing, so the wait comes between pieces: 0 to 250 ms before each 256 KiB piece after the first. On a six-host local cluster, all hosts had a one-piece jar within 0.35 s of each other, and the first had an 18 MiB jar about 10 s after the deploy. It has not been measured with thousands of hosts.

## A project that builds anywhere

**Problem.** `hopmail new` needs the API and the test kit, and no public registry has them.

| Option | Fault |
|---|---|
| Install them into `~/.m2` | The project builds only for that user on that machine |
| `system` scope | Deprecated, and brings no transitive dependencies |
| **A Maven repository in the project's `lib`** | 1.4 MB to commit, and a catch-all mirror must exempt it |

Maven caches a release version for ever, so the version ends in a digest of the jars. The poms are the build's own.

**What failed.** The repository's URL was first `${project.baseUri}lib`, which is percent-encoded. Under a folder named `my work é`, Maven 3.8.7 did not find the jars. `file://${project.basedir}/lib` works there.

## What deployed code does to a host

**Old bundles stayed in memory**, for three reasons: the JSON mapper's caches, idle agents' instances, and handlers'
`ThreadLocal`s. A deploy now drops the first two and replaces the threads. After 20 deploys a host holds two bundles.

**`System.exit`** ran the shutdown hook, whose drain took the agent to the next host, until ten of ten had ended. Only a
signal drains now. The depot counts the other ends against the agent, which was paused after four.

**A handler that ignores its interrupt** cannot be stopped in Java. Putting a check in every loop of the bundle's bytecode
would slow all handlers and miss loops in the JDK, so the host drains and ends, for its service manager to restart. It
first waits out the agent's other two attempts, so one spinner costs one restart.

## A deploy that stalls nobody

**Problem.** A version became active as it was committed, and an agent that arrives at a host waits until that host has the active jar. So with 40 MB, every agent that hopped stood still for the download. A restarted host fetched the jar again.

| Option | Fault |
|---|---|
| Let arrivals run the old code | It may not read state that the new code wrote, and the agent pauses |
| Hold each hop until its host has the jar | Agents run on, but none hops for 20 s, and a command behind a hop waits |
| The command stages the jar, waits, and activates it | Two orders, so an HTTP caller's one tag no longer covers it, and a killed command leaves it half done |
| Activate when all hosts have it | One thin line delays the fleet |
| **The roster stages it and activates it by itself. Hops wait only for the hosts that were too slow** | A large deploy returns later |

The staged version is not in the map, which would go whole to every server twice. The roster asks each depot twice a second, and the depots keep nothing that a new leader cannot learn from the next question.

`faults/operations/large-deploy-stalls-hoppers`, one run each, on two cores of a busy machine:

| | `66fe11f2` | Staged |
|---|---|---|
| Slowest hop | 21,620 ms | 416 ms |
| Until all agents ran the new code | 29 s | 39 s |
| Until all agents had passed a killed host | 27 s | 8 s |

The download is slower because a host now pauses for as long as its last piece took, which leaves half of a thin line to mail.
