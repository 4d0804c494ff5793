# A closed Java sender forgot a lane's numbers

**Found by** a model that tested the fixes.

**How it showed.** A program posted number 1, sent through a `Sender` of the same name and closed it. A repeat of number 1 then acted again.

**Cause.** A `Sender` that closed with nothing in doubt dropped its lane, whoever else had used it.

**Fix.** It keeps a lane that already had a number. One that only it has used is still forgotten, as the manual now says: its caller chose no number that it could repeat, and keeping all would refuse a program that takes a new name for each job.

**Test.** `SenderTest.aSenderThatClosesKeepsANumberThatItFound`, and the script.

**Cost.** None.
