# A hopping agent's mail for a missing name has no alert

Open. A model found it, as tester of the core. `faults/mail/hopper-hides-unknown-receiver` shows it. Nothing is lost.

A depot raises `unknown-receiver` after it has asked five times for the name, which takes about 2 s. That count is its leader's alone, and ends when the sender
leaves. So an agent that stays for less in each district never has the alert. `hopmail inspect` still shows the mail in its outbox.

No fix was built. The letter's age travels with it and could stand in for the count, but it would raise the alert for any letter that had waited for another
reason and then raced its receiver's creation. The same test also lets held timers pass, so that would change flow control.
