// Uses the console as an operator would. ConsoleTest runs it, with a sign-in link, against a real cluster.
import assert from "node:assert/strict";
import { launch } from "./browser";

const [link = "", hostile = "", screenshots = ".", gateway = "", credentials = ""] = process.argv.slice(2);
const browser = await launch();
const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
page.setDefaultTimeout(60_000);
const faults: string[] = [];
page.on("pageerror", (error) => faults.push(error.message));
page.on("console", (message) => message.text().includes("Content Security Policy") && faults.push(message.text()));
page.on("request", (request) => request.url().startsWith(new URL(link).origin) || faults.push(request.url()));

const see = (text: string | RegExp, within = "body") => page.locator(within).getByText(text).first().waitFor();
const card = (title: string) => `section[aria-label="${title}"]`;
const shoot = (name: string) => page.screenshot({ path: `${screenshots}/${name}.png` });
const tab = (name: string) => page.locator("nav").getByText(name).click();

async function act(label: string, fields: Record<string, string> = {}): Promise<void> {
  await page.getByRole("button", { name: label, exact: true }).first().click();
  const dialog = page.getByRole("dialog");
  for (const [name, value] of Object.entries(fields)) {
    await dialog.getByLabel(name).fill(value);
  }
  await dialog.getByRole("button", { name: label }).click();
  await dialog.waitFor({ state: "detached" });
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
  await page.getByLabel("Name starts with").fill(hostile.slice(0, 3));
  await page.getByRole("link", { name: hostile }).click();
  await page.getByRole("heading", { name: hostile }).waitFor();
}

async function operatesAnAgent(): Promise<void> {
  await act("Send", { Kind: "Note", Value: '{"text": "<i>é</i>", "id": 9007199254740993}' });
  await see(/9007199254740993.*<i>é<\/i>/s, card("State"));
  await act("Move", { Host: "host-5" });
  await see(/host-5.*hopped/, card("Trail"));
  await act("Send", { Kind: "Poison" });
  await see("<b>cannot read this</b>");
  await see("Poison", card("Mailbox"));
  await page.getByRole("button", { name: "Skip" }).waitFor();
  await shoot("agent");
  assert.equal(await page.locator("main :is(img, b, i)").count(), 0);
  await tab("overview");
  await page.locator(card("Alerts")).getByRole("link", { name: hostile }).click();
  await act("Skip");
  await see("No mail is waiting");
}

async function drainsARegion(): Promise<void> {
  await tab("cluster");
  await act("Drain");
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

async function saysWhenItIsOutOfDate(): Promise<void> {
  await page.context().setOffline(true);
  await see("out of date");
  await page.context().setOffline(false);
  await page.getByText("out of date").waitFor({ state: "hidden" });
}

async function isServedToACertificate(): Promise<void> {
  const certificate = { origin: gateway, certPath: `${credentials}/cert.pem`, keyPath: `${credentials}/key.pem` };
  // This browser has not imported the cluster's authority.
  const direct = await browser.newPage({ clientCertificates: [certificate], ignoreHTTPSErrors: true });
  await direct.goto(`${gateway}/#/agent?name=meter-00`);
  await direct.getByRole("button", { name: "Pause" }).click();
  await direct.getByRole("dialog").getByRole("button", { name: "Pause" }).click();
  await direct.getByText("paused by admin").waitFor();
}

try {
  for (const step of [
    signsInOnce,
    searchesAndPages,
    operatesAnAgent,
    drainsARegion,
    saysWhenItIsOutOfDate,
    isServedToACertificate,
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
