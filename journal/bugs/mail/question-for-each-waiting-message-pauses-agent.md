# An agent that asked for each waiting message was paused for good

**Found by.** A tester, as a lead.

**How it showed.** With 12,000 messages waiting, the 10,001st question was refused, and the agent paused. `retry` failed in the same way.

**Cause.** Each open question took one of the agent's 10,000 timers. The answers waited behind the message that failed, and a saved answer stops its question's time limit, so no timer was ever freed.

**Fix.** At level 9 a question counts only in the turn that asks it. After that the 64 MiB of state bound it. Not counting just the answered ones would still pause an agent whose peer is slow.

**Test.** `faults/mail/question-for-each-waiting-message-pauses-agent`.

**Cost.** The depot bounds only the timers that one turn adds, so a stolen host key can give an agent 64 MiB of timers, as it could of values. A handler can no longer use the limit to bound its open questions.
