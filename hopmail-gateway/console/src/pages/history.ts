import { describe, poll } from "../api";
import { badge, el, empty, fill, table } from "../dom";
import { repeat } from "../feed";
import { clock } from "../format";
import type { AuditEntry, ClusterEvent } from "../model";
import type { Page } from "../page";

function historyPage<T>(title: string, path: string, show: (answer: T) => HTMLElement): Page {
  return ({ signal }) => {
    const list = el("div", "card");
    const complain = (error: unknown) => el("p", "problem", describe(error));
    repeat(async () => fill(list, await poll<T>(path).then(show, complain)), signal, 5000);
    return el("div", "stack", el("div", "title", el("h1", "", title)), list);
  };
}

export const auditPage = historyPage<{ entries: AuditEntry[]; dropped: number }>(
  "Audit trail",
  "/v1/audit?limit=500",
  ({ entries, dropped }) =>
    el(
      "div",
      "",
      table(
        ["Time", "Operator", "Action", "Subject", "Detail"],
        entries.map(({ time, operator, action, subject, detail }) => [clock(time), operator, action, subject, detail]),
        "No operator has done anything yet.",
      ),
      dropped > 0 &&
        empty(`${dropped} older entries are no longer kept. A program can keep all by reading the audit feed.`),
    ),
);

export const eventsPage = historyPage<{ events: ClusterEvent[] }>("Events", "/v1/events?limit=500", ({ events }) =>
  table(
    ["Time", "Event", "Subject", "Detail", "Seen by"],
    events.map(({ time, kind, subject, text, server }) => [clock(time), badge(kind), subject, text, server]),
    "No running server remembers an event.",
  ),
);
