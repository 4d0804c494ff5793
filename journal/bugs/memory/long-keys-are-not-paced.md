# Turns of many long keys ended a server

**Found by** a model, as a lead from reading the code. Another model reproduced it.

**How it showed.** `faults/memory/long-keys-are-not-paced`. Three agents each wrote 100,000 keys of 200 characters in one turn, on servers of 512 MiB. The depot's leader ran out of heap in 2 runs of 2, and another server took over.
One value of the same size passed. So did six agents with 60,000 keys, in one depot and in six.

**Cause.** A turn's weight left out its keys, so these turns of 20 MB weighed 100 KB and did not wait for the room of large turns. Removed keys and timers' names were left out too.

**Fix.** A turn weighs at least its encoded size, less 64 KiB (`Actions.weigh`). That covers every kind of action. A host and its depot measure the same bytes, so they agree whatever the keys' alphabet, and their counts cannot drift apart.
Adding each key to its action's weight would have changed every small turn's share of its windows.

**Test.** `ActionsTest.aTurnThatIsMostlyNamesIsLargeToItsHostAndItsDepotAlike`, which failed without the fix. The script shows a race: it failed in 1 of 2 more runs without the fix, and passed 3 of 3 with it.
`anOrdinaryTurnsKeysWeighNothing` pins the weight of other turns.

**Cost.** A turn with over 64 KiB of keys and framing takes more of its windows, and from about 1 MiB waits for room as other large turns do. Other turns weigh what they did.
