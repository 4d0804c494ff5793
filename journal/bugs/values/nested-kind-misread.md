# A nested class was read as another

**Found by** a model, as tester of what an agent's author meets.

**How it showed.** `Dispatcher.Close` was decoded as `Switcher.Open`, which has the same fields.

**Cause.** `as` refused only a kind for which it could find a class in the asked type's nest or package.

**Fix.** The rule is turned round. A kind must be the asked class, a supertype of it, a subclass that its own annotations find, or plain JSON
(`Kinds.suits`). The sender's class need not exist on the host.

**Test.** `KindTest`. `GeneratedClassesTest` checks it over 400 seeded classes.

**Cost.** A program that read one class as another on purpose, or that renames a class while mail waits, must now say so. The changelog shows how.
