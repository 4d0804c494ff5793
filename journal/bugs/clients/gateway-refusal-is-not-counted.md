# An order that the gateway refused could still act

**Found by** a model, as tester of the tags on HTTP orders, by reading.

**How it showed.** Removing a host that still had agents got 409 and left the tag valid. A held-up copy could remove the host once it was empty.

**Cause.** The gateway checks that, a region's name and a jar's types and room before it gives the order, so the roster never counted the refusal.

**Fix.** Such a refusal goes to the roster as the order's fate.

**Test.** `OrdersTest.aRefusalByTheGatewayVoidsLateCopiesToo`.
