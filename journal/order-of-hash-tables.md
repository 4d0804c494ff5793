# A repeat whose collection iterates in another order

A lane knows a Java caller's repeat by its bytes. [Collections that each JVM orders anew are sorted](bugs/values/repeat-after-restart-is-called-reuse.md). These are not, so their repeat can get `NUMBER_REUSED` though the message is saved:

- A `HashMap` or `HashSet` of strings or numbers that was filled in another order, as from a `Map.of`, or has another capacity. [`refilled-hash-map-is-called-reuse`](../faults/values/refilled-hash-map-is-called-reuse) shows it.
- A `Map.of` that the caller logs as JSON, and repeats from that log as a `LinkedHashMap`. [`repeat-from-own-log-is-called-reuse`](../faults/values/repeat-from-own-log-is-called-reuse) shows it. **The sorting caused this**, and was kept since the plain repeat that it mends is the likelier.
- By reading, the `keySet()` of a `Map.of`, which cannot be told from that of a map with an order of its own.
- By reading, a set of keys that keep an enum's hash in a stored field.
- By reading, a set of objects without `equals`, whose sorted form cannot be compared with it.

A `TreeMap`, a `TreeSet` or a list avoids them. So does keeping the payload's bytes for the repeat.

## What was weighed

None of these was built.

| Fix | Why not |
|---|---|
| Sort every hash table | What 0.3.0 saved is in the table's order, so a repeat across the upgrade, which matches now, would be refused. So would one from a caller that reads its own log back into a `LinkedHashMap` |
| Post the unsorted spelling after a refusal | A `Payload` is only a kind and bytes, so the client would need a hidden second copy of each |
| Mark unordered collections, and let the depot's digest pass over their order | It mends the upgrade but not the caller's log, and each replica would parse each such message |
| Pass over the order of every set and map | A `LinkedHashSet` in another order would be called a duplicate, and be lost |
