# Values are declared, not guessed

**Problem.** `api/json` read getters' bytecode to guess whether each was a cache, a secret or a clock, and `hashCode`'s to guess a
table's order. Each better guess brought the next bug, and five were open. Two of their scripts, `cache-from-varargs-is-dropped` and
`copied-prefixed-secret-is-stored`, ask opposite things of classes that are declared alike, so only a guess could pass both.

**Decision.** The [four rules](../docs/developing/values.md#getters). They replace five classes and the tab that sealed state.

| Option | Result |
|---|---|
| Another refinement | [Earlier ones](transient-getters.md) each closed one form and opened another |
| Fields only, everywhere, as Gson does | It could not read 140 of 555 values from 0.3.0, nor 197 of 615 from 0.4.0. A class that keeps millivolts behind `getVolts` read its stored 230 V as 0, with no error |
| **The four rules** | All 615 states and 615 messages that 0.4.0 wrote open whole, in `ReleasedValuesTest`. A message keeps its very bytes or is refused by name |

**The price.** A class with a `transient` field needs an annotation on each getter that has no stored field. The unmarked value of a clock's or a
transient field's getter, as 0.3.0 wrote it, has the same bytes as a lost field. Its agent pauses with its data kept, and the error gives the annotation.

## Knowing a repeat

A lane kept a digest of a message's bytes, so each change of spelling turned a repeat into "other content". It now keeps a digest of the
canonical JSON. Sets cannot be told from lists there, so one with no order of its own is sent sorted.

| Who computes it | Cost |
|---|---|
| Every member, as it applies the post | A parse of each message on each replica's one thread: 0.75 µs for a small record in a prototype, and far more for 4 MiB |
| **The sender** | One parse. Members no longer hash at all. A sender that lies about it deceives only its own lane |

An older slot is matched by the repeat's bytes or by its canonical form. That covers all that HTTP and `hopmail send` saved from 0.4.0 on. It cannot cover a
`HashSet` or a `Map.of` from Java, or keys that 0.3.0 kept as typed, and nothing in an old slot says which interface or release wrote it. So a mismatch with
an old slot is no longer called refused: the receipt is `UNKNOWN`, and says that it may be the same message. `TOO_OLD` would have said the same with
less code, but programs that handle `NUMBER_REUSED` would have stopped seeing it.

## Tests that changed

The mechanism of these is gone. Each keeps its classes and its check, and now has the annotation that the refusal asks for:
`advice-for-prefixed-field-fails`, `cached-getter-still-dropped`, `command-loses-cached-getter`, `generic-command-loses-cached-getter`,
`memoized-getter-is-dropped`, `transient-field-changes-a-repeat` and `transient-sum-is-sent`. `copied-prefixed-secret-is-stored` checks both the refusal and the
annotation. `TransientGetterTest` has all 30 forms of getter refused without one, sent with one and left out with the other.

`ReceiptScenariosTest` called a repeat with a tab before a colon other content. By rule 4 it is a duplicate, and another value is still refused.

`set-keyed-by-id-is-called-reuse` and `set-keyed-by-int-is-called-reuse` wanted `DUPLICATE` for a `HashSet` that is repeated across an upgrade from 0.3.0. Sorting
gives that up, so they are looser: they accept `UNKNOWN`, and now also check that it was applied once.
