# Some caches were left out of a command

**Found by.** A model, as tester of the fix for transient getters.

**How it showed.** A getter's value was missing if its cache was a `Supplier`, an `AtomicReference` or a final list, or was filled by an inherited method. 0.3.0 wrote them inside a list.

**Cause.** [The rule](cached-getter-still-dropped.md) knew only a getter that assigns its field.

**Fix.** It knows those forms too.

**Test.** `HelperMethodTest.aCacheOfAnyFormIsSentButNeverStored`.

**Cost.** A cache of yet another form is left out, as any transient field is, and needs `@JsonProperty`.
