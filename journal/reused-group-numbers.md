# Group numbers after a restore

A restored roster cannot know which numbers the lost future gave out, so a new district may get the number of one that was taken back. Servers may still
have the first's log. Two empty founders could not tell that from an old group in which two disks were emptied, and [elected it](bugs/log/district-founded-from-lost-log.md).

| Design | Verdict |
|---|---|
| Empty members refuse any log from before the map's restore | Groups that did not go back under `--accept-loss` rightly have such logs, and would stall |
| The roster waits for a fresh heartbeat from each founder | It only shortens the window |
| Numbers from the restore's stamp | It ends the kind, but seconds outgrow an `int` in 2038, and operators would read `depot 1799330000` |
| A server sets its logs aside until it has a confirmed map | It does not know that there was a restore, so every start would wait for the roster. And that map has the number again |
| Founders ask the roster when the group was made | A held roster answers nothing, so a restore with an empty folder would never end |
| **The map says which logs are too old** | Built. The saved map cannot gain a component, so it is an entry among the revocations |

Logs are told apart by their roll's restore stamp. Terms would not do: a member takes a higher term from anyone, and a hold takes one from the clock.

## Limits

- A leader of the first district serves until it hears the map with the second. For that, most of the first's members must have had no confirmed map between the restore and the new order.
- Take a backup that has the first district, restored after the second was added. If a running spare spreads the later map and one of that district's folders is empty, the district elects nobody.
  Nothing is deleted. The manual's steps, which stop the spare, get out of it.
