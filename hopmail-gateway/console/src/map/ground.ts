import { count, counted } from "../format";
import type { Flow } from "../model";
import type { Spot } from "../regions";
import { bend, type Disc, NAMED_HOSTS } from "./layout";

const FONT = "Inter, system-ui, sans-serif";
/** From an empty host to one with twice the average number of agents. */
const LOAD = ["#26365a", "#2f4f8f", "#3b6cc0", "#4489e0", "#45a9e6", "#4ecbdc", "#86f3dd"];
const DOWN = "#fb7185";
export const FLOW_BOW = 0.1;

/** Paints all that changes only with a new status: flows' tracks, regions and hosts. */
export function paintGround(context: CanvasRenderingContext2D, discs: Disc[], flows: Flow[]): void {
  paintTracks(context, discs, flows);
  const hosts = discs.reduce((sum, disc) => sum + disc.dots.length, 0);
  const average = discs.reduce((sum, disc) => sum + disc.region.tally.agents, 0) / hosts;
  context.textAlign = "center";
  context.textBaseline = "middle";
  for (const disc of discs) {
    paintRegion(context, disc);
    paintHosts(context, disc, average);
  }
}

function paintTracks(context: CanvasRenderingContext2D, discs: Disc[], flows: Flow[]): void {
  const byName = new Map(discs.map((disc) => [disc.region.name, disc]));
  const between = flows.filter((flow) => flow.from !== flow.to);
  const busiest = between.reduce((most, flow) => Math.max(most, flow.perSecond), 0);
  context.strokeStyle = "#7c9cff1f";
  for (const flow of between) {
    const from = byName.get(flow.from);
    const to = byName.get(flow.to);
    if (from && to) {
      const control = bend(from, to, FLOW_BOW);
      context.lineWidth = 1 + (5 * flow.perSecond) / busiest;
      context.beginPath();
      context.moveTo(from.x, from.y);
      context.quadraticCurveTo(control.x, control.y, to.x, to.y);
      context.stroke();
    }
  }
}

function paintRegion(context: CanvasRenderingContext2D, { x, y, radius, region, labelY }: Disc): void {
  const glow = context.createRadialGradient(x, y, 0, x, y, radius);
  glow.addColorStop(0, "#16223d");
  glow.addColorStop(1, "#111a2e");
  context.fillStyle = glow;
  context.strokeStyle = "#2a3a5e";
  context.lineWidth = 1;
  context.beginPath();
  context.arc(x, y, radius, 0, 2 * Math.PI);
  context.fill();
  context.stroke();
  const down = region.tally.down ? ` · ${count(region.tally.down)} down` : "";
  write(context, region.name, x, labelY + 13, `600 13px ${FONT}`, "#e6ecf8");
  if (radius > 45) {
    const agents = region.tally.unknown ? "agents unknown" : counted(region.tally.agents, "agent");
    const summary = `${counted(region.tally.hosts, "host")}${down} · ${agents}`;
    write(context, summary, x, labelY + 30, `12px ${FONT}`, "#8fa0c0");
  }
}

function paintHosts(context: CanvasRenderingContext2D, { dots, dotRadius }: Disc, average: number): void {
  for (const { spot, x, y } of dots) {
    context.fillStyle = colourOf(spot, average);
    context.beginPath();
    // One failed host among a thousand must still catch the eye.
    context.arc(x, y, spot.state === "down" ? Math.max(dotRadius, 3.5) : dotRadius, 0, 2 * Math.PI);
    context.fill();
    if (spot.downShare) {
      context.fillStyle = DOWN;
      context.beginPath();
      context.moveTo(x, y);
      context.arc(x, y, dotRadius, -Math.PI / 2, 2 * Math.PI * Math.max(spot.downShare, 0.08) - Math.PI / 2);
      context.fill();
    }
    if (dotRadius >= 11 && spot.state === "up") {
      const ink = spot.agents || spot.draining ? "#050b18" : "#8fa0c0";
      write(context, count(spot.agents ?? 0), x, y + 0.5, `600 11px ${FONT}`, ink, 2 * dotRadius - 4);
    }
    if (dotRadius >= 11 && dots.length <= NAMED_HOSTS) {
      write(context, spot.name, x, y + dotRadius + 10, `11px ${FONT}`, "#b4c1dc", 5 * dotRadius);
    }
  }
}

function colourOf(spot: Spot, average: number): string {
  if (spot.state !== "up") {
    return spot.state === "down" ? DOWN : "#565f73";
  }
  if (spot.draining) {
    return spot.agents ? "#fbbf24" : "#8f7434";
  }
  return LOAD[Math.min(LOAD.length - 1, Math.ceil((3 * (spot.agents ?? 0)) / (average || 1)))] as string;
}

function write(
  context: CanvasRenderingContext2D,
  text: string,
  x: number,
  y: number,
  font: string,
  colour: string,
  maxWidth = 260,
): void {
  context.font = font;
  context.fillStyle = colour;
  context.fillText(text, x, y, maxWidth);
}
