# Keys with one hash code stalled a district

**Found by** a model that tested 0.5.0.

**How it showed.** After some tens of thousands of readings whose meters' names had one `hashCode`, an agent on another host of the district gave no answer for over 5 s.

**Cause.** A depot's tables of keys, timers and lanes, and its index of agents, probe linearly from that hash code.

**Fix.** A table of over 512 slots uses Polymur, a universal hash, with a secret of its process. Its items are walked in the order of their writing, so the secret changes no behaviour. The index of agents keeps the hash code, by which the depot reads ahead: it probes 48 slots at most, and keeps the rest in a `HashMap`.

**Test.** `CollidingNamesTest`, and the script.

**Cost.** Large tables hash each name again, and are not read ahead. One more library, hash4j.
