# A quick election stranded calls

**Symptom.** Thousands of calls that began just as a depot's leader was killed took up to 1.7 s, although the election took under 0.1 s.

**Cause.** Their home had passed them on to the dead leader. It told the client to ask again, but the client ignored that for calls under 125 ms old. They were then asked after at 500 a second.

**Fix.** The client repeats every call that the home has read, however new. `QuickElectionTest` failed without that.
