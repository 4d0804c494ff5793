# A Java caller's repeat after its own restart was refused as other content

**Found by.** A model, as tester of the clients.

**How it showed.** A program posted a record that held a `Set.of` or a `Map.of`. Run again, it got `NUMBER_REUSED` for the same post. A caller that believed that would double it.

**Cause.** Each JVM orders those collections anew, as it does a hash table of enums, and a lane keeps a digest of the bytes.

**Fix.** `Payload.of` sorts their members by their JSON (`SaltedOrder`), unless the result would be read as another value. State and devices' commands are not sorted. Nor is any collection that 0.3.0 spelt alike in each JVM, so its repeat across the upgrade still matches. [That leaves a case](../../order-of-hash-tables.md).

**Test.** `SortedSetsTest`, and the script.

**Cost.** Agents' mail is sorted too, so that a value has one payload. On a busy machine a record with a set of five took 0.8 to 0.9 µs to write, where it took 0.5 to 0.7. A class that is read back at each write is read twice if it holds such a collection. What 0.3.0 saved of these collections is still unlikely to match a repeat.
