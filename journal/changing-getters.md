# A field that became a changing getter

**Found by** a model, as tester of the fixes to values. It is [fixed for state](bugs/values/changing-getter-hides-stored-field.md) that 0.4.0 has written.
`faults/values/changing-getter-hides-mailed-field` shows what is left: in a message, or in state that 0.3.0 wrote, a value is passed over if its class has
only a getter of that name, and the getter reads a clock, a random number, a counter or a transient field.

For what 0.3.0 wrote, no reader can do better. A class with a field `age`, and one with a `getAge()` that reads the clock, gave the same bytes.
Refusing both would pause, at the upgrade, every agent whose state, mail or timer has such a getter.

Messages from Java could be sealed as state is. That was left out: it changes the bytes of every message, so a numbered send that is repeated across
the upgrade would be called other content, and equal values from Java and from HTTP would make unequal payloads. Messages from outside cannot be sealed,
and may be replies that are sent back with their getters' values. So the script's message has the very bytes of one that must be read, and no rule can tell them apart.
