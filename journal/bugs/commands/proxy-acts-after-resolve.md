# A request in a proxy could act after it was resolved as refused

**Found by** reading, and shown on 0.5.0 with the fault script of this name.

**How it showed.** A proxy answered 504 and kept the request. `resolve --not-acted` made the command `REFUSED`, which promises that it never will act.

**Cause.** The order said only that the device had not acted. Hopmail asked whether a host could still send, and not whether something had been sent.

**Fix.** That order is refused unless each attempt is known to have sent nothing or to have had a final answer, which a host that was only frozen or cut off can say.
Otherwise it takes `--path-is-clear`, which is audited, and which `--host-is-off` does not imply. The depot's rule decides, so HTTP, Java and the console are alike.

**Test.** `PathDoubtTest`.

**Cost.** Scripts that resolve as not acted need the flag. Level 7 has two verbs and three fields more. Until the cluster is finalised, the flag is accepted and not demanded.

**What is left.** The operator's word may be wrong. Hopmail cannot see into a proxy.
