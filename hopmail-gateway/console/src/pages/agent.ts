import { agentPath, describe, poll } from "../api";
import { badge, card, display, el, empty, fill, table } from "../dom";
import { repeat } from "../feed";
import { bytes, clock, count } from "../format";
import { hostLink, href } from "../links";
import type { Agent, AgentState, Diagnosis } from "../model";
import type { Page } from "../page";
import { valueView } from "../values";
import { agentButtons } from "./agent-actions";
import { awaitingApproval } from "./approvals";
import { effectTable, failureView, outboxTable, skippedTable, timerTable } from "./diagnosis";

/** A larger state is read only on request, since each read copies all of it. */
const LIVE_STATE_BYTES = 128 << 10;
const KEYS_SHOWN = 200;

export const agentPage: Page = (visit) => {
  const name = visit.query.get("name") ?? "";
  const title = el("div", "title", el("h1", "", name));
  const problem = el("p", { className: "problem", role: "alert" });
  const [facts, trail, mailbox, effects, state] = [el("dl", "facts"), el("div"), el("div"), el("div"), el("div")];
  const [failure, outbox, timers, skipped] = [el("div", "stack"), el("div"), el("div"), el("div")];
  const failureCard = card("Failure", failure);
  const details = el(
    "div",
    { className: "stack", hidden: true },
    facts,
    failureCard,
    el(
      "div",
      "columns",
      el(
        "div",
        "stack",
        card("State", state),
        card("Mailbox", mailbox),
        card("Outbox", outbox),
        card("Effects", effects),
        card("Skipped", skipped),
      ),
      el("div", "stack", card("Trail", trail), card("Timers", timers)),
    ),
  );

  let unapproved: string[] = [];
  const complain = (error: unknown) => {
    problem.textContent = describe(error);
  };
  const readState = async () =>
    fill(state, ...stateList(name, await poll<AgentState>(`${agentPath(name)}/state?wait=false`)));
  const show = async ([agent, diagnosis]: [Agent, Diagnosis]) => {
    details.hidden = false;
    problem.textContent = agent.problem;
    fill(
      title,
      el("h1", "", name),
      badge(agent.phase),
      el("div", "buttons", ...agentButtons(visit, agent, diagnosis.failure)),
    );
    fill(facts, ...factList(agent));
    fill(trail, trailList(agent));
    fill(mailbox, ...mailboxTable(agent));
    failureCard.hidden = !diagnosis.failure;
    fill(failure, ...(diagnosis.failure ? failureView(name, diagnosis.failure) : []));
    fill(effects, effectTable(visit, agent, diagnosis, unapproved));
    // Not awaited, since a silent depot would hold up the rest.
    void awaitingApproval(visit.caller, agent).then((ids) => {
      unapproved = ids;
    });
    fill(outbox, outboxTable(diagnosis));
    fill(timers, timerTable(diagnosis));
    fill(skipped, skippedTable(visit, name, diagnosis));
    if (agent.stateBytes <= LIVE_STATE_BYTES) {
      await readState().catch((error) => fill(state, el("p", "problem", describe(error))));
    } else if (!state.querySelector(":scope > button")) {
      const asOfNow = () =>
        el("p", "muted", `As read at ${clock(new Date().toISOString())}. It is not kept up to date.`);
      const onclick = () => readState().then(() => state.prepend(read, asOfNow()), complain);
      const read: HTMLElement = el("button", { type: "button", onclick }, "Read this large state now");
      fill(state, read);
    }
  };
  const look = () => Promise.all([poll<Agent>(agentPath(name)), poll<Diagnosis>(`${agentPath(name)}/diagnosis`)]);
  const outOfDate = (error: unknown) => {
    complain(error);
    fill(title, el("h1", "", name));
    details.hidden = true;
  };
  repeat(() => look().then((seen) => show(seen).catch(complain), outOfDate), visit.signal);
  const past = el("a", { href: href("history", { agent: name }) }, "Its history");
  return el("div", "stack", title, problem, details, past);
};

function factList(agent: Agent): HTMLElement[] {
  const facts = {
    Type: agent.type,
    Host: hostLink(agent.location.host),
    Depot: String(agent.location.depot),
    Incarnation: count(agent.location.incarnation),
    Turns: count(agent.turns),
    Mailbox: count(agent.mailbox),
    Outbox: count(agent.outbox),
    Timers: count(agent.timers),
    Size: bytes(agent.stateBytes),
  };
  return Object.entries(facts).map(([label, value]) => el("div", "card", el("dt", "", label), el("dd", "", value)));
}

function trailList(agent: Agent): HTMLElement {
  const stops = agent.trail
    .toReversed()
    .map(({ host, cause, incarnation, time }) =>
      el(
        "li",
        "",
        hostLink(host),
        badge(cause),
        el("p", "muted", `incarnation ${count(incarnation)} · ${clock(time)}`),
      ),
    );
  return stops.length ? el("ol", "trail", ...stops) : empty("It has not arrived anywhere yet.");
}

function mailboxTable({ waiting, mailbox }: Agent) {
  const rows = waiting.map((entry) => [entry.sender, entry.kind, bytes(entry.bytes), clock(entry.sent)]);
  return [
    table(["From", "Kind", "#Size", "Sent"], rows, "No mail is waiting."),
    mailbox > rows.length && empty(`and ${count(mailbox - rows.length)} more`),
  ];
}

function stateList(name: string, { values }: AgentState) {
  const entries = Object.entries(values);
  const list = (shown: typeof entries) =>
    table(
      ["Key", "Value"],
      shown.map(([key, value]) => [key, valueView(value)]),
      "The state is empty.",
    );
  const onclick = () =>
    poll<AgentState>(`${agentPath(name)}/state?wait=false`).then(
      (now) => display(list(Object.entries(now.values))),
      (error) => display(el("p", "problem", describe(error))),
    );
  return [
    list(entries.slice(0, KEYS_SHOWN)),
    entries.length > KEYS_SHOWN &&
      el("div", "buttons", el("button", { type: "button", onclick }, `Show all ${count(entries.length)} keys`)),
  ];
}
