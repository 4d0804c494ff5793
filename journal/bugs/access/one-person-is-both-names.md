# One person was both names of an approval

**Found by** reading the rules of rights.

**How it showed.** `user:ana` asked for a command, and the certificate `Ana` approved it.

**Cause.** Any two names that differed at all counted as two people.

**Fix.** From level 9, names count as one if they differ only in case, in `user:`, or in that one lacks a mail domain.

**What cannot be fixed.** Take two runs with certificates `ana` and `night-desk`. In one they belong to two people, and in the other to one. Every byte that Hopmail sees is the same, and the first must be obeyed.
Counting only people who have signed on would not end that, since a provider can give one person two accounts. It would also stop approvals while the provider is down.

**Test.** `ApprovalsTest.aCertificateInTheSendersOwnNameIsNoSecondPerson`, whose three cases failed before.

**Cost.** Two people with such names cannot second each other.
