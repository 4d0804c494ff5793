# Checks side by side

**Problem.** `.ci/run` took 20 minutes on 32 cores. Modules and test classes ran in a row, and `hopmail-cli` alone took 12 minutes, mostly waiting
for real processes to start and to elect leaders.

| Option | Verdict |
|---|---|
| JUnit's threads in one JVM | Not built. Several tests check that their JVM has no child process left |
| More tests on one cluster | Not built. The long ones kill and restart their processes, and `HopCrashTest` has one cluster already |
| **A JVM and a Maven thread for each eight cores** | 10 minutes, in one run with a load average of 55 to 75 from other work, and 486 s on `d06e631` with one of 30 to 50 |

Under 16 cores there is one JVM for each module, and up to eight one Maven thread, as before. The longest path is now `HopCrashTest`, which took 329 s in that run and 236 s alone.

**What it needed.** A trial cluster chose ports that were free at that moment, so one could take the port of another's killed server. `Ports` now
holds the UDP port of the same number until its process ends.

**What it found.** `BundleCode.instantiate` left a bundle's class loader on its thread, and the JVM could then not load its next test class.
