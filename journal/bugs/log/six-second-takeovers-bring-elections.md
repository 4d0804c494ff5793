# Elections never ended if each takeover took six seconds

**Found by** a model, in a test.

**How it showed.** A group of five was still electing after twelve terms.

**Cause.** The [wait for a new leader](takeovers-bring-elections.md) stopped growing at about 5 s.

**Fix.** It grows to about 10 s, the whole time that counts as a takeover. Longer silences still bring elections, as does a link that closes after 4 s unanswered. This is not proved to be the fleet's cause.

**Test.** `SlowVotersTest.andThoughItDoesSoForSix`.

**Cost.** A sixth leader in a row that hangs at once is replaced 5 s later than before.
