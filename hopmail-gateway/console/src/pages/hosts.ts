import { badge, el, empty, fill, table } from "../dom";
import { drainProgress, hostDrainButton, tallyOf } from "../drain";
import { count, counted } from "../format";
import { watchHosts } from "../host-watch";
import { hostLink, href } from "../links";
import type { Caller, Host } from "../model";
import type { Page } from "../page";
import { total } from "../regions";

const SHOWN = "200";
const UNUSUAL = ["down", "unknown", "draining", "moving"] as const;

/** The hosts as text, a page at a time. */
export const hostsPage: Page = (visit) => {
  const { caller, feed, query } = visit;
  const label = "Name, region or state";
  const input = el("input", {
    placeholder: label,
    ariaLabel: label,
    autocomplete: "off",
    value: query.get("text") ?? "",
  });
  const choices = ["unusual", "up", ...UNUSUAL].map((value) =>
    el("option", { value, selected: value === query.get("state") }, value),
  );
  const only = el("select", { ariaLabel: "Show only" }, el("option", { value: "" }, "all hosts"), ...choices);
  const [totals, list] = [el("span", "muted"), el("div", "card")];
  /** Where each page after the first begins, up to the one that is shown. */
  let starts: string[] = [];
  const turn = (text: string, to: string[]) => {
    const onclick = () => {
      starts = to;
      refresh();
    };
    return el("button", { type: "button", value: to.join(), onclick }, text);
  };
  const filters = () => ({ text: input.value.trim(), state: only.value, after: starts.at(-1) ?? "", limit: SHOWN });
  const refresh = watchHosts(visit, filters, (page, stale) => {
    const status = feed.latest;
    const states = (["up", ...UNUSUAL] as const).map((state) => [status ? total(status, state) : 0, state] as const);
    totals.textContent = states
      .filter(([hosts]) => hosts)
      .map(([hosts, state]) => `${count(hosts)} ${state}`)
      .join(" · ");
    const rows = page?.hosts.map((host) => row(caller, host, stale)) ?? [];
    fill(
      list,
      table(
        ["Host", "State", "Region", "#Depot", "#Agents", "Drain", ""],
        rows,
        page ? "No host matches." : "Looking…",
      ),
      status?.balancingOff === true && empty("Balancing is off, so hosts change district only when you move them."),
      page && page.matches > rows.length && empty(`${count(rows.length)} of ${counted(page.matches, "host")}`),
      el(
        "div",
        "buttons",
        starts.length > 0 && turn("Previous", starts.slice(0, -1)),
        page?.next && turn("Next", [...starts, page.next]),
      ),
    );
  });
  const oninput = () => {
    history.replaceState(null, "", href("hosts", { text: input.value.trim(), state: only.value }));
    starts = [];
    refresh();
  };
  return el(
    "div",
    "stack",
    el("div", "title", el("h1", "", "Hosts"), totals),
    el("div", { className: "filters", oninput }, input, only),
    list,
  );
};

function row(caller: Caller, host: Host, stale: boolean) {
  return [
    hostLink(host.name),
    badge(host.state),
    host.region,
    host.movingFrom ? `moving from ${host.movingFrom} to ${host.depot}` : String(host.depot),
    host.agents === null ? "unknown" : count(host.agents) + (host.parked ? ` (${count(host.parked)} parked)` : ""),
    drainProgress(tallyOf(host), stale),
    el("div", "buttons", hostDrainButton(caller, host)),
  ];
}
