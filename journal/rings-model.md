# Modelling the rules for pairs and rings

These rules and their model [are gone](pressure-at-the-source.md), since no handler waits for room any more.

The rules were built first, with a model of one ring whose relief was a single step. `Mesh` in `models/credits.cpp` was written afterwards, from the code. Its agents all write to each other,
each hears of a ring by itself, late or never, and a ring may end at any moment. It asks of every state whether some handler goes on, whichever probe comes back.

The search is exhaustive for pairs, and for three agents with five letters. A jam of all three takes six, so that and larger meshes were only searched at random.

**No state is stuck while members get more room.** Seven rules were each needed: see `models/cases.txt`. One is the lapse after 40 s, so a mesh can stand still for that long. Three others could be removed
with no state stuck. They keep new orders out, take the mail of agents that a member waits for, and count what is queued already. Those save memory and jams, which the model does not judge.

**A mesh can stay jammed at the limit of one agent's size, though no mail multiplies.** A member that holds 192 MiB gets no more than twice its caps. That is enough for a pair. In a mesh, others' mail can
gather in a cycle until each of its members holds that much, with one queue at twice the cap. The manual had said that such mail always finishes, and now gives the limit.

It was left so. Without the limit a mesh could gather all of its mail in one agent, and an agent that is too large is worse than a jam that names its cause and drops nothing.
It has not been seen in the simulator. With every size cut to a 32nd, meshes of six and of ten agents that routed at random passed the limit, and were still moving when they were stopped, with 71% and 79% of their orders done.
