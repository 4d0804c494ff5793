# A filter that could not be decoded was dropped

**Found by.** A model, as tester of clients and connectors.

**How it showed.** `?prefix=50%` listed every agent.

**Cause.** Javalin leaves out a parameter that it cannot decode.

**Fix.** Such a query gets 400.

**Test.** `ApiTest.aQueryThatCannotBeDecodedIsRefused`.

**Cost.** None.
