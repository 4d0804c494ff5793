# Tails with a few large messages ended two servers

**Found by** a model tester of 0.7.0.

**How it showed.** 300 rescued agents each had one message of 1.8 MiB behind small ones. The depot that held their tails ran out of heap, and so did its next leader.

**Cause.** A request was charged by its segment's average letter, and the answer could be a hundred times that.

**Fix.** A request says what it has paid, and the holder sends no more. If the next letter alone costs more, the holder names that price.

**Test.** `SlowTailsTest`, and the script.

**Cost.** One more round trip for each letter that is far larger than its neighbours. It works only at level 9, since an asker of 0.7.0 cannot be told a price.
