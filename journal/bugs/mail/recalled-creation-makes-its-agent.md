# A recalled creation came back, though it had made its agent

**Found by** a model, in a random run with kills and cuts on real processes.

**How it showed.** An agent wrote a backlog to a name, and then created it. After a recall its creating message came back. Yet the new agent ran, handled other mail, and could not be created again.

**Cause.** Behind its creator's earlier mail, a creating message does not go in the agent's parcel. The agent landed without it, and a bar then ended its wait.

**Fix.** Such an agent bars only the mail before that message. The sender lets go of that mail, and then brings the message with its next bar, which saves it.
It takes two steps because a lane's last number is all that tells a repeated bar what was saved. The message does come back if its agent has retired.

**Test.** `FirstMessageTest.aRecallTakesBackAllButOneThatHasMadeItsAgent`, the two after it, and `faults/mail/recalled-creation-makes-its-agent`. The first replaces a test that expected the message to be dropped.

**Cost.** A field of level 7, and one more round trip for such a recall. Until that level is finalised the agent awaits nothing, and the message comes back as before.
