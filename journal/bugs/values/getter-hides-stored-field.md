# A getter hid a stored field

**Found by** a model, as tester of what an agent's author meets.

**How it showed.** Version 2 of a record replaced `lockedOut` with `holder`, and kept `isLockedOut()`. `{"lockedOut":true}` was read as not locked
out, and the next write erased it.

**Cause.** The reader skipped any unknown property for which the class had a getter, since classes wrote their getters' values. A method with
`@JsonIgnore` had the same effect.

**Fix.** Such a property is set aside, and passed over only if the object that was read computes the same JSON (`SpareValues`). Otherwise the read
fails and names it. At first, state and messages no longer held computed values. Now [they are marked](message-as-map-loses-getter.md).

**Test.** `HelperMethodTest`. `GeneratedClassesTest` checks it over 400 seeded classes.

**Cost.** Old state whose helper now gives another value pauses its agent, until the class lists it in `@JsonIgnoreProperties`. Speed not measured.
