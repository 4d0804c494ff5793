# Commands and values that declare what was guessed

0.6.0 took a deadline for a duration if it lay whole milliseconds after its turn. One outside deadline in a thousand passed that test, and with slow servers it acted late.
A command without a host followed the last hop, which any sender's message could ask for. And a command for a device that stores ids had no deadline.

## The host

| Option | Verdict |
|---|---|
| Keep `Effect.of(...).at(host)`, and throw without `at` | A stored jar makes the same calls, so it would break, and `deploy` cannot see a missing call |
| New factories that take the host | Taken. `deploy` finds the old calls in a jar's constant pools, and refuses them from level 8 |

The old call keeps its meaning, including its lack of a deadline, so that no stored bundle changes unawares. The rules for a host that is only implied therefore stay.
Fault scripts reach them by reflection, as `Stored.effect`.

## The deadline

Actions cannot gain components, so a new action, `Within`, follows the command. Below level 8 there is none, and every deadline is an instant. A fast host then expires commands early, which is the harmless side.

| Option for a duration | Verdict |
|---|---|
| Its age alone, by the depot's steady clock | Taken for reads, and for the leader. For a command it misses a suspension of every machine, and the time before its turn is proposed |
| Hold a command while most wall clocks show its deadline, as 0.6.0 did | It gets no attempt while servers are ahead |
| Its age, and also the host's wall clock and the servers' when both show it | Taken, at the host. The action carries the host's skew, so a clock that was wrong all along still counts |

A first version used the host's `latestMicros` for the servers. That follows one server which agrees with the host, so two wrong clocks of four would have ended a command. It now uses the majority's time.

That left a slow handler to the wall clocks. A command with 5 s, whose handler ran for 10 s, was sent after a hop between hosts that were 120 s apart, and also when every clock was set back.
Going by the servers alone after a hop would expire commands whenever the servers jump, and would still miss clocks that are set back. So the host now measures the handler by its monotonic clock, and the action `Ran` adds that to the age.
Time on the network and a suspension of every machine still rest on wall clocks, and are a known issue.

Seed 273 once reported a command as tried after its deadline, under the rules of 0.6.0. The trace shows an attempt 14 ms after its turn had committed, with 264 ms allowed.
Its host had just restarted, and took the time from the two servers that had answered, which were 17 s behind it. The checker went by the host's own clock, since the third server was ahead. That rule of the checker went with the guess about a deadline's kind.

An instant ends by whichever clock is first. [A fast host and slow servers look alike](undecidable-clocks.md), so the two expected failures of 0.6.0 became one test of each side in `DeclaredCommandsTest`.

## Enums and annotations

`EnumReaders` wrapped users' readers, and could not help one behind an interface. Storing names instead would change what devices receive. So a labelled enum behind a user's reader is refused, when it is written and when it is read.
Checking that a read had used every mark was considered. Another field with the same constant would hide the reader, and reading a value as a `Map` uses none.
Deleting the wrapper also gave converters their field's `@JsonFormat` back.

Jackson 2's databind annotations are found in the class file, since reflection hides them when the jar lacks that library. Refusing at `deploy` would also refuse libraries that use Jackson 2 for themselves, so only a class that Hopmail maps is checked.
