# A cache that a lambda filled was left out in silence

**Found by.** A model, as tester of the fix for transient secrets.

**How it showed.** A reply lacked five getters that filled a final transient collection through `forEach`, `Collections.addAll`, `toCollection` or `offer`.

**Cause.** [The rule](transient-supplier-secret-is-sent.md) had two answers, so every form of code that it did not know was taken for a secret. The rule before it took such forms for caches.

**Fix.** There is a third answer. `GetterCode` follows the field and its object to where each is used. A plain fill is a cache, and a field that is only returned, tested or copied is left out. Any other use fails the write of a message, a reply or a command, and the error names `@JsonProperty` and `@JsonIgnore`. State leaves it out, since it needs neither a cache nor a secret. Of the five, `offer` is written and the others are refused.

**Test.** `TransientGetterTest`. The script first asked for all five values. It now takes a value or that refusal for each getter alone, and asks for the value once the getter has `@JsonProperty`.

**Cost.** Such a getter needs an annotation, even if it fills nothing. One whose class file cannot be read does too. A getter that makes a secret from other fields still has the very code of a cache. A transient collection that is not final, and that its getter plainly fills, is now sent.
