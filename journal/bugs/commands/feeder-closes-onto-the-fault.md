# The feeder example closed its tie onto the fault

**Found by** a model that tested 0.5.0.

**How it showed.** A broadcast reached the dispatcher while a switch was still opening. That switch then refused, and the tie closed all the same.

**Cause.** The dispatcher counted open jobs, and took any message for a report.

**Fix.** It keeps each awaited switch with the crew that it sent there, and only that crew's report on that switch counts. The monitor and the crew reject other mail, which used to pause them. The watchdog in the recipe for timers had the same mistake: any message passed for a heartbeat.

**Test.** `FeederTest.takesNoOtherMailForTheReportOfASwitch` and `otherMailStopsNeitherTheMonitorNorTheCrew`, and the script.

**Cost.** An incident that is under way when the new example is deployed is handed to a person.
