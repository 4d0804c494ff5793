import { call, describe } from "./api";
import type { Status } from "./model";

const HISTORY = 120;

/** Runs a task now and then at intervals, never two at once, and not while the tab is hidden. */
export function repeat(task: () => Promise<void>, signal: AbortSignal, intervalMillis = 1000): void {
  const run = async () => {
    const start = performance.now();
    if (!signal.aborted && !document.hidden) {
      await task();
    }
    if (!signal.aborted) {
      setTimeout(run, Math.max(200, intervalMillis - (performance.now() - start)));
    }
  };
  void run();
}

export type Moment = Pick<Status, "totals" | "rates">;

/** The cluster's status, polled once for all pages. */
export class Feed {
  latest: Status | undefined;
  /** Oldest first. */
  readonly history: Moment[] = [];
  private readonly watchers = new Set<(status: Status) => void>();

  /** `onContact` hears why the last poll failed, or an empty string. */
  constructor(onContact: (trouble: string) => void) {
    repeat(async () => {
      try {
        this.accept(await call<Status>("GET", "/v1/status"));
        onContact("");
      } catch (error) {
        onContact(describe(error));
      }
    }, new AbortController().signal);
  }

  watch(watcher: (status: Status) => void, signal?: AbortSignal): void {
    this.watchers.add(watcher);
    signal?.addEventListener("abort", () => this.watchers.delete(watcher));
    if (this.latest) {
      watcher(this.latest);
    }
  }

  private accept(status: Status): void {
    if (status.time === this.latest?.time) {
      return;
    }
    this.latest = status;
    this.history.push({ totals: status.totals, rates: status.rates });
    this.history.splice(0, this.history.length - HISTORY);
    for (const watcher of this.watchers) {
      watcher(status);
    }
  }
}
