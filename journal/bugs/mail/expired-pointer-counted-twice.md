# An expired pointer was counted twice

**Found by** `KeptDataTest`, which once counted three pointers where the data has two.

**Cause.** `POINTERS_EXPIRED` rose when an expiry was proposed, so a second answer from the home, or a proposal that was lost, counted again. Taking the first era after an upgrade ends every link just as old pointers expire, which probably made that likelier.

**Fix.** It rises when the pointer is removed.

**Test.** `KeptDataTest`. The failure was seen once, and was not reproduced.
