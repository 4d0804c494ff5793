// Uses the console as an operator would. ConsoleTest runs it, with a sign-in link, against a real cluster.
import assert from "node:assert/strict";
import type { AgentPage, Caller, HostPage, Status } from "../src/model";
import { launch } from "./browser";

const [link = "", hostile = "", screenshots = ".", gateway = "", credentials = "", ...majority] = process.argv.slice(2);
const browser = await launch();
const page = await (await browser.newContext({ viewport: { width: 1440, height: 900 } })).newPage();
page.setDefaultTimeout(60_000);
const faults: string[] = [];
page.on("pageerror", (error) => faults.push(error.message));
page.on("console", (message) => message.text().includes("Content Security Policy") && faults.push(message.text()));
page.on("request", (request) => request.url().startsWith(new URL(link).origin) || faults.push(request.url()));

const see = (text: string | RegExp, within = "body") => page.locator(within).getByText(text).first().waitFor();
const card = (title: string) => `section[aria-label="${title}"]`;
const shoot = (name: string) => page.screenshot({ path: `${screenshots}/${name}.png` });
const tab = (name: string) => page.locator("nav").getByText(name).click();

const dialog = page.getByRole("dialog");
const button = (name: string) => page.getByRole("button", { name, exact: true }).first();

async function confirm(label: string, fields: Record<string, string> = {}): Promise<void> {
  await button(label).click();
  for (const [name, value] of Object.entries(fields)) {
    await dialog.getByLabel(name).fill(value);
  }
  await dialog.getByRole("button", { name: label }).click();
}

/** `shown` is what the dialog stays open to show. */
async function act(label: string, fields: Record<string, string> = {}, shown?: string | RegExp): Promise<void> {
  await confirm(label, fields);
  if (shown) {
    await see(shown, "dialog [role]");
    await dialog.getByRole("button", { name: "Close" }).click();
  }
  await dialog.waitFor({ state: "detached" });
}

/** Answers the dialog's question about a message that has been sent before. */
async function declare(meaning: "Repeat that one" | "as a new message", tab = page): Promise<void> {
  await tab.getByRole("dialog").getByLabel(meaning).check();
  await tab.getByRole("dialog").getByRole("button", { name: "Send" }).click();
}

async function confirmRepeat(fields: Record<string, string>): Promise<void> {
  await confirm("Send", fields);
  await declare("Repeat that one");
}

async function repeat(fields: Record<string, string>, shown: string | RegExp): Promise<void> {
  await confirmRepeat(fields);
  await see(shown, "dialog [role]");
  await closeDialog();
}

/** Holds matching requests, as a hung connection would, until the returned function lets them go. */
async function hang(pattern: string): Promise<() => Promise<void>> {
  let release = () => {};
  const released = new Promise<void>((resolve) => {
    release = resolve;
  });
  await page.route(pattern, (route) => released.then(() => route.continue()).catch(() => {}));
  return async () => {
    release();
    await page.unrouteAll({ behavior: "wait" });
  };
}

/** Acts behind the page's back, as another operator would. */
function elsewhere(path: string, body: object = {}): Promise<number> {
  return page.evaluate(
    async ([path, body]) => {
      const headers = { Authorization: `Bearer ${localStorage.getItem("hopmail-token")}` };
      const post = (tag: string | null) =>
        fetch(path, { method: "POST", headers: { ...headers, "If-Match": tag ?? "" }, body });
      const seen = await (path === "/v1/lanes" ? post(null) : fetch(path.replace(/\/\w+$/, ""), { headers }));
      return (await post(seen.headers.get("ETag"))).status;
    },
    [path, JSON.stringify(body)] as const,
  );
}

async function signsInOnce(): Promise<void> {
  await page.goto(new URL(link).origin);
  await see("You are not signed in");
  await page.goto(link);
  await page.getByRole("img", { name: "6 hosts in 3 regions" }).waitFor();
  assert.ok(!page.url().includes("code"));
  const stranger = await browser.newPage();
  await stranger.goto(link);
  await stranger.getByText("This link has been used").waitFor();
  await stranger.close();
}

async function searchesAndPages(): Promise<void> {
  await page.getByLabel("Find an agent").fill("meter-");
  await page.keyboard.press("Enter");
  await see("meter-49");
  await page.getByText("Next page").click();
  await see("meter-59");
  assert.equal(await page.locator("tbody tr").count(), 10);
  await shoot("agents");
  assert.equal(await elsewhere("/v1/agents/meter-59/pause"), 204);
  await see("paused", "tbody");
  await page.getByLabel("Name starts with").fill(hostile.slice(0, 3));
  await page.getByRole("link", { name: hostile }).click();
  await page.getByRole("heading", { name: hostile }).waitFor();
}

