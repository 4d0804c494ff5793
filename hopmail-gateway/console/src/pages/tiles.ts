import { canvas2d, el, fill, resetCanvas } from "../dom";
import type { Moment } from "../feed";
import { count, counted, measure } from "../format";
import type { Status } from "../model";
import type { Visit } from "../page";
import { total } from "../regions";

interface Tile {
  title: string;
  colour: string;
  read: (moment: Moment) => number | null | undefined;
  unit?: string;
  note: (status: Status) => string;
}

const TILES: Tile[] = [
  {
    title: "Messages applied",
    colour: "#5eead4",
    read: (moment) => moment.rates?.perSecond.messages_applied,
    unit: "/s",
    note: ({ rates }) => (rates ? `${measure(rates.perSecond.messages_resent ?? 0)}/s resent` : ""),
  },
  {
    title: "Send to commit, p99",
    colour: "#c4b5fd",
    read: (moment) => moment.rates?.latency?.p99Millis,
    unit: "ms",
    note: ({ rates }) =>
      rates?.latency ? `p50 ${measure(rates.latency.p50Millis)} · p99.9 ${measure(rates.latency.p999Millis)} ms` : "",
  },
  {
    title: "Hops",
    colour: "#7c9cff",
    read: (moment) => moment.rates?.perSecond.hops,
    unit: "/s",
    note: ({ totals }) => `${count(totals.pointers ?? 0)} pointers`,
  },
  {
    title: "Agents",
    colour: "#67c7f5",
    read: (moment) => moment.totals.agents,
    note: (status) => `${count(total(status, "up"))} of ${count(total(status, "hosts"))} hosts up`,
  },
  {
    title: "Mail waiting",
    colour: "#f9a8d4",
    read: (moment) => moment.totals.mailbox,
    note: ({ totals }) => `${count(totals.outbox ?? 0)} in outboxes`,
  },
];

/** The headline figures, each above its recent history. */
export function tiles(visit: Visit): HTMLElement {
  return el("div", "tiles", ...TILES.map((tile) => liveTile(tile, visit)));
}

function liveTile(tile: Tile, { feed, signal }: Visit): HTMLElement {
  const figure = el("div", "figure");
  const note = el("div", "note");
  const chart = canvas2d(el("canvas", { ariaHidden: "true" }));
  feed.watch((status) => {
    const value = tile.read(status);
    const silent = status.groups.filter((group) => group.kind === "depot" && !group.leader).length;
    if (silent) {
      fill(figure, "unknown");
      note.textContent = `${counted(silent, "depot")} without a leader`;
    } else {
      fill(figure, typeof value === "number" ? measure(value) : "–", tile.unit && el("small", "", tile.unit));
      note.textContent = tile.note(status);
    }
    const values = feed.history.map(tile.read).filter((past) => typeof past === "number");
    requestAnimationFrame(() => plot(chart, values, tile.colour));
  }, signal);
  const heading = el("h2", "", tile.title);
  return el("section", { className: "card tile", ariaLabel: tile.title }, heading, figure, note, chart.canvas);
}

function plot(context: CanvasRenderingContext2D, values: number[], colour: string): void {
  const { width, height } = resetCanvas(context);
  if (values.length < 2) {
    return;
  }
  const top = Math.max(...values) * 1.1 || 1;
  context.beginPath();
  for (const [i, value] of values.entries()) {
    context.lineTo((width * i) / (values.length - 1), (height - 1) * (1 - value / top));
  }
  context.strokeStyle = colour;
  context.lineWidth = 1.5;
  context.lineJoin = "round";
  context.stroke();
  context.lineTo(width, height);
  context.lineTo(0, height);
  const wash = context.createLinearGradient(0, 0, 0, height);
  wash.addColorStop(0, `${colour}40`);
  wash.addColorStop(1, `${colour}00`);
  context.fillStyle = wash;
  context.fill();
}
