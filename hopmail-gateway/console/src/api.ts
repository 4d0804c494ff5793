// Local storage belongs to one origin. A cookie would be sent to every other port on this machine too.
const TOKEN = "hopmail-token";

/** The one answer whose decimals are for arithmetic, and not someone's data. */
export const STATUS_PATH = "/v1/status?brief=true";

/** A problem+json answer, or status 0 when none came. */
export class ApiError extends Error {
  constructor(
    readonly status: number,
    detail: string,
    readonly code = "",
    /** `etag` names a lane that someone holds, `outcome` is what became of a message, and a feed goes on at `cursor`. */
    readonly more: { etag?: string; outcome?: string; cursor?: string } = {},
    /** A read has no effect to be in doubt about. */
    readonly read = false,
  ) {
    super(detail);
  }
}

/** Longer than the gateway's own wait for the cluster, so that its answer is heard. */
const POLL_MILLIS = 20_000;
/** Some actions wait for the cluster twice. */
const PATIENCE_MILLIS = 35_000;

/** The latest ETag of each path that was read, and when its request left. */
const tags = new Map<string, { tag: string; askedAt: number }>();

export function lastTag(path: string): string | undefined {
  return tags.get(path)?.tag;
}

/**
 * What to say when nothing answers, which proves nothing about the cluster. Another server's console knows nothing of a
 * send from this one, so only a read is pointed there.
 */
function silence(read: boolean): string {
  return location.protocol === "http:"
    ? "The command “hopmail console” does not answer. If it has stopped, start it again and open its new link."
    : `The server at ${location.host} does not answer.${read ? " Any other server has this console too." : ""}`;
}

/** Calls the API. A body that is a string is sent as it is. */
export async function call<T>(
  method: string,
  path: string,
  body?: object | string,
  { tag = "", key = "", patienceMillis = PATIENCE_MILLIS } = {},
): Promise<T> {
  const token = localStorage.getItem(TOKEN);
  const read = method === "GET";
  const askedAt = performance.now();
  const unanswered = () => {
    throw new ApiError(0, silence(read), "", {}, read);
  };
  const response = await fetch(path, {
    method,
    headers: {
      ...(token && { Authorization: `Bearer ${token}` }),
      ...(tag && { "If-Match": tag }),
      ...(key && { "Idempotency-Key": key }),
    },
    body: typeof body === "object" ? JSON.stringify(body) : body,
    signal: AbortSignal.timeout(patienceMillis),
  }).catch(unanswered);
  const text = await response.text().catch(unanswered);
  const answer = text ? JSON.parse(text, path === STATUS_PATH ? undefined : keepDigits) : undefined;
  if (!response.ok) {
    throw new ApiError(response.status, answer?.detail ?? response.statusText, answer?.code, answer, read);
  }
  const offered = response.headers.get("ETag");
  if (read && offered && askedAt > (tags.get(path)?.askedAt ?? -1)) {
    tags.set(path, { tag: offered, askedAt });
  }
  return answer as T;
}

/** Reads something that is read again soon, so a hung connection is given up early. */
export function poll<T>(path: string, body?: object): Promise<T> {
  return call<T>(body ? "POST" : "GET", path, body, { patienceMillis: POLL_MILLIS });
}

/** Whether the request may have taken effect although it failed. */
export function inDoubt(error: unknown): boolean {
  return (
    error instanceof ApiError && !error.read && (error.status === 0 || error.status >= 500 || error.code === "fenced")
  );
}

/** Where the browser can, keeps the text of a number that a double would change, such as a hash or a price. */
export function keepDigits(_key: string, value: unknown, context?: { source?: string }): unknown {
  const changed = typeof value === "number" && String(value) !== context?.source;
  const json = JSON as JSON & { rawJSON?: (text: string) => unknown };
  return changed && context?.source && json.rawJSON ? json.rawJSON(context.source) : value;
}

/** Browsers take these two for parts of a path, however they are written. */
export function hasUrl(agent: string): boolean {
  return agent !== "." && agent !== "..";
}

export function agentPath(name: string): string {
  return `/v1/agents/${encodeURIComponent(name)}`;
}

/** Trades the one-time code of a sign-in link, if this page was opened by one, for a token. */
export async function redeemLink(): Promise<void> {
  const code = new URLSearchParams(location.hash.slice(1)).get("code");
  if (code) {
    history.replaceState(null, "", "/");
    const { token } = await call<{ token: string }>("POST", "/sign-in", { code });
    keepToken(token);
  }
}

/** An empty one signs out. */
export function keepToken(token: string): void {
  localStorage.setItem(TOKEN, token);
}

export function hasToken(): boolean {
  return Boolean(localStorage.getItem(TOKEN));
}

/** As {@link describe}, for words that another sentence follows. */
export function sentence(error: unknown): string {
  return describe(error).replace(/(?<![.!?])$/, ".");
}

export function describe(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
