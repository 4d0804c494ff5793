# `trust-disk` told its risks late, and over HTTP not at all

**Found by** a model, by reading.

**How it showed.** The HTTP route trusted a disk at once. The command forbade earlier data folders only after it had acted.

**Cause.** The question was in one front end.

**Fix.** `Operator.trustDisks` takes what has been confirmed, and refuses with both risks if it would trust a disk without that. The route confirms with `?confirm=true`. The Java client has no such call.

**Test.** `ProcessesTest`, and the script of this name.

**Cost.** A program that uses the route must add the parameter.