async function operatesAnAgent(): Promise<void> {
  await act("Send", { Kind: "Note", Value: '{"text": "<i>é</i>", "id": 9007199254740993}' }, /Note.*9007199254740993/s);
  await see(/9007199254740993.*<i>é<\/i>/s, card("State"));
  await act("Move", { Host: "host-5" });
  await see(/host-5.*hopped/, card("Trail"));
  await act("Send", { Kind: "Poison", Value: '"first"' }, "No reply");
  await act("Send", { Kind: "Poison", Value: '"second"' }, "No reply");
  await see('Poison "first"', card("Failure"));
  await see(/at .*Meter\.onMessage/, card("Failure"));
  await act("Resume", {}, "paused again");
  await see("<b>cannot read this</b>");
  await see("Poison", card("Mailbox"));
  await page.getByRole("button", { name: "Skip" }).waitFor();
  await shoot("agent");
  assert.equal(await page.locator("main :is(img, b, i)").count(), 0);
  await tab("overview");
  await page.locator(card("Alerts")).getByRole("link", { name: hostile }).click();
  await act("Skip");
  await see('Poison "second"', card("Failure"));
  await act("Skip");
  await see("No mail is waiting");
  await page.locator(card("Skipped")).getByRole("button", { name: "Read" }).last().click();
  await see('Poison "first"', "dialog");
  await button("Close").click();
  await act("Send again");
  await see('Poison "second"', card("Failure"));
  await tab("agents");
  await act("Retry failed", {}, "0 passed, 1 failed again");
  await tab("events");
  await see("leader-elected", "table");
  await see("<b>cannot read this</b>", "table");
}

async function showsWhatAnAgentWaitsFor(): Promise<void> {
  await page.goto(`${new URL(link).origin}/#/agent?name=meter-01`);
  await act("Send", { Kind: "Wait" }, "Handled, with no reply");
  await see("nobody", card("Outbox"));
  await see("next-year", card("Timers"));
  await act("Send", { Kind: "Trip" }, "Handled, with no reply");
  await see('"open"', card("Effects"));
  await see("503", card("Effects"));
  await act("Withdraw");
  await button("Withdraw").waitFor({ state: "detached" });
}

async function neverOffersToCancelWhatWasSent(): Promise<void> {
  await page.goto(`${new URL(link).origin}/#/agent?name=meter-02`);
  await page.getByRole("heading", { name: "meter-02" }).waitFor();
  const release = await hang("**/retire");
  await confirm("Retire");
  await see("Closing this does not stop it", "dialog");
  assert.equal(await button("Cancel").count(), 0);
  await button("Close").click();
  await release();
  await see("Retiring", ".toast");
}

async function openAgent(name: string): Promise<void> {
  await page.goto(`${new URL(link).origin}/#/agent?name=${encodeURIComponent(name)}`);
  await page.getByRole("heading", { name }).waitFor();
}

/** Changes the answers to matching requests, until `page.unrouteAll`. */
function alter<T>(pattern: string | RegExp, change: (answer: T) => void): Promise<unknown> {
  return page.route(pattern, async (route) => {
    const response = await route.fetch();
    const json = await response.json();
    change(json);
    await route.fulfill({ response, json });
  });
}

async function sendUnheard(fields: Record<string, string>): Promise<void> {
  await page.route("**/messages/*", (route) => route.fetch().then(() => route.abort()));
  await act("Send", fields, "cannot double");
  await page.unrouteAll({ behavior: "wait" });
}

async function neverDoublesASendInDoubt(): Promise<void> {
  await openAgent("meter-03");
  const reading = { Kind: "Reading", Value: '{"number": 100}' };
  await sendUnheard(reading);
  await page.reload();
  const browserId = (await page.context().cookies()).find(({ name }) => name === "hopmail-browser")?.value;
  assert.equal(await elsewhere("/v1/lanes", { agent: "meter-03", sender: `admin/console/${browserId}` }), 201);
  await repeat({ ...reading, Value: '{ "number":100 }' }, /Saved.* as message 1\b/);
  await sendUnheard({ ...reading, Value: '{"number": 200}' });
  await act("Send", { ...reading, Value: '{"number": 300}' }, /Message 2.*was saved.*Saved as message 3/s);
  await see(/\[\s*100,\s*200,\s*300\s*]/, card("State"));

  // A console that is started again has another port, and so other local storage.
  await sendUnheard({ ...reading, Value: '{"number": 400}' });
  await page.evaluate(() => {
    for (const key of Object.keys(localStorage).filter((each) => each.startsWith("hopmail-send"))) {
      localStorage.removeItem(key);
    }
  });
  await alter<Caller>("**/v1/whoami", (caller) => {
    assert.ok(caller.authority);
    caller.authority = "another cluster's";
  });
  await page.reload();
  await act("Send", { ...reading, Value: '{"number": 450}' }, "Saved as message 5");
  await page.unrouteAll({ behavior: "wait" });
  await page.reload();
  await button("Send").click();
  assert.equal(await dialog.getByLabel("Value").inputValue(), '{"number": 400}');
  await button("Cancel").click();
  await dialog.waitFor({ state: "detached" });
  await repeat({ ...reading, Value: '{"number": 400}' }, "Saved earlier, as message 4");

  await sendUnheard({ ...reading, Value: '{"number": 500}' });
  const release = await hang("**/v1/status?*");
  await page.reload();
  await confirmRepeat({ ...reading, Value: '{"number": 500}' });
  await release();
  await see("Saved earlier, as message 6", "dialog [role]");
  await dialog.getByRole("button", { name: "Close" }).click();
}

const trip = (number: number) => ({ Kind: "Reading", Value: `{"number": ${number}}` });

async function closeDialog(): Promise<void> {
  await dialog.getByRole("button", { name: "Close" }).click();
  await dialog.waitFor({ state: "detached" });
}

