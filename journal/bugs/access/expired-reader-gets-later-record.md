# A reader got a record that was made after its certificate's end

**Found by.** A model, as tester of 0.5.0.

**How it showed.** A read of a feed that was waiting returned a record from 20 s after the expiry.

**Cause.** The gateway identified a caller only as its request began.

**Fix.** `Call.await` identifies it again before answering. That covers feeds, replies, states, failures and listings.

**Test.** `CallTest`.

**Cost.** None.
