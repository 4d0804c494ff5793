# Agents whose turns were held drew mail in past the budget

**Found by** a model, as tester of the rules for held agents. It came with [the fix for many senders](three-offices-deadlock-dispatcher.md).

**How it showed.** 200 agents on other servers each sent 500 kB to archives that waited for memory. The archives' server went from 165 to 244 MiB of a budget of 217, and a bystander's small sends were refused.

**Cause.** Each message was fetched because its receiver would run it at once. Its turn was held, its sender was passed over, and the next was fetched. Such mail counted against nothing.

**Fix.** A depot counts the messages whose turns wait. Each of their bytes takes four from the room in which mail may pass them, and seven eighths of the budget are always open to it.
A dispatcher's small orders take next to none.

**Test.** `WaitsEndTest.largeMailThatIsHeldInItsTurnIsNotDrawnIntoTheLastOfTheBudget`.

**Cost.** Past seven eighths of the budget, a dispatcher's results wait if its depot holds much large mail for memory. An agent with an empty mailbox is still sent one message past the budget, as in 0.3.0. Not measured.
