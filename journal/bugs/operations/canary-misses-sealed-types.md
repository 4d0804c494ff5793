# A canary could write a sealed type's new case, which the old code cannot read

**Found by** reading the comparison of the jars beside the rules for values.

**Cause.** It compared records and enums that both jars have. A new case is a record in one jar only, and its sealed interface has no fields.
After a withdrawal, an agent with that case in its state would pause. An empty `--unchecked`, as from an unset variable, was also a prefix of every name.

**Fix.** A sealed type's subclasses are compared as an enum's constants are. An empty `--unchecked` is refused.

**Test.** `ShapesTest` and `DeployTest`.
