import { actionButton, field } from "../actions";
import { call, describe, poll } from "../api";
import { badge, el, empty, fill, table } from "../dom";
import { drainProgress, hostDrainButton, tallyOf } from "../drain";
import { repeat } from "../feed";
import { bytes, count, counted } from "../format";
import { watchHosts } from "../host-watch";
import { agentLink, hostLink, href } from "../links";
import type { Host } from "../model";
import { type Agent, type AgentPage, PHASES, type Retried } from "../model";
import type { Page, Visit } from "../page";
import { limits } from "../rights";

const HEADINGS = ["Agent", "Type", "Host", "Phase", "#Incarnation", "#Turns", "#Mailbox", "#Outbox", "#State"];
const TYPING_MILLIS = 120;
/** Each listing costs every depot a pass over its agents. */
const REFRESH_MILLIS = 3000;

/** Search, a page at a time. The depots filter, so the browser never holds the fleet. */
export const agentsPage: Page = (visit) => {
  // A listing that is wider than the caller's grant is refused.
  const granted: Filters = { ...limits(visit.caller, "read")[0] };
  const given = (name: string) => visit.query.get(name) ?? granted[name] ?? "";
  const input = (name: string, label: string) =>
    el("input", { name, value: given(name), placeholder: label, ariaLabel: label, autocomplete: "off" });
  const phases = PHASES.map((phase) => el("option", { selected: phase === given("phase") }, phase));
  const form: HTMLFormElement = el(
    "form",
    { className: "filters", onsubmit: (event) => event.preventDefault() },
    input("prefix", "Name starts with"),
    input("type", "Type"),
    input("host", "Host"),
    Boolean(granted.region) && input("region", "Region"),
    el("select", { name: "phase", ariaLabel: "Phase" }, el("option", { value: "" }, "any phase"), ...phases),
    actionButton(visit.caller, "operate", "Retry failed", () => retrying(filters())),
  );
  const results = el("div", "card");
  const filters = () => Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value)]));

  let latest = 0;
  let after = given("after");
  const search = async () => {
    const ticket = ++latest;
    const typed = filters();
    const shown = await list(typed, after).then(
      ([page, used]) => [
        used.prefix !== typed.prefix && empty(`No name starts with ${typed.prefix}. These start with ${used.prefix}.`),
        table(HEADINGS, page.agents.map(row), "No agent matches."),
        page.next && el("a", { className: "more", href: href("agents", { ...used, after: page.next }) }, "Next page"),
      ],
      (error) => [el("p", "problem", describe(error))],
    );
    if (ticket === latest) {
      fill(results, ...shown);
    }
  };
  const host = el("div", "title");
  const named = (name = filters().host) => (name ? { name } : undefined);
  const showHost = watchHosts(visit, named, (page, stale) => fill(host, ...hostHeading(visit, page?.hosts[0], stale)));
  let typing: ReturnType<typeof setTimeout> | undefined;
  form.oninput = () => {
    history.replaceState(null, "", href("agents", filters()));
    showHost();
    clearTimeout(typing);
    after = "";
    latest++;
    fill(results, empty("Searching…"));
    typing = setTimeout(search, TYPING_MILLIS);
  };
  repeat(search, visit.signal, REFRESH_MILLIS);
  return el("div", "stack", host, form, results);
};

type Filters = Record<string, string>;

/** Gives a page, and the filters that found it. Names are exact, but a phone's keyboard begins a search with a capital. */
async function list(filters: Filters, after: string): Promise<[AgentPage, Filters]> {
  const read = (used: Filters) => poll<AgentPage>(`/v1/agents?${new URLSearchParams({ ...used, after, limit: "50" })}`);
  const exact = await read(filters);
  const lower = { ...filters, prefix: filters.prefix?.toLowerCase() ?? "" };
  const loose =
    exact.agents.length === 0 && !after && lower.prefix !== filters.prefix
      ? await read(lower).catch(() => undefined)
      : undefined;
  return loose?.agents.length ? [loose, lower] : [exact, filters];
}

function retrying({ prefix = "", type = "", host = "", phase = "" }: Filters) {
  const error = el("input", { autocomplete: "off" });
  const among = [prefix && `whose name starts with ${prefix}`, type && `of the type ${type}`, host && `on ${host}`];
  return {
    question: `Retry every agent that a failure has paused${among.map((words) => words && `, ${words}`).join("")}?`,
    fields: [field("Only if the error contains", error)],
    perform: async (closed: AbortSignal) => {
      if (phase && phase !== "paused") {
        return el("p", "", `Nothing was retried: the list shows only ${phase} agents, and a failure pauses an agent.`);
      }
      const retried: Retried[] = [];
      for (let after: string | null = ""; after !== null; ) {
        const query = new URLSearchParams({ prefix, type, host, error: error.value, after });
        const page: { agents: object[]; next: string | null } = await call("GET", `/v1/retry?${query}`);
        if (closed.aborted) {
          // The listing may have come long after the click, with tags that follow the operator's later orders.
          throw new Error(`It stopped after ${counted(retried.length, "agent")}, since its dialog was closed.`);
        }
        retried.push(...(await call<{ agents: Retried[] }>("POST", "/v1/retry", page)).agents);
        after = page.next;
      }
      const ended = (outcome: string) => count(retried.filter((each) => each.outcome === outcome).length);
      return el(
        "p",
        "",
        `${ended("passed")} passed, ${ended("failed")} failed again, ${ended("unknown")} did not answer.`,
        retried.some((each) => each.outcome === "resumed") &&
          ` ${ended("resumed")} resumed without the turn, whose timer was cancelled or set again.`,
        retried.some((each) => each.outcome === "stale") &&
          ` ${ended("stale")} were left alone, since another order came first.`,
      );
    },
  };
}

function hostHeading({ caller }: Visit, host: Host | undefined, stale: boolean): HTMLElement[] {
  if (!host) {
    return [el("h1", "", "Agents")];
  }
  const agents = host.agents === null ? "agents unknown" : counted(host.agents, "agent");
  return [
    el("h1", "", `Agents on ${host.name}`),
    badge(host.draining && host.state === "up" ? "draining" : host.state),
    el("span", "muted", `${host.region} · depot ${host.depot} · ${agents}`),
    el("span", "", drainProgress(tallyOf(host), stale)),
    el("div", "buttons", hostDrainButton(caller, host)),
  ];
}

function row(agent: Agent) {
  const { host, incarnation } = agent.location;
  const figures = [incarnation, agent.turns, agent.mailbox, agent.outbox].map(count);
  return [agentLink(agent.name), agent.type, hostLink(host), badge(agent.phase), ...figures, bytes(agent.stateBytes)];
}
