# Values that come back as they were written

**Problem.** With Jackson's defaults a private field holding 41 read back as 0, an offset time's date moved by a day,
`Map<Long,…>` lost its keys, and `""` became `false`. Sealed types and records with a getter committed, and could never
be read.

| Option | Fault |
|---|---|
| Only correct the mapper's settings | Nothing catches the next loss: a subclass, a comparator, a constructor that scales its input |
| A binary format with class names | Stored data, HTTP callers and devices all use the JSON |
| Read every write back and compare | Up to 85% more CPU for a turn's values, before comparing fields |
| **Show once for a type that it comes back equal, and read back only the rest** | More code: `ExactTypes` |

A record is exact if its components are, it has no Jackson annotation, and its class file shows a generated constructor
and accessors. One with a constructor of its own is built again from its components. Seeded tests support the list of
exact JDK types: 20,000 seeds for each of five records passed.

`experiments/value-checks/ValueCost.java` times two reads and two writes. These are microseconds of thread CPU, the
median of three runs on a shared, busy machine, with a host's compiler (C1) and then the full one.

| Value | 0.2.0 | 0.2.0, reading back | Chosen |
|---|---|---|---|
| A `Long` | 1.68; 0.48 | 2.49; 0.75 | 1.62; 0.47 |
| A record of five components | 10.6; 3.42 | 19.2; 5.81 | 10.5; 3.53 |
| A map of 100 such records | 863; 266 | 1,617; 485 | 890; 289 |
| A record with its own constructor | 5.32; 1.70 | 9.65; 2.62 | 6.55; 1.98 |
| A class of two fields | 2.81; 1.11 | 4.48; 1.72 | 5.09; 2.01 |

Each run takes the least of 1,000 short rounds. With eight long rounds, runs of one build differed by up to 70%.

**Kinds.** Refusing every `as` whose class is not the kind would stop programs that use kinds as labels for one record,
and mail saved before a class was renamed. So `as` refuses only a kind that names another class in the same source file or
package, which covers `Close` read as `Open`.

**Outside readers.** The strict rule refuses `Map.of("count", 5L)`, since a Java reader would get an `Integer`. An HTTP
caller or a device cannot tell, so replies to outside senders and commands may hold such values.

**Wrong guesses.** Jackson reads `9007199254740993.0` into a `long` by way of a double. An enum is stored as its
`toString()`, not its name, and devices have seen that text, so it stays unless two constants share it.
