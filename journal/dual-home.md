# Dual home and selective update

## The problem

Agents hop 6,667 times a second, a hot one ten times a second, and 40,000 leave at once in a drain. Each hop could be a
write at the home, or only a pointer at the place that was left. Writes load the homes. Pointers lengthen mail's path,
and a chain of them can grow as fast as mail follows it.

## What was studied

From the design's survey, mostly of abstracts:

| Scheme | Taken |
|---|---|
| Forwarding addresses with a move counter (Emerald, Charm++) | A hint carries an incarnation, and only a higher one replaces it |
| A limit on forwards (Orleans) | Two pointers, then the home |
| Registering every Kth move (Jain and Lin) | K = 2, joined to a rest timer so that a settled agent's record is not stale for ever |
| A regional second home (Chen et al.; HLR and VLR) | The depot |

The survey's cost model found that a regional *directory* does not pay at these rates. The depot earns its place by
holding the mailbox: a hop inside a district is one commit, and invalidates no hint.

## When pointers are enough

They are enough for the first second of a stay, for a chain of one, and for as long as the home has no majority. The home
must be told when the agent has rested, has passed two depots, has been missed by mail, or has lost its host, and before
a pointer is removed.

A bound on the chain is not yet a bound on the chase, since the agent could hop again while mail is on its way from the
home. So an agent at the limit waits for the home's answer, and the home sends its copies of missed mail ahead of that
answer on the same link.
