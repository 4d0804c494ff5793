// Times the overview in Chromium and saves a picture of it. Arguments: a sign-in link, seconds, a PNG's path.
import { launch } from "./browser";

const [link = "", seconds = "10", path = "console.png"] = process.argv.slice(2);
const browser = await launch();
const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
const devtools = await page.context().newCDPSession(page);
await devtools.send("Performance.enable");
const metric = async (name: string) =>
  (await devtools.send("Performance.getMetrics")).metrics.find((each) => each.name === name)?.value ?? 0;

await page.goto(link);
const drawnMillis = await (
  await page.waitForFunction(() => document.querySelector("canvas[aria-label]") && performance.now())
).jsonValue();
const scriptBefore = await metric("ScriptDuration");
const gaps = await page.evaluate(async (millis) => {
  const frame = () => new Promise<number>(requestAnimationFrame);
  const gaps: number[] = [];
  for (let last = await frame(), end = last + millis; last < end; last += gaps.at(-1) ?? 0) {
    gaps.push((await frame()) - last);
  }
  return gaps.sort((a, b) => a - b);
}, 1000 * Number(seconds));
console.log({
  drawnMillis: Math.round(drawnMillis ?? 0),
  framesPerSecond: Math.round(gaps.length / Number(seconds)),
  p99FrameMillis: Math.round(gaps[Math.floor(gaps.length * 0.99)] ?? 0),
  scriptMillisPerSecond: Math.round((1000 * ((await metric("ScriptDuration")) - scriptBefore)) / Number(seconds)),
  heapMiB: Math.round((await metric("JSHeapUsedSize")) / (1 << 20)),
});
await page.screenshot({ path });
await browser.close();
