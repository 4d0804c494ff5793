# A secret that came from another object's field was sent

**Found by** a model, as tester of the fixes to transient getters.

**How it showed.** A getter filled a transient list from `vault.key`, or under a lock that had `@JsonIgnore`, and the reply held it.

**Cause.** Any field that was not one of the class's transient ones counted as stored.

**Fix.** Only the class's own stored fields count. Such a getter is now unclear, and refused.

**Test.** `TransientGetterTest`, and the script.

**Cost.** A cache of another object's fields needs an annotation.
