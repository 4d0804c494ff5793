import { el, table } from "./dom";
import { bytes, count, counted, span } from "./format";
import { agentLink, href } from "./links";
import type { Backlog } from "./model";

const OVERVIEW_ROWS = 5;

export function backlogTable(backlogs: Backlog[]): HTMLElement {
  const rows = backlogs.map((backlog) => [
    `depot ${backlog.depot}`,
    count(backlog.messages),
    bytes(backlog.bytes),
    span(backlog.ageSeconds),
    trend(backlog.bytesPerSecond),
    backlog.secondsLeft < 0 ? "no limit" : span(backlog.secondsLeft),
    el(
      "div",
      "",
      ...backlog.largest.map((holder) => el("div", "", agentLink(holder.agent), ` ${bytes(holder.bytes)}`)),
    ),
  ]);
  const headings = ["Depot", "#Messages", "#Size", "#Age", "#Trend", "#Time left", "Largest"];
  return table(headings, rows, "No mail has waited for 10 s.");
}

/** The most urgent few, a line each. */
export function backlogLines(backlogs: Backlog[]): HTMLElement[] {
  return backlogs.slice(0, OVERVIEW_ROWS).map((backlog) => {
    const left = backlog.secondsLeft < 0 ? "not growing" : `${span(backlog.secondsLeft)} left`;
    const figures = ` · ${counted(backlog.messages, "message")}, ${bytes(backlog.bytes)}, ${span(backlog.ageSeconds)} old, ${left}`;
    return el("div", "", el("a", { href: href("cluster") }, `depot ${backlog.depot}`), figures);
  });
}

function trend(rate: number): string {
  return rate === 0 ? "steady" : `${rate > 0 ? "+" : "-"}${bytes(Math.abs(rate))}/s`;
}
