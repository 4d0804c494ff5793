import { ApiError, describe, poll, STATUS_PATH } from "./api";
import type { Status } from "./model";

const HISTORY = 120;
/** A poll can take four seconds while a server is down. */
export const FRESH_MILLIS = 6000;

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

export type Cause = "sign-in" | "rights" | "connection" | "cluster" | "silence";

function causeOf(error: unknown): Cause {
  if (!(error instanceof ApiError) || error.status === 0) {
    return "connection";
  }
  return error.status === 401 ? "sign-in" : error.status === 403 ? "rights" : "cluster";
}

export type Moment = Pick<Status, "totals" | "rates">;

/** The cluster's status, polled once for all pages. */
export class Feed {
  latest: Status | undefined;
  /** Oldest first. */
  readonly history: Moment[] = [];
  /** Why `latest` is out of date, or an empty string. */
  trouble = "";
  /** Where the trouble lies. Only an answer can put it in the cluster. */
  cause: Cause = "silence";
  private readonly watchers = new Set<(status: Status) => void>();
  private expiry: ReturnType<typeof setTimeout> | undefined;

  /** `onTrouble` hears each change of `trouble`. */
  constructor(private readonly onTrouble: (trouble: string) => void) {
    this.expectNews();
    repeat(
      () =>
        poll<Status>(STATUS_PATH).then(
          (status) => this.accept(status),
          (error) => {
            this.cause = causeOf(error);
            this.report(describe(error));
          },
        ),
      new AbortController().signal,
    );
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
    this.cause = "silence";
    this.history.push({ totals: status.totals, rates: status.rates });
    this.history.splice(0, this.history.length - HISTORY);
    this.expectNews();
    this.report("");
  }

  /** A connection that hangs fails no request for a long time, so silence itself is trouble. */
  private expectNews(): void {
    clearTimeout(this.expiry);
    this.expiry = setTimeout(
      () => this.report(this.trouble || "No answer has come for several seconds."),
      FRESH_MILLIS,
    );
  }

  private report(trouble: string): void {
    this.trouble = trouble;
    this.onTrouble(trouble);
    for (const watcher of this.watchers) {
      if (this.latest) {
        watcher(this.latest);
      }
    }
  }
}
