const WHOLE = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const THREE_DIGITS = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const CLOCK = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "long" });
const TIME_UNITS: [number, string][] = [
  [86_400, "days"],
  [3_600, "h"],
  [60, "min"],
];

export function count(value: number): string {
  return WHOLE.format(value);
}

export function counted(value: number, noun: string): string {
  return `${count(value)} ${noun}${value === 1 ? "" : "s"}`;
}

export function measure(value: number): string {
  return (value < 100 ? THREE_DIGITS : WHOLE).format(value);
}

export function bytes(value: number): string {
  if (value < 1024) {
    return `${value} B`;
  }
  if (value >= 1 << 30) {
    return `${measure(value / (1 << 30))} GiB`;
  }
  return value < 1 << 20 ? `${measure(value / 1024)} KiB` : `${measure(value / (1 << 20))} MiB`;
}

export function span(seconds: number): string {
  const [length, unit] = TIME_UNITS.find(([length]) => seconds >= 3 * length) ?? [1, "s"];
  return `${count(Math.floor(seconds / length))} ${unit}`;
}

export function clock(time: string): string {
  return CLOCK.format(new Date(time));
}
