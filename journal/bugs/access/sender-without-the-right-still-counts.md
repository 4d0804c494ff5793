# A sender who had lost the right still counted for an approval

**Found by.** Reading the rules of rights. It was a known issue.

**How it showed.** A person asked for a command, and then lost the grant to send. One approval still sent it.

**Cause.** A mailbox kept only the sender's name, which does not show its groups or whether it relies on a grant.

**Fix.** From level 9 an agent keeps the identity and host of each client that has sent to it under a grant, until its mailbox has been empty. The lane would not do, since it may close before the turn. A command copies that, and `Backing` asks for the right again, at that host.

**Test.** `ApprovalsTest.norDoesASenderWhoHasLostTheRightToSend`, whose two cases failed before. `aRegionsSenderStillCountsOnceItsAgentHasHoppedOn` is its control.

**Cost.** One byte in each parcel and each client's command, and an identity for senders with a grant. Mail that was saved before the upgrade was finalised goes by its sender's name.
