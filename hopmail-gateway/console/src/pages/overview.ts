import { backlogLines } from "../backlogs";
import { badge, card, el, empty, fill } from "../dom";
import { drainProgress } from "../drain";
import { count, counted } from "../format";
import { agentLink, hostLink, href } from "../links";
import { liveMap } from "../map/map";
import type { Alert, Group, Server, Status } from "../model";
import type { Page } from "../page";
import { regionsOf } from "../regions";
import { tiles } from "./tiles";

const ALERTS_SHOWN = 50;
const HOST_ALERTS = ["host-down", "clock-skew", "code-late", "duplicate-host", "move-waits", "unseated", "parked"];
const AGENT_ALERTS = [
  "paused",
  "lost-hosts",
  "rejected",
  "unknown-receiver",
  "unknown-effect",
  "failing-effect",
  "hop-held",
  "backlog",
  "memory-held",
  "no-room",
];
const CLUSTER_ALERTS = [
  "creations-wait",
  "halted",
  "group-stalled",
  "group-degraded",
  "server-down",
  "overloaded",
  "mail-held",
  "out-of-reach",
  "weak-server",
  "senders-held",
  "memory",
  "disk-quota",
  "canary-waits",
  "canary-withdrawn",
];

export const overviewPage: Page = (visit) => {
  const alerts = el("div", "alerts");
  const groups = el("div", "group-rows");
  const drains = el("div");
  const drainCard = card("Drains", drains);
  const backlogs = el("div");
  const backlogCard = card("Backlogs", backlogs);
  const mostToMove = new Map<string, number>();
  visit.feed.watch((status) => {
    fill(alerts, ...alertList(status));
    fill(groups, ...groupRows(status.groups));
    fill(drains, ...drainBars(status, visit.feed.trouble !== "", mostToMove));
    drainCard.hidden = !drains.hasChildNodes();
    fill(backlogs, ...backlogLines(status.backlogs));
    backlogCard.hidden = !backlogs.hasChildNodes();
  }, visit.signal);
  const side = el("div", "side", card("Groups", groups), drainCard, backlogCard, card("Alerts", alerts));
  return el("div", "overview", tiles(visit), liveMap(visit), side);
};

function alertList({ alerts, alertCount, servers }: Status): HTMLElement[] {
  if (alerts.length === 0) {
    return [empty("Nothing needs an operator.")];
  }
  const shown = alerts
    .slice(0, ALERTS_SHOWN)
    .map((alert) => el("div", "alert", badge(alert.kind), subjectLink(alert, servers), el("p", "", alert.detail)));
  return alertCount > shown.length ? [...shown, empty(`and ${count(alertCount - shown.length)} more`)] : shown;
}

function subjectLink({ kind, subject }: Alert, servers: Server[]): HTMLElement {
  if (kind === "switching-stopped") {
    return el("a", { href: href("holds") }, subject);
  }
  if (kind === "device-locked") {
    return el("a", { href: href("locks") }, subject);
  }
  if (kind === "certificate" && !servers.some((server) => server.name === subject)) {
    return hostLink(subject);
  }
  if (kind === "certificate" || CLUSTER_ALERTS.includes(kind)) {
    return el("a", { href: href("cluster") }, subject);
  }
  if (AGENT_ALERTS.includes(kind)) {
    return agentLink(subject);
  }
  return HOST_ALERTS.includes(kind) ? hostLink(subject) : el("span", "", subject);
}

function groupRows(groups: Group[]): HTMLElement[] {
  return (["roster", "home", "depot"] as const).flatMap((kind) => {
    const ofKind = groups.filter((group) => group.kind === kind);
    const cells = ofKind.map(({ id, health }) => {
      const title = `${kind} ${id}: ${health}`;
      return el("a", { className: `cell ${health}`, href: href("cluster"), title, ariaLabel: title });
    });
    const healthy = ofKind.filter((group) => group.health === "healthy").length;
    return [el("span", "", kind), el("div", "cells", ...cells), el("span", "muted", `${healthy}/${ofKind.length}`)];
  });
}

/** `mostToMove` remembers, for each region, the most agents that this page has seen on its draining hosts. */
function drainBars(status: Status, stale: boolean, mostToMove: Map<string, number>): HTMLElement[] {
  const regions = regionsOf(status).filter((region) => region.tally.draining);
  if (regions.length === 0) {
    mostToMove.clear();
  }
  return regions.map(({ name, tally }) => {
    const max = Math.max(mostToMove.get(name) ?? 1, tally.agentsToDrain);
    mostToMove.set(name, max);
    return el(
      "div",
      "drain",
      el("span", "", `${name} · ${counted(tally.draining, "host")}`),
      el("span", "muted", drainProgress(tally, stale)),
      el("progress", tally.drainKnown === tally.draining ? { max, value: max - tally.agentsToDrain } : {}),
    );
  });
}
