# A getter that read the clock failed a reply

**Found by** a model, as tester of what changed since 0.3.0.

**How it showed.** A reply, command or reading threw if its class had a getter that read the clock, a transient field or a counter.

**Cause.** The getter's value was written, and each read demanded the same value of the getter again.

**Fix.** The writer's own read-back for outside readers compares no getters. Other readers cannot tell a reply from a message, so they look at
the getter's code (`ChangingHelpers`), and pass over one that may depend on more than stored fields. Calling it twice would miss a coarse clock.

Since then, [such values are marked](message-as-map-loses-getter.md), and the code is looked at only for those that are not.

**Test.** `ChangingGetterTest.aReplyWithAChangingGetterIsWrittenAndRead`.

**Cost.** A stored field that becomes such a getter, or one that calls an abstract method, was dropped unnoticed, as in 0.3.0, and [in messages still is](../../changing-getters.md). The JDK's changing
calls are a list, and a getter that changes in some other way, or whose class file cannot be found, is still compared. Speed not measured.
