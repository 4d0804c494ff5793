# A token that its getter made was stored

**Found by.** A model, as tester of the fix for transient getters.

**How it showed.** `getToken()` logged in on first use, and the token was in the state.

**Cause.** Its code is that of a cache.

**Fix.** No reader of state needs a cache's value, so it is left out there.

**Test.** `HelperMethodTest.aCacheOfAnyFormIsSentButNeverStored`.

**Cost.** It is still in a message or a reply, as any helper's value is, unless it has `@JsonIgnore`.
