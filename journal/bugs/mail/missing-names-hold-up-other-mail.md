# Mail for missing names held up a new agent's

**Found by** a model, as tester of stress.

**How it showed.** Beside 250,000 missing names, mail reached a new agent after 166 s.

**Cause.** All names shared one queue of 1,600 repeats a second.

**Fix.** Names that have been awaited for under 10 s have a queue of their own, and the rate rises so that every name is repeated within about 30 s.

**Test.** `MissingNamesTest`, in which the mail took 15.6 s before.

**Cost.** More requests to homes once a depot awaits over 48,000 names. Not measured.
