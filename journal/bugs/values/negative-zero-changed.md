# HTTP and the command line turned -0.0 into 0.0

**Found by.** A model, as tester of clients.

**How it showed.** Both when sending and when reading state.

**Cause.** Numbers went through `BigDecimal`, which has no negative zero.

**Fix.** Numbers pass as their own text, in `CanonicalJson` and `JsonText`.

**Test.** `PayloadsTest.noDigitIsLost`, `PayloadJsonTest.numbersKeepTheirOwnTextBothWays`.

**Cost.** 0.3.0 respelt exponents, so a send that is in doubt across the upgrade may not be known as a repeat. The changelog gives the step.
