# An inherited step lost its context's type

**Found by.** A model tester of 0.7.0.

**How it showed.** A step of `Procedure<P>` paused an agent that extends `Procedure<Plan>`.

**Cause.** The parameter's type was taken as declared.

**Fix.** Hosts and deploys resolve it with the same code, and look in the same classes and interfaces. A deploy refuses a step that no host could run.

**Test.** `faults/operations/inherited-step-loses-its-context-type`, `DeclaredStepTest`, and `StepsTest.anInheritedStepGetsItsContextAsItsAgentDeclaresIt`.

**Cost.** A jar with a malformed step that nothing uses is now refused.