async function neverDoublesASendWhoseLaneIsSlowToOpen(): Promise<void> {
  await openAgent("meter-08");
  // Both wait for the lane.
  let release = await hang("**/v1/lanes");
  await confirm("Send", trip(1));
  await closeDialog();
  await confirmRepeat(trip(1));
  await release();
  await see(/Saved.* as message 1\b/, "dialog [role]");
  await see(/Saved.* as message 1\b/, ".toast");
  await closeDialog();

  // The first ends unseen, before the repeat.
  release = await hang("**/v1/lanes");
  await confirm("Send", trip(2));
  await closeDialog();
  await release();
  await see("Saved as message 2", ".toast");
  await page.reload();
  await repeat(trip(2), "Saved earlier, as message 2");

  // A second tab promises, and the first then settles it.
  release = await hang("**/v1/lanes");
  await confirm("Send", trip(3));
  const second = await page.context().newPage();
  await second.goto(page.url());
  await second.getByRole("button", { name: "Send" }).click();
  await second.getByText("cannot double").waitFor();
  await second.screenshot({ path: `${screenshots}/pending-send.png` });
  await release();
  await see("Saved as message 3", "dialog [role]");
  await closeDialog();
  await second.getByRole("dialog").getByRole("button", { name: "Send" }).click();
  await declare("Repeat that one", second);
  await second.getByText("Saved earlier, as message 3").waitFor();
  await second.getByRole("button", { name: "Close" }).click();
  await second.getByRole("dialog").waitFor({ state: "detached" });
  await second.close();

  // An earlier message does not land behind a later one.
  release = await hang("**/v1/lanes");
  await confirm("Send", trip(4));
  await closeDialog();
  await confirm("Send", trip(5));
  await release();
  await see("Saved as message 4", "dialog [role]");
  await see("was not sent", ".toast.failed");
  await closeDialog();

  // Once its fate has been seen, the same content is a new message.
  await act("Send", trip(5), "Saved as message 5");
  await see(/\[\s*1,\s*2,\s*3,\s*5,\s*5\s*]/, card("State"));
}

async function neverGivesALateOrder(): Promise<void> {
  await openAgent("meter-09");
  const release = await hang("**/pause");
  await confirm("Pause");
  assert.equal(await elsewhere("/v1/agents/meter-09/resume"), 204);
  await release();
  await see("Another order came first", "dialog");
  await page.route("**/pause", (route) =>
    route.continue({ headers: { ...route.request().headers(), "if-match": '"0-0123456789abcdef"' } }),
  );
  await dialog.getByRole("button", { name: "Pause" }).click();
  await see("An earlier try may have taken effect", "dialog");
  await page.unrouteAll({ behavior: "wait" });
  await closeDialog();
  await see("running", ".title");
}

