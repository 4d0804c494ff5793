import { poll } from "./api";
import { FRESH_MILLIS } from "./feed";
import type { HostPage } from "./model";
import type { Visit } from "./page";

/**
 * Shows the hosts that `query` chooses, afresh with each status. `page` is undefined until the present query has been
 * answered. Call the result when the query has changed.
 */
export function watchHosts(
  { feed, signal }: Visit,
  query: () => Record<string, string> | undefined,
  show: (page: HostPage | undefined, stale: boolean) => void,
): () => void {
  const asking = new Set<string>();
  let last: { path: string; page: HostPage; askedAt: number } | undefined;
  const wanted = () => {
    const filters = query();
    return filters && `/v1/hosts?${new URLSearchParams(Object.entries(filters).filter(([, value]) => value))}`;
  };
  const render = () => {
    const current = last?.path === wanted() ? last : undefined;
    show(current?.page, feed.trouble !== "" || performance.now() - (current?.askedAt ?? 0) > FRESH_MILLIS);
  };
  const refresh = async () => {
    render();
    const path = wanted();
    if (path && !asking.has(path)) {
      asking.add(path);
      const askedAt = performance.now();
      const page = await poll<HostPage>(path).catch(() => undefined);
      asking.delete(path);
      if (page && path === wanted()) {
        last = { path, page, askedAt };
        render();
      }
    }
  };
  feed.watch(refresh, signal);
  return refresh;
}
