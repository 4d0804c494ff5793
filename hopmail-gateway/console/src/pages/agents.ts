import { drainButton } from "../actions";
import { call, describe } from "../api";
import { badge, el, fill, table } from "../dom";
import { bytes, count, counted } from "../format";
import { agentLink, hostLink, href } from "../links";
import { type Agent, type AgentPage, PHASES } from "../model";
import type { Page, Visit } from "../page";

const HEADINGS = ["Agent", "Type", "Host", "Phase", "#Incarnation", "#Turns", "#Mailbox", "#Outbox", "#State"];
const TYPING_MILLIS = 120;

/** Search, a page at a time. The depots filter, so the browser never holds the fleet. */
export const agentsPage: Page = (visit) => {
  const given = (name: string) => visit.query.get(name) ?? "";
  const input = (name: string, label: string) =>
    el("input", { name, value: given(name), placeholder: label, ariaLabel: label, autocomplete: "off" });
  const phases = PHASES.map((phase) => el("option", { selected: phase === given("phase") }, phase));
  const form = el(
    "form",
    { className: "filters", onsubmit: (event) => event.preventDefault() },
    input("prefix", "Name starts with"),
    input("type", "Type"),
    input("host", "Host"),
    el("select", { name: "phase", ariaLabel: "Phase" }, el("option", { value: "" }, "any phase"), ...phases),
  );
  const results = el("div", "card");
  const filters = () => Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value)]));

  let latest = 0;
  const search = async (after: string) => {
    const ticket = ++latest;
    const query = new URLSearchParams({ ...filters(), after, limit: "50" });
    const shown = await call<AgentPage>("GET", `/v1/agents?${query}`).then(
      (page) => [
        table(HEADINGS, page.agents.map(row), "No agent matches."),
        page.next &&
          el("a", { className: "more", href: href("agents", { ...filters(), after: page.next }) }, "Next page"),
      ],
      (error) => [el("p", "problem", describe(error))],
    );
    if (ticket === latest) {
      fill(results, ...shown);
    }
  };
  const host = el("div", "title");
  const showHost = () => fill(host, ...hostHeading(visit, filters().host ?? ""));
  let typing: ReturnType<typeof setTimeout> | undefined;
  form.oninput = () => {
    history.replaceState(null, "", href("agents", filters()));
    showHost();
    clearTimeout(typing);
    typing = setTimeout(() => search(""), TYPING_MILLIS);
  };
  visit.feed.watch(showHost, visit.signal);
  void search(given("after"));
  return el("div", "stack", host, form, results);
};

function hostHeading({ caller, feed }: Visit, name: string): HTMLElement[] {
  const host = feed.latest?.hosts.find((candidate) => candidate.name === name);
  if (!host) {
    return [el("h1", "", "Agents")];
  }
  return [
    el("h1", "", `Agents on ${host.name}`),
    badge(host.draining && host.state === "up" ? "draining" : host.state),
    el("span", "muted", `${host.region} · depot ${host.depot} · ${counted(host.agents, "agent")}`),
    el("div", "buttons", drainButton(caller, host.name, [host])),
  ];
}

function row(agent: Agent) {
  const { host, incarnation } = agent.location;
  const figures = [incarnation, agent.turns, agent.mailbox, agent.outbox].map(count);
  return [agentLink(agent.name), agent.type, hostLink(host), badge(agent.phase), ...figures, bytes(agent.stateBytes)];
}
