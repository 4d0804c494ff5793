import { canvas2d, el, fill, resetCanvas } from "../dom";
import { count, counted } from "../format";

import type { Visit } from "../page";
import { regionsOf, total } from "../regions";
import { paintGround } from "./ground";
import { type Disc, dotAt, layOut } from "./layout";
import { Traffic } from "./traffic";

/** The live map. Hosts are painted once for each status, and only the sparks above them with each frame. */
export function liveMap({ feed, signal }: Visit): HTMLElement {
  const ground = canvas2d(el("canvas", { role: "img" }));
  const air = canvas2d(el("canvas", { ariaHidden: "true" }));
  const tip = el("div", { className: "tip", hidden: true });
  const field = el("div", "field-of-hosts", ground.canvas, air.canvas, tip);
  const scale = el("span", "key spark");
  const load = el("span", "key load");
  const traffic = new Traffic();
  let discs: Disc[] = [];

  const repaint = () => {
    const status = feed.latest;
    if (status && field.isConnected) {
      const flows = status.rates?.flows ?? [];
      const { width, height } = resetCanvas(ground);
      discs = layOut(regionsOf(status), width, height);
      paintGround(ground, discs, flows);
      load.textContent = `${status.hosts.length ? "host" : "district"}, by its agents`;
      const hops = traffic.follow(discs, flows);
      scale.textContent = `${hops === 1 ? "a hop" : `${count(hops)} hops`}, placed by region`;
      ground.canvas.ariaLabel = `${counted(total(status, "hosts"), "host")} in ${counted(discs.length, "region")}`;
    }
  };
  const resizes = new ResizeObserver(() => {
    resetCanvas(air);
    repaint();
  });
  resizes.observe(field);
  signal.addEventListener("abort", () => resizes.disconnect());
  feed.watch(repaint, signal);

  const animate = (now: number) => {
    if (!signal.aborted) {
      traffic.paint(air, now);
      requestAnimationFrame(animate);
    }
  };
  if (!matchMedia("(prefers-reduced-motion: reduce)").matches) {
    requestAnimationFrame(animate);
  }

  const pointedAt = (event: MouseEvent) => dotAt(discs, { x: event.offsetX, y: event.offsetY });
  air.canvas.onmousemove = (event) => {
    const dot = pointedAt(event);
    tip.hidden = !dot;
    air.canvas.style.cursor = dot ? "pointer" : "";
    if (dot) {
      fill(tip, el("b", "", dot.spot.name), dot.spot.summary);
      tip.style.left = `${dot.x}px`;
      tip.style.top = `${dot.y}px`;
    }
  };
  air.canvas.onmouseleave = () => {
    tip.hidden = true;
  };
  air.canvas.onclick = (event) => {
    const dot = pointedAt(event);
    if (dot) {
      location.hash = dot.spot.link;
    }
  };

  const keys = ["draining", "down", "unknown"].map((state) => el("span", `key ${state}`, state));
  const legend = el("div", "legend", load, ...keys, scale);
  return el("section", { className: "card map", ariaLabel: "Map" }, field, legend);
}
