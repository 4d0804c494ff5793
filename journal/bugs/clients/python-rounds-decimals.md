# The Python client rounded long decimals

**Found by** a model that tested 0.5.0.

**How it showed.** 123456789012.345678 was read as 123456789012.34567.

**Cause.** Every number with a fraction became a `float`.

**Fix.** One that a `float` would change is a `Decimal`, and a `Decimal` can be sent.

**Test.** `test_a_number_that_no_float_holds_keeps_its_digits_both_ways`, and the script.

**Cost.** A program that mixes such a number with floats must convert it.
