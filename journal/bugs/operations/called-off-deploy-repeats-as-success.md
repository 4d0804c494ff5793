# The repeat of a deploy that was called off said that it had worked

**Found by** reading staged deploys against the promise that a repeated order gets the first answer.

**How it showed.** A large jar was staged, and a rollback called it off. Its order, repeated with the same tag, was answered as obeyed, though the version had never been active.

**Cause.** The roster recorded an order's fate when it staged the version.

**Fix.** A staged version lists the orders that wait for it. Whatever ends it without activating it records them as refused. A repeat also waits only for its own version, so it cannot be told of another's failure.

**Test.** `StagedDeployTest.everyOrderForAVersionThatWasCalledOffIsRefusedWhenRepeated`.
