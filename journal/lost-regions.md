# Repairing a lost region

## The problem

After the loss of one of three regions, groups ran on with no vote to spare. Spares in the other two went unused, and `servers replace` was refused as an unsafe placement, since the dead servers still counted as a region.

## The choices

| Question | Choice | Passed over |
|---|---|---|
| When may a group be crowded? | Only to replace a member of a region in which no server runs. Whatever stalls it afterwards would have stalled it before | Counting only live regions for every move, which lets a running member move into a crowd |
| Are the lost servers revoked when spares stand in? | No. They stay without groups | Revoking them, as for one dead server. A region that returned after a long power cut would need an operator for each server |
| Who spreads groups out again? | The roster, by the loop that also changes size and nearness | The shares of an added server, which a returning one does not get |
| May a spare take those members? | Yes. A server that has returned looks just like one | |
| How many may one server take? | Twice the others' average | Any number. The first server of a third region would hold a third of a fleet's members |

## A wrong guess

At first a server was kept only if the usual rules refused its replacement. With six members the first repair makes 3 + 2 + 1, and the usual rules allow the second, since no region gets fuller than the fullest.
So the second server was revoked, and the groups never spread out. `ReshapingTest` found it. A server is now kept whenever its groups would be left crowded.
