import type { Region, Spot } from "../regions";

export interface Point {
  x: number;
  y: number;
}

export interface Dot extends Point {
  spot: Spot;
}

/** A region as drawn: a disc that holds a dot for each spot. */
export interface Disc extends Point {
  region: Region;
  radius: number;
  dotRadius: number;
  dots: Dot[];
  /** The top of its label, which is on the side away from the traffic. */
  labelY: number;
}

const GOLDEN_ANGLE = Math.PI * (3 - Math.sqrt(5));
const LABEL_HEIGHT = 42;
/** Up to this many hosts in a region each get a name on the map. */
export const NAMED_HOSTS = 8;
const MARGIN = 14;

/** Spreads regions around an ellipse, as large as they can be without touching. */
export function layOut(regions: Region[], width: number, height: number): Disc[] {
  const mostHosts = Math.max(...regions.map((region) => region.spots.length));
  let radius = Math.min(width / 2.5, height / 2.5, 90 + 12 * Math.sqrt(mostHosts));
  while (radius > 10 && crowded(centres(regions.length, radius, width, height), radius)) {
    radius *= 0.97;
  }
  const points = centres(regions.length, radius, width, height);
  return regions.map((region, i) => fillDisc(region, points[i] as Point, radius, height));
}

function centres(count: number, radius: number, width: number, height: number): Point[] {
  const ring = Array.from({ length: count }, (_, i) => {
    const angle = (2 * Math.PI * i) / count - (count % 2 ? Math.PI / 2 : Math.PI);
    return { x: Math.cos(angle), y: Math.sin(angle) };
  });
  const xs = stretch(
    ring.map((point) => point.x),
    radius + Math.max(MARGIN, width / 20),
    width - radius - Math.max(MARGIN, width / 20),
  );
  const ys = stretch(
    ring.map((point) => point.y),
    radius + LABEL_HEIGHT + MARGIN / 2,
    height - radius - LABEL_HEIGHT - MARGIN / 2,
  );
  return ring.map((_, i) => ({ x: xs[i] as number, y: ys[i] as number }));
}

function stretch(values: number[], from: number, to: number): number[] {
  const least = Math.min(...values);
  const span = Math.max(...values) - least;
  return values.map((value) => from + (to - from) * (span < 1e-6 ? 0.5 : (value - least) / span));
}

function crowded(points: Point[], radius: number): boolean {
  // On a fuller ring, labels fall between neighbours.
  const gap = points.length > 6 ? LABEL_HEIGHT : MARGIN;
  return points.some((a, i) => points.slice(0, i).some((b) => Math.hypot(a.x - b.x, a.y - b.y) < 2.1 * radius + gap));
}

/** A few hosts sit on a ring. More follow a sunflower's spiral, which packs any number evenly. */
function fillDisc(region: Region, centre: Point, radius: number, height: number): Disc {
  const count = region.spots.length;
  const ring = count <= NAMED_HOSTS;
  const dotRadius = ring
    ? Math.min(22, radius / Math.max(5.5, count + 1))
    : Math.min(16, (0.6 * radius) / Math.sqrt(count));
  const reach = radius - dotRadius - 6;
  const dots = region.spots.map((spot, i) => {
    const angle = ring ? (2 * Math.PI * i) / count - (count % 2 ? Math.PI / 2 : Math.PI) : i * GOLDEN_ANGLE;
    const distance = ring ? Math.min(count - 1, 1) * radius * 0.6 : reach * Math.sqrt((i + 0.5) / count);
    return { spot, x: centre.x + distance * Math.cos(angle), y: centre.y + distance * Math.sin(angle) };
  });
  const labelY = centre.y < height / 2 - 1 ? centre.y - radius - LABEL_HEIGHT : centre.y + radius;
  return { ...centre, region, radius, dotRadius, dots, labelY };
}

/** The host nearest to a point, if the point is on it or close. */
export function dotAt(discs: Disc[], point: Point): Dot | undefined {
  let nearest: Dot | undefined;
  for (const disc of discs) {
    let least = disc.dotRadius + 4;
    for (const dot of disc.dots) {
      const distance = Math.hypot(dot.x - point.x, dot.y - point.y);
      if (distance < least) {
        least = distance;
        nearest = dot;
      }
    }
  }
  return nearest;
}

/** The control point of a curve that bows to one side, so that opposite flows keep apart. */
export function bend(from: Point, to: Point, bow: number): Point {
  return { x: (from.x + to.x) / 2 + (to.y - from.y) * bow, y: (from.y + to.y) / 2 - (to.x - from.x) * bow };
}
