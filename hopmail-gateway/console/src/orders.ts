import { ApiError, call, inDoubt, lastTag, poll } from "./api";

/**
 * Gives one dialog's order, with the tag that the page had read from `source` before the click. A tag that was fetched
 * afterwards could be held up too, and would then renew an order that the operator has long replaced.
 */
export function orderer(source: string): <T>(path: string, body?: object) => Promise<T> {
  // Kept while the order is in doubt, so that a repeat gets the first answer.
  let tag: string | undefined;
  return async <T>(path: string, body?: object) => {
    tag ??= lastTag(source);
    if (!tag) {
      throw new Error("Nothing was sent, since the cluster takes no such order just now. Try again in a moment.");
    }
    const answered = async () => {
      tag = undefined;
      await poll(source).catch(() => {});
    };
    try {
      const answer = await call<T>("POST", path, body, { tag });
      await answered();
      return answer;
    } catch (error) {
      if (!inDoubt(error)) {
        await answered();
      }
      if (!(error instanceof ApiError && error.code === "stale-tag")) {
        throw error;
      }
      throw new Error(
        error.more.outcome === "unknown"
          ? "A restore or many other orders came first, so this one was not given now. An earlier try may have taken effect, so read the audit trail before you repeat it."
          : "Another order came first, so this one was not given now. Look at what has changed before you repeat it.",
      );
    }
  };
}
