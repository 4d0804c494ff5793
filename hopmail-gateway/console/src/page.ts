import type { Feed } from "./feed";
import type { Caller } from "./model";

export interface Visit {
  caller: Caller;
  feed: Feed;
  query: URLSearchParams;
  /** Aborted when the user leaves the page. */
  signal: AbortSignal;
}

export type Page = (visit: Visit) => HTMLElement;