async function showsALongValueWhole(): Promise<void> {
  await openAgent("meter-10");
  await act("Send", { Kind: "Note", Value: `"${"long ".repeat(2000)}end"` }, "Saved");
  await page.locator(card("State")).getByRole("button", { name: "Show all 10,005 characters" }).waitFor();
  await shoot("long-value");
  await page.locator(card("State")).getByRole("button", { name: "Show all" }).click();
  await see(/long end"$/, "dialog");
  await shoot("whole-value");
  await closeDialog();
}

async function showsNumbersAsTheyAreStored(): Promise<void> {
  await openAgent("meter-04");
  const stored = /99999999999999\.99,\s*19\.90,\s*1e\+?400,\s*5\.0000000000000000001/i;
  await act("Send", { Kind: "Note", Value: "[99999999999999.99, 19.90, 1e400, 5.0000000000000000001]" }, stored);
  await see(stored, card("State"));
}

async function marksOldAndUnknownFigures(): Promise<void> {
  await openAgent("meter-05");
  await act("Send", { Kind: "Note", Value: `"${"x".repeat(140_000)}"` }, "Saved");
  await button("Read this large state now").click();
  await see("As read at", card("State"));

  await alter<HostPage>("**/v1/hosts?*", ({ hosts }) => {
    Object.assign(hosts.find((host) => host.name === "host-1") ?? {}, { state: "unknown", agents: null });
  });
  await page.goto(`${new URL(link).origin}/#/agents?host=host-1`);
  await see("agents unknown", ".title");
  await page.unrouteAll({ behavior: "wait" });

  await alter<Status>("**/v1/status?*", ({ groups, hosts }) => {
    for (const group of groups) {
      Object.assign(group, { leader: "", health: "stalled", agents: null });
    }
    for (const host of hosts) {
      Object.assign(host, { state: "unknown", agents: null, parked: null });
    }
  });
  await tab("overview");
  await see(/^unknown$/, card("Agents"));
  await shoot("stalled");
  await page.unrouteAll({ behavior: "wait" });
  await page.goto(`${new URL(link).origin}/#/agents?host=host-1`);

  await page.getByLabel("Host", { exact: true }).fill("");
  await see("meter-05", "table");
  const release = await hang("**/v1/agents?*");
  await page.getByLabel("Host", { exact: true }).fill("host-2");
  assert.equal(await page.locator("tbody tr").count(), 0);
  await release();
}

async function avoidsDeadEnds(): Promise<void> {
  await alter<Status>("**/v1/status?*", ({ alerts }) => {
    alerts.unshift(
      { kind: "memory", subject: "group-9", detail: "" },
      { kind: "certificate", subject: "server-0", detail: "" },
      { kind: "certificate", subject: "host-3", detail: "" },
      { kind: "paused", subject: "..", detail: "" },
    );
  });
  await tab("overview");
  const target = (name: string) => page.locator(card("Alerts")).getByRole("link", { name }).getAttribute("href");
  assert.equal(await target("group-9"), "#/cluster");
  assert.equal(await target("server-0"), "#/cluster");
  assert.equal(await target("host-3"), "#/agents?host=host-3");
  assert.equal(await page.getByRole("link", { name: "..", exact: true }).count(), 0);
  await page.unrouteAll({ behavior: "wait" });

  await tab("agents");
  await page.getByLabel("Phase").selectOption("running");
  await act("Retry failed", {}, "Nothing was retried");

  await openAgent("meter-06");
  await openAgent("meter-07");
  await button("Retire").click();
  await page.goBack();
  await dialog.waitFor({ state: "detached" });

  await page.getByRole("heading", { name: "meter-06" }).waitFor();
  const release = await hang("**/move");
  await confirm("Move", { Host: "nowhere" });
  await button("Close").click();
  await release();
  await see("no host is named", ".toast.failed");

  const token = await page.evaluate(() => localStorage.getItem("hopmail-token") ?? "");
  await page.evaluate(() => localStorage.setItem("hopmail-token", "ended"));
  await see("You are signed out", ".banner");
  await see("Signed out", "header");
  await page.evaluate((token) => localStorage.setItem("hopmail-token", token), token);
  await page.getByText("out of date").waitFor({ state: "hidden" });
}

async function drainsARegion(): Promise<void> {
  await tab("hosts");
  await page.getByLabel("Name, region or state").fill("host-0");
  await act("Drain");
  await see("the host is safe to switch off", "table");
  await alter<HostPage>("**/v1/hosts?*", ({ hosts }) => {
    for (const host of hosts) {
      host.drainKnown = false;
    }
  });
  await see("waiting for a depot", "table");
  await page.unrouteAll({ behavior: "wait" });
  await see("the host is safe to switch off", "table");
  await tab("overview");
  await see("1 of 2 hosts drained", card("Drains"));
  assert.equal(await page.getByText("safe to switch off").count(), 0);
  await tab("cluster");
  await act("Drain");
  await see("its hosts are safe to switch off", card("Regions"));
  await page.getByRole("button", { name: "Undo drain" }).waitFor();
  await shoot("cluster");
  await tab("overview");
  await see("safe to switch off", card("Drains"));
  await shoot("overview");
  await tab("cluster");
  await act("Undo drain");
  await tab("audit");
  await see("undo drain", "table");
  await see("skip", "table");
}

async function showsHistory(): Promise<void> {
  const before = page.url();
  await tab("history");
  await see("Nothing has happened since");
  assert.equal(await elsewhere("/v1/agents", { name: "watched", type: "Meter" }), 201);
  await page.getByRole("link", { name: "watched" }).click();
  await see("History of watched");
  await see("created", "table");
  await shoot("history");
  assert.equal(await elsewhere("/v1/agents/watched/retire"), 204);
  await page.getByLabel("Device").fill("b-1");
  await page.getByLabel("Agent", { exact: true }).fill("");
  await button("Look up").click();
  await see("gave this command while it handled Trip");
  await see("withdrawn by");
  await shoot("why");
  await page.goto(before);
}

async function saysWhenItIsOutOfDate(): Promise<void> {
  await page.context().setOffline(true);
  await see(/out of date.*“hopmail console” does not answer/, ".banner");
  await see("Not connected", "header");
  await shoot("disconnected");
  await page.context().setOffline(false);
  await page.getByText("out of date").waitFor({ state: "hidden" });
  const release = await hang("**/v1/**");
  await see("No news", "header");
  await see("out of date");
  await release();
  await page.getByText("out of date").waitFor({ state: "hidden" });
}

/** Two of the three servers stand still, as the operator sends, gives up, and sends the same again. */
async function neverDoublesASendInAnOutage(): Promise<void> {
  await openAgent("meter-11");
  const signal = (name: string) => majority.map((pid) => process.kill(Number(pid), name));
  for (const [round, millis] of [0, 1500, 4000].entries()) {
    await button("Send").waitFor();
    signal("SIGSTOP");
    try {
      await confirm("Send", trip(round));
      await page.waitForTimeout(millis);
      await closeDialog();
      await confirmRepeat(trip(round));
    } finally {
      signal("SIGCONT");
    }
    await see(new RegExp(`Saved.* as message ${round + 1}\\b`), "dialog [role]");
    await see(new RegExp(`Saved.* as message ${round + 1}\\b`), ".toast");
    await closeDialog();
  }
  await see(/\[\s*0,\s*1,\s*2\s*]/, card("State"));
}

async function isServedToACertificate(): Promise<void> {
  const certificate = { origin: gateway, certPath: `${credentials}/cert.pem`, keyPath: `${credentials}/key.pem` };
  // This browser has not imported the cluster's authority.
  const direct = await browser.newPage({ clientCertificates: [certificate], ignoreHTTPSErrors: true });
  await direct.goto(`${gateway}/#/agent?name=meter-00`);
  await direct.getByRole("button", { name: "Pause" }).click();
  await direct.getByRole("dialog").getByRole("button", { name: "Pause" }).click();
  await direct.getByText("paused by admin").waitFor();

  // Another server's console would send it again, so the advice must not lead there.
  await direct.route("**/messages/*", (route) => route.abort());
  await direct.getByRole("button", { name: "Send", exact: true }).click();
  await direct.getByLabel("Kind").fill("Note");
  await direct.getByRole("dialog").getByRole("button", { name: "Send" }).click();
  const advice = await direct.getByRole("dialog").getByText("does not answer").textContent();
  assert.match(advice ?? "", /cannot double.*another host name, it could/);
  assert.doesNotMatch(advice ?? "", /other server/);
}

/** Answers matching requests with a problem, until `page.unrouteAll`. */
function refuse(pattern: string, status: number, json: object): Promise<unknown> {
  return page.route(pattern, (route) => route.fulfill({ status, json }));
}

async function neverForgetsASendInDoubt(): Promise<void> {
  await page.context().clearCookies();
  await openAgent("meter-12");
  await sendUnheard(trip(0));
  await page.evaluate(() => {
    for (let i = 1; i < 48; i++) {
      // biome-ignore lint/suspicious/noDocumentCookie: these stand for sends in doubt to other agents.
      document.cookie = `hopmail-send-${i}=lane.content.1.${Date.now() + i}.0; Path=/`;
    }
  });
  await act("Send", trip(1), /Nothing was sent.*48 earlier sends/);
  await repeat(trip(0), "Saved earlier, as message 1");
  await act("Send", trip(1), "Saved as message 2");
  await page.context().clearCookies();
}

async function neverSettlesAnUnknownFate(): Promise<void> {
  await openAgent("meter-13");
  await sendUnheard(trip(0));
  await refuse("**/messages/1", 410, { outcome: "unknown" });
  await repeat(trip(0), "too long ago");
  await confirmRepeat(trip(0));
  await see("too long ago", "dialog [role]");
  await declare("as a new message");
  await see("Saved as message 2", "dialog [role]");
  await closeDialog();
  await page.unrouteAll({ behavior: "wait" });
}

async function neverTakesANewMessageForAnOldOne(): Promise<void> {
  await openAgent("meter-16");
  await confirm("Send", trip(1));
  await see("Saved as message 1", "dialog [role]");
  await page.reload();
  await act("Send", trip(2), "Saved as message 2");
  await act("Send", trip(1), "Saved as message 3");

  const release = await hang("**/messages/4");
  await confirm("Send", trip(3));
  await page.keyboard.press("Escape");
  await release();
  await see("Saved as message 4", ".toast");
  await act("Send", trip(2), "Saved as message 5");
  await confirm("Send", trip(3));
  await see("Nothing was sent yet", "dialog [role]");
  await shoot("repeat-or-new");
  await declare("as a new message");
  await see("Saved as message 6", "dialog [role]");
  await closeDialog();
  await see(/\[\s*1,\s*2,\s*1,\s*3,\s*2,\s*3\s*]/, card("State"));
}

async function neverTakesAnotherBrowsersMessageForItsOwn(): Promise<void> {
  await openAgent("meter-21");
  await page.route("**/messages/*", (route) => route.abort());
  await act("Send", trip(7), "cannot double");
  await page.unrouteAll({ behavior: "wait" });

  const { origins } = await page.context().storageState();
  const other = await (await browser.newContext({ storageState: { cookies: [], origins } })).newPage();
  await other.goto(page.url());
  await other.getByRole("button", { name: "Send", exact: true }).click();
  for (const [name, value] of Object.entries(trip(7))) {
    await other.getByRole("dialog").getByLabel(name).fill(value);
  }
  await other.getByRole("dialog").getByRole("button", { name: "Send" }).click();
  await other.getByText("Saved as message 1").waitFor();
  await other.context().close();

  await repeat(trip(7), "Saved as message 1");
  // A meter keeps its readings by sender.
  await page
    .locator(card("State"))
    .getByText(/\[\s*7\s*]/)
    .nth(1)
    .waitFor();
}

async function sendsNothingMoreFromAFinishedDialog(): Promise<void> {
  await openAgent("meter-22");
  await confirm("Send", trip(1));
  await see("Saved as message 1", "dialog [role]");
  await dialog.getByLabel("Value").fill("2");
  await dialog.getByLabel("Kind").press("Enter");
  assert.match((await dialog.getByRole("status").textContent()) ?? "", /^Saved as message 1/);
  await closeDialog();
  await act("Send", trip(3), "Saved as message 2");
}

async function followsItsGrants(): Promise<void> {
  const { hosts, agents } = await page.evaluate(async () => {
    const headers = { Authorization: `Bearer ${localStorage.getItem("hopmail-token")}` };
    const read = async (path: string) => (await fetch(path, { headers })).json();
    return { ...((await read("/v1/hosts")) as HostPage), ...((await read("/v1/agents?prefix=meter-3")) as AgentPage) };
  });
  const sought = agents[0] ?? assert.fail();
  const its = hosts.find(({ name }) => name === sought.location.host)?.region ?? "";
  const first = hosts.find(({ region }) => region !== its)?.region ?? "";
  let regions = [first];
  await alter<Caller>("**/v1/whoami", (caller) => {
    caller.rights = ["status"];
    caller.grants = regions.flatMap((region) =>
      (["read", "operate", "hold"] as const).map((right) => ({ holder: "client:admin", right, region, prefix: "" })),
    );
  });
  await page.reload();
  await page.getByLabel("Find an agent").fill(sought.name);
  await page.keyboard.press("Enter");
  await see("No agent matches");

  regions = [first, its];
  await see(sought.name, "tbody");
  await button("Emergency stop").click();
  await see(`in ${first}, ${its}?`, "dialog");
  await page.keyboard.press("Escape");
  const listings = regions.map((region) => page.waitForResponse(new RegExp(`/v1/retry\\?.*region=${region}&`)));
  await act("Retry failed", {}, "0 passed");
  assert.ok((await Promise.all(listings)).every((listing) => listing.ok()));

  regions = [];
  await page.getByRole("button", { name: "Emergency stop", disabled: true }).waitFor();
  await refuse("**/v1/status*", 403, { code: "denied", detail: "It has no grant" });
  await see("You have no grant any more");
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.reload();
}

async function stopsEverythingWithOneConfirmedClick(): Promise<void> {
  await tab("overview");
  await button("Emergency stop").click();
  await dialog.getByRole("button", { name: "Cancel" }).click();
  await tab("holds");
  await see("Nothing is held");

  await act("Emergency stop", {}, "The hold on everything is in force");
  await see("In force", "main");
  await see("emergency stop", "main");
  await act("Release");
  await see("Nothing is held");
}

async function holdsADevice(): Promise<void> {
  await tab("holds");
  await act("Add a hold", { Reason: "no scope" }, "Name a device, a host or a region. To hold everything");
  await act("Add a hold", { Host: "nowhere", Reason: "a slip" }, "no host named nowhere");
  await act("Add a hold", { Device: "tie", Person: "Ana", Reason: "<b>permit</b>" }, "device tie is in force");
  await see("<b>permit</b>", "main");
  await alter<{ holds: { inForce: boolean; pendingHosts: string[] }[] }>("**/v1/holds", ({ holds }) => {
    for (const hold of holds) {
      Object.assign(hold, { inForce: false, pendingHosts: ["host-2"] });
    }
  });
  await see("It waits for 1 host: host-2.");
  await see("Pending", "main");
  await shoot("holds");
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await act("Release");
  await see("Nothing is held");
}

type HoldList = { holds: { rosterHasIt: boolean }[]; complete: boolean };

async function neverCallsAnIncompleteListOfHoldsEmpty(): Promise<void> {
  await tab("holds");
  await alter<HoldList>("**/v1/holds", (list) => {
    list.complete = false;
  });
  await see("This list is incomplete");
  await see("It is not known whether anything is held");
  assert.equal(await page.getByText("Nothing is held").count(), 0);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await see("Nothing is held");
}

async function doubtsAHoldThatMayBeMisspeltOrReleased(): Promise<void> {
  await act("Add a hold", { Device: "tei-4", Reason: "a slip" }, "Check the name: no host is assigned tei-4");
  await alter<HoldList>("**/v1/holds", ({ holds }) => {
    for (const hold of holds) {
      hold.rosterHasIt = false;
    }
  });
  await see("Unconfirmed", "main");
  assert.equal(await page.locator("main .badge.healthy").count(), 0);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await alter<{ depotsUnconfirmed: number[] }>("**/v1/holds/*", (answer) => {
    answer.depotsUnconfirmed = [7];
  });
  await act("Release", {}, "may refuse commands until they do: 7.");
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await see("Nothing is held");
}

/** As another operator would. */
async function releaseAllElsewhere(): Promise<void> {
  await page.evaluate(async () => {
    const headers = { Authorization: `Bearer ${localStorage.getItem("hopmail-token")}` };
    for (const { hold } of (await (await fetch("/v1/holds", { headers })).json()).holds) {
      await fetch(`/v1/holds/${hold.id}`, { method: "DELETE", headers });
    }
  });
}

async function keepsTheStopsDialogUpToDate(): Promise<void> {
  await confirm("Emergency stop");
  await see("The hold on everything is in force", "dialog");
  await releaseAllElsewhere();
  await see("The hold on everything has been RELEASED", "dialog");
  await closeDialog();
}

async function showsAPartlyPendingStopThoughItsDialogWasClosed(): Promise<void> {
  const regions = await page.evaluate(async () => {
    const headers = { Authorization: `Bearer ${localStorage.getItem("hopmail-token")}` };
    const { hosts }: HostPage = await (await fetch("/v1/hosts", { headers })).json();
    return [...new Set(hosts.map(({ region }) => region))].slice(0, 2);
  });
  await alter<Caller>("**/v1/whoami", (caller) => {
    caller.rights = caller.rights.filter((right) => right !== "hold");
    caller.grants = regions.map((region) => ({ holder: "client:admin", right: "hold", region, prefix: "" }));
  });
  await page.reload();
  let answer = () => {};
  const closed = new Promise<void>((resolve) => {
    answer = resolve;
  });
  await page.route("**/v1/holds", async (route) => {
    const body = await (await route.fetch()).json();
    await closed;
    for (const status of body.holds ?? [body]) {
      status.inForce &&= status.hold.scope.region === regions[0];
    }
    await route.fulfill({ json: body });
  });
  await confirm("Emergency stop");
  await closeDialog();
  answer();
  await see("The stop is NOT complete", "dialog");
  await see(`The hold on region ${regions[1]} is PENDING`, "dialog");
  await closeDialog();
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await releaseAllElsewhere();
  await page.reload();
  await see("Nothing is held");
}

async function neverCallsALockedClusterFree(): Promise<void> {
  await tab("locks");
  await see("Nothing is locked");
  await alter<{ total: number }>("**/v1/locks", (locks) => {
    locks.total = 2;
  });
  await page.getByLabel("Only this host").fill("host-1");
  await see(/No device of host-1 .* 2 locks/);
  assert.equal(await page.getByText("Nothing is locked").count(), 0);
  await page.unrouteAll({ behavior: "wait" });
  await alter<{ unreported: string[] }>("**/v1/locks", ({ unreported }) => unreported.push("host-2"));
  await see("No lock is known yet");
  await page.unrouteAll({ behavior: "wait" });
}

async function showsWhatIsKeptAfterAGap(): Promise<void> {
  await refuse("**/v1/feeds/*?after=end", 410, { code: "gap", detail: "some were trimmed", cursor: "start" });
  await tab("history");
  await see("some were trimmed");
  await see("meter-14", "table");
  await page.unrouteAll({ behavior: "wait" });
}

async function keepsAndForgivesSearches(): Promise<void> {
  await tab("hosts");
  await page.getByLabel("Name, region or state").fill("host-3");
  await page.getByLabel("Show only").selectOption("up");
  await page.getByRole("link", { name: "host-3" }).click();
  await see("Agents on host-3");
  await page.goBack();
  assert.equal(await page.getByLabel("Name, region or state").inputValue(), "host-3");
  assert.equal(await page.getByLabel("Show only").inputValue(), "up");
  await page.getByLabel("Find an agent").fill("Meter-1");
  await page.keyboard.press("Enter");
  await see("meter-19", "table");
}

async function fitsItsHeader(): Promise<void> {
  const header = page.locator("header");
  await page.setViewportSize({ width: 1280, height: 800 });
  await shoot("laptop");
  assert.ok(await header.evaluate((bar) => bar.clientHeight < 64));
  await page.setViewportSize({ width: 360, height: 740 });
  await shoot("phone");
  assert.ok(await header.evaluate((bar) => bar.scrollWidth <= innerWidth));
  await page.setViewportSize({ width: 1440, height: 900 });
}

/** Serves one command that waits for approval, until `page.unrouteAll`. */
async function awaitApproval(request: object): Promise<void> {
  const usual = {
    agent: "meter-01",
    effect: "e",
    host: "host-0",
    device: "tie-4",
    command: { kind: "Close", value: {} },
  };
  const waiting = {
    ...usual,
    deadline: new Date().toISOString(),
    cause: "Restore",
    approvers: [],
    missing: 1,
    ...request,
  };
  await page.route("**/v1/approvals", (route) =>
    route.request().method() === "GET"
      ? route.fulfill({ json: { requests: [waiting], complete: true } })
      : route.fulfill({ status: 204 }),
  );
}

async function explainsAnApproval(): Promise<void> {
  await awaitApproval({ requester: "user:ana" });
  await tab("approvals");
  await button("Approve").click();
  await see("user:ana asked for it", "dialog");
  await dialog.getByRole("button", { name: "Cancel" }).click();

  await awaitApproval({ requester: "", missing: 2 });
  await page.reload();
  await act("Approve");
  await see("still needs 1 more", ".toast");

  for (const own of [{ requester: "admin" }, { requester: "", approvers: ["user:Admin"] }]) {
    await awaitApproval(own);
    await page.reload();
    assert.ok(await button("Approve").isDisabled());
    assert.match((await button("Approve").getAttribute("title")) ?? "", /another person/);
  }

  await alter<{ effects: object[] }>("**/v1/agents/meter-01", (agent) => {
    agent.effects = [{ id: "e", connector: "rtu", device: "tie-4", host: "", attempts: 0, lastError: "" }];
  });
  await openAgent("meter-01");
  await see("waits for approval", card("Effects"));
  await page.unrouteAll({ behavior: "ignoreErrors" });
}

async function showsARegionsStop(): Promise<void> {
  await tab("holds");
  const region = await page.evaluate(async () => {
    const headers = { Authorization: `Bearer ${localStorage.getItem("hopmail-token")}` };
    const { hosts }: HostPage = await (await fetch("/v1/hosts", { headers })).json();
    return hosts[0]?.region ?? "";
  });
  await act("Add a hold", { Region: region, Reason: "a storm" }, "is in force");
  await act("Add a hold", { Host: "nowhere", Reason: "a slip" }, "no hold was placed");
  await tab("overview");
  await see(`no command is sent in region ${region}`, card("Alerts"));
  await releaseAllElsewhere();
}

async function wordsItsRefusals(): Promise<void> {
  await openAgent("meter-01");
  await act("Send", { Kind: "Note", Value: "{oops" }, /^The value is not valid JSON.* Nothing was sent\.$/);
  await page.route("**/v1/agents/meter-01/move", (route) =>
    route.fulfill({ status: 504, json: { detail: "too slow" } }),
  );
  await act("Move", { Host: "host-1" }, "too slow. It may or may not have taken effect.");
  await alter<Caller>("**/v1/whoami", (caller) => {
    caller.rights = caller.rights.filter((right) => right !== "send");
  });
  await page.reload();
  assert.equal(await button("Send").getAttribute("title"), "Needs the right to send");
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.reload();
}

async function keepsItsButtonsOnAPhone(): Promise<void> {
  await tab("holds");
  await act("Add a hold", { Device: "tie", Reason: "work on the overhead line" }, "is in force");
  await awaitApproval({ requester: "user:ana" });
  await page.setViewportSize({ width: 360, height: 740 });
  for (const [name, label] of Object.entries({ holds: "Release", approvals: "Approve" })) {
    await page.goto(`${new URL(link).origin}/#/${name}`);
    await button(label).waitFor();
    await shoot(`phone-${name}`);
    const box = await button(label).boundingBox();
    assert.ok(box && box.x + box.width <= 360, `${label} is out of sight`);
  }
  await page.setViewportSize({ width: 1440, height: 900 });
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await releaseAllElsewhere();
}

async function showsARejectionAsFinal(): Promise<void> {
  await openAgent("meter-14");
  await act("Send", { Kind: "Negative" }, /^No reply will come: meter-14 rejected number 1: negative/);
}

async function givesOneVerdictOnAnUnsentMessage(): Promise<void> {
  await openAgent("meter-15");
  await refuse("**/v1/lanes", 504, { code: "timeout", detail: "no answer: it may or may not have taken effect" });
  await act("Send", trip(0), /^The cluster did not answer in time\. This message was not sent\.$/);
  await page.unrouteAll({ behavior: "wait" });
}

async function keepsANoteForEachBrokenFeed(): Promise<void> {
  await refuse("**/v1/feeds/*", 410, { code: "went-back", detail: "a restore lost some" });
  await tab("history");
  await see("Records of commands were left out");
  await see("Records of rejects were left out");
  await page.unrouteAll({ behavior: "wait" });
  assert.ok((await page.getByText("a restore lost some").count()) > 1);
}

async function takesNoOtherSubjectForAnAgent(): Promise<void> {
  await alter<Status>("**/v1/status?*", ({ alerts }) => {
    alerts.unshift({ kind: "backup-old", subject: "cut 0", detail: "" });
  });
  await tab("overview");
  await see("cut 0", card("Alerts"));
  assert.equal(await page.getByRole("link", { name: "cut 0" }).count(), 0);
  await page.unrouteAll({ behavior: "wait" });
}

async function namesTheWayToEarlierHistory(): Promise<void> {
  await alter<{ notes: string[] }>("**/history?*", ({ notes }) => {
    notes.push("There are earlier ones, which a higher limit shows.");
  });
  await page.goto(`${new URL(link).origin}/#/history?agent=meter-15`);
  await see("hopmail history meter-15 --limit");
  await page.unrouteAll({ behavior: "wait" });
}

async function namesTheTimeZone(): Promise<void> {
  const tokyo = await browser.newPage({ timezoneId: "Asia/Tokyo", storageState: await page.context().storageState() });
  await tokyo.goto(`${new URL(link).origin}/#/audit`);
  assert.match((await tokyo.locator("td").first().textContent()) ?? "", /:\d\d (GMT\+9|JST)$/);
  await tokyo.close();
}

async function keepsColumnsBesideALongName(): Promise<void> {
  const name = "w".repeat(190);
  assert.equal(await elsewhere("/v1/agents", { name, type: "Meter" }), 201);
  await page.goto(`${new URL(link).origin}/#/agents?prefix=www`);
  await see(name, "table");
  assert.ok(await page.locator("table").evaluate((table) => table.getBoundingClientRect().right <= innerWidth));
}

async function ignoresAUsedLinkWhenSignedIn(): Promise<void> {
  await page.goto("about:blank");
  await page.goto(link);
  await page.locator(card("Alerts")).waitFor();
}

try {
  for (const step of [
    signsInOnce,
    searchesAndPages,
    operatesAnAgent,
    showsWhatAnAgentWaitsFor,
    showsHistory,
    neverOffersToCancelWhatWasSent,
    neverDoublesASendInDoubt,
    neverDoublesASendWhoseLaneIsSlowToOpen,
    neverGivesALateOrder,
    showsALongValueWhole,
    showsNumbersAsTheyAreStored,
    marksOldAndUnknownFigures,
    avoidsDeadEnds,
    neverForgetsASendInDoubt,
    neverSettlesAnUnknownFate,
    showsARejectionAsFinal,
    givesOneVerdictOnAnUnsentMessage,
    neverTakesANewMessageForAnOldOne,
    neverTakesAnotherBrowsersMessageForItsOwn,
    sendsNothingMoreFromAFinishedDialog,
    followsItsGrants,
    keepsANoteForEachBrokenFeed,
    stopsEverythingWithOneConfirmedClick,
    holdsADevice,
    neverCallsAnIncompleteListOfHoldsEmpty,
    doubtsAHoldThatMayBeMisspeltOrReleased,
    keepsTheStopsDialogUpToDate,
    showsAPartlyPendingStopThoughItsDialogWasClosed,
    neverCallsALockedClusterFree,
    showsWhatIsKeptAfterAGap,
    keepsAndForgivesSearches,
    fitsItsHeader,
    explainsAnApproval,
    showsARegionsStop,
    wordsItsRefusals,
    keepsItsButtonsOnAPhone,
    takesNoOtherSubjectForAnAgent,
    namesTheWayToEarlierHistory,
    namesTheTimeZone,
    keepsColumnsBesideALongName,
    ignoresAUsedLinkWhenSignedIn,
    drainsARegion,
    saysWhenItIsOutOfDate,
    isServedToACertificate,
    neverDoublesASendInAnOutage,
  ]) {
    await step();
    console.log(`ok ${step.name}`);
  }
  assert.deepEqual(faults, []);
} catch (error) {
  await shoot("failure");
  throw error;
} finally {
  await browser.close();
}
