# An outage that took the broker's name ended the Kafka bridge

**Found by** a model, testing 0.5.0.

**How it showed.** "No resolvable bootstrap urls".

**Cause.** It ended on any error that Kafka does not call retriable.

**Fix.** A bridge that has been ready tries again after every error of Kafka's.

**Test.** Only the fault script.

**Cost.** None.
