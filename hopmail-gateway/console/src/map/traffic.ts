import type { Flow } from "../model";
import { FLOW_BOW } from "./ground";
import { bend, type Disc, type Dot, type Point } from "./layout";

/** Past this rate a spark stands for several hops, so that a frame costs the same for any fleet. */
const SPARKS_PER_SECOND = 110;
const FLIGHT_MILLIS = 1700;
const TAIL = 0.05;

interface Stream {
  from: Dot[];
  to: Dot[];
  bow: number;
  sparksPerMilli: number;
}

interface Spark {
  from: Point;
  control: Point;
  to: Point;
  start: number;
}

/** Sparks that fly between regions at the measured rate of hops. Which hosts they join is drawn at random. */
export class Traffic {
  private streams: Stream[] = [];
  private sparks: Spark[] = [];
  private lastFrame = 0;

  /** Returns how many hops one spark stands for. */
  follow(discs: Disc[], flows: Flow[]): number {
    const live = new Map(discs.map((disc) => [disc.region.name, disc.dots.filter((dot) => dot.spot.state === "up")]));
    const total = flows.reduce((sum, flow) => sum + flow.perSecond, 0);
    const hopsPerSpark = Math.max(1, Math.ceil(total / SPARKS_PER_SECOND));
    this.streams = flows.map((flow) => ({
      from: live.get(flow.from) ?? [],
      to: (live.get(flow.to) ?? []).filter((dot) => !dot.spot.draining),
      bow: flow.from === flow.to ? 0.3 : FLOW_BOW,
      sparksPerMilli: flow.perSecond / hopsPerSpark / 1000,
    }));
    return hopsPerSpark;
  }

  paint(context: CanvasRenderingContext2D, now: number): void {
    this.launch(now, Math.min(100, now - this.lastFrame));
    this.lastFrame = now;
    this.sparks = this.sparks.filter((spark) => now - spark.start < FLIGHT_MILLIS);
    context.clearRect(0, 0, context.canvas.width, context.canvas.height);
    context.lineWidth = 1.5;
    context.strokeStyle = "#5eead470";
    context.fillStyle = "#e2fff9";
    for (const spark of this.sparks) {
      const elapsed = (now - spark.start) / FLIGHT_MILLIS;
      const head = along(spark, elapsed);
      const tail = along(spark, Math.max(0, elapsed - TAIL));
      context.globalAlpha = Math.min(1, 8 * elapsed, 8 * (1 - elapsed));
      context.beginPath();
      context.moveTo(tail.x, tail.y);
      context.lineTo(head.x, head.y);
      context.stroke();
      context.beginPath();
      context.arc(head.x, head.y, 1.7, 0, 2 * Math.PI);
      context.fill();
    }
  }

  private launch(now: number, sinceMillis: number): void {
    for (const stream of this.streams) {
      for (let due = stream.sparksPerMilli * sinceMillis; due > Math.random(); due--) {
        const from = pick(stream.from);
        const to = pick(stream.to.length > 8 ? stream.to : stream.to.filter((dot) => dot !== from));
        if (from && to) {
          this.sparks.push({ from, to, control: bend(from, to, stream.bow * (0.6 + 0.8 * Math.random())), start: now });
        }
      }
    }
  }
}

function pick<T>(items: T[]): T | undefined {
  return items[Math.floor(Math.random() * items.length)];
}

function along({ from, control, to }: Spark, elapsed: number): Point {
  const t = elapsed * elapsed * (3 - 2 * elapsed);
  const at = (a: number, b: number, c: number) => (1 - t) * (1 - t) * a + 2 * t * (1 - t) * b + t * t * c;
  return { x: at(from.x, control.x, to.x), y: at(from.y, control.y, to.y) };
}
