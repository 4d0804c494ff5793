# A huge message wedged a Python sender

**Found by.** A model tester of 0.7.0.

**How it showed.** A message of 150 MiB stayed unsettled for ever, and so did all later mail to its agent.

**Cause.** The server hung up while the client still wrote, so the refusal was never read.

**Fix.** The client refuses any request of over 8 MiB itself, as a server would.

**Test.** `faults/clients/huge-message-wedges-python-sender`.

**Cost.** None.
