# Large spooled events filled a thin line

**Found by** a model, testing 0.7.0.

**How it showed.** Behind events of 24 KB on 64 kbit/s, a command took 31 s.

**Cause.** A call stopped counting after 1 s, though it needed 3 s of the line.

**Fix.** A large call counts until it is answered, and then the line rests as long. The first try only counted the call while the link had a backlog. Commands still took 13 to 17 s, since each of their round trips waited behind one event.

**Test.** `faults/sources/large-spooled-events-fill-thin-line`

**Cost.** Events of over 4 KiB get about half of a thin line.
