# Replies that lanes remember can fill a small server

**Fixed** by [spilling replies to disk](bugs/memory/read-replies-fill-small-server.md). In `faults/memory/read-replies-fill-small-server`, 164 clients each keep a lane and read one reply of 750 KB, on servers of 512 MiB. Their agent stops, and so does a neighbour that grows. Nothing is lost.
A model found it, as tester of the fixes to memory.

Lanes [keep their last replies](bugs/memory/only-reply-is-forgotten.md) up to 192 MiB for an agent, which is past where memory is short there. Only a later reply frees one, and none can commit.
The `memory` alert now says when an agent is mostly replies, and `hopmail lanes --close` frees them.

One fix was built, passed the script, and was undone. The leader noted each large reply that it gave, and had those forgotten after 10 s while memory was nearly short. But a leader cannot tell
that its answer arrived, so that [lost replies](bugs/memory/unread-reply-is-forgotten.md). A sound fix needs the client to confirm a reply, which HTTP callers have no way to do short of closing the lane.
