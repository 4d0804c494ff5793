import { keepDigits } from "../api";

/** One message that the operator has asked to send, however often they repeat it. */
export interface Send {
  id: string;
  /** Digests of the lane and of the message. */
  lane: string;
  content: string;
  /** The last number under which it may have left, or 0 if it has not left. */
  number: number;
  /** When the operator last asked for it. */
  time: number;
  /** Whether the operator knows its fate, so that the same content is now a new message. */
  settled: boolean;
}

export interface Typed {
  kind: string;
  value: string;
}

const PREFIX = "hopmail-send-";
/** Cookies go with every request, and a server takes 8 KiB of headers. */
const SENDS_KEPT = 48;
/** Storage is small, and the text is kept only to save typing. */
const CHARS_KEPT = 50_000;
/** The longest that browsers allow. */
const COOKIE_SECONDS = 400 * 86_400;
const BROWSER = "hopmail-browser";
const DRAFT = "hopmail-draft";
const DRAFT_CHARS = 2_000;
const DRAFT_SECONDS = 86_400;

/**
 * The sends of this browser, oldest first. They outlast dialogs and tabs. Each is a cookie, which unlike local storage is
 * shared between ports: a console that is started again has another.
 */
export function sends(): Send[] {
  return document.cookie
    .split("; ")
    .filter((cookie) => cookie.startsWith(PREFIX))
    .map((cookie) => {
      const [id = "", lane = "", content = "", number, time, settled] = cookie.slice(PREFIX.length).split(/[=.]/);
      return { id, lane, content, number: Number(number), time: Number(time), settled: settled === "1" };
    })
    .sort((a, b) => a.time - b.time);
}

/** Sets this browser's lanes apart. In a shared one, another's message could take the number of a send in doubt. */
export function browserId(): string {
  const id = cookieAfter(`${BROWSER}=`) ?? crypto.randomUUID().slice(0, 8);
  setCookie(BROWSER, id, COOKIE_SECONDS);
  return id;
}

export function find(id: string): Send | undefined {
  return sends().find((send) => send.id === id);
}

/** Makes it the latest send. Throws if the browser does not keep it, or would have to forget a send in doubt. */
export function record(send: Omit<Send, "time">, typed: Typed): Send {
  const others = sends().filter((other) => other.id !== send.id);
  const kept = { ...send, time: Math.max(Date.now(), (others.at(-1)?.time ?? 0) + 1) };
  const expendable = others.filter((other) => other.settled);
  if (others.length - expendable.length >= SENDS_KEPT && !find(send.id)) {
    throw new Error(
      `Nothing was sent. You have not seen how ${SENDS_KEPT} earlier sends ended, and this browser can remember no more. ` +
        "Repeat one of them to see its end. If you will repeat none of them, clear this site's cookies.",
    );
  }
  for (const old of expendable.slice(0, Math.max(0, others.length + 1 - SENDS_KEPT))) {
    localStorage.removeItem(PREFIX + old.id);
    write(old, 0);
  }
  localStorage.setItem(
    PREFIX + send.id,
    JSON.stringify(typed.value.length > CHARS_KEPT ? { ...typed, value: "" } : typed),
  );
  write(kept, COOKIE_SECONDS);
  if (find(send.id)?.time !== kept.time) {
    throw new Error("Nothing was sent. This browser keeps no cookie for the console, so a repeat could double.");
  }
  return kept;
}

/** Changes only those fields, since another tab may have changed the rest. */
export function update(id: string, change: Partial<Send>): void {
  const send = find(id);
  if (send) {
    write({ ...send, ...change }, COOKIE_SECONDS);
  }
  if (change.settled) {
    localStorage.removeItem(PREFIX + id);
    if (sharedDraft(id)) {
      setCookie(DRAFT, "", 0);
    }
  }
}

/**
 * Lets a console on another port fill in a message whose answer was lost. Every port of this host name is sent the
 * cookie, so it holds one short message, and only until that is settled.
 */
export function shareDraft({ id }: Send, typed: Typed): void {
  const text = encodeURIComponent(JSON.stringify(typed));
  if (text.length <= DRAFT_CHARS) {
    setCookie(DRAFT, `${id}.${text}`, DRAFT_SECONDS);
  }
}

function sharedDraft(id: string): string | undefined {
  return cookieAfter(`${DRAFT}=${id}.`);
}

function cookieAfter(start: string): string | undefined {
  const cookie = document.cookie.split("; ").find((each) => each.startsWith(start));
  return cookie && decodeURIComponent(cookie.slice(start.length));
}

export function typedFor({ id }: Send): Typed | null {
  return JSON.parse(localStorage.getItem(PREFIX + id) ?? sharedDraft(id) ?? "null");
}

function write({ id, lane, content, number, time, settled }: Send, seconds: number): void {
  setCookie(PREFIX + id, [lane, content, number, time, Number(settled)].join("."), seconds);
}

function setCookie(name: string, value: string, seconds: number): void {
  // biome-ignore lint/suspicious/noDocumentCookie: the Cookie Store API is asynchronous, and older browsers lack it.
  document.cookie = `${name}=${value}; Path=/; SameSite=Strict; Max-Age=${seconds}`;
}

/** The same for messages that the gateway stores alike, which is without white space and with their keys sorted. */
export function contentDigest({ kind, value }: Typed): string {
  const sorted = (key: string, each: unknown, context?: { source?: string }) =>
    each && typeof each === "object" && !Array.isArray(each)
      ? Object.fromEntries(Object.entries(each).sort(([a], [b]) => (a < b ? -1 : 1)))
      : keepDigits(key, each, context);
  return digest(kind, JSON.parse(value, sorted));
}

/** FNV-1a. The browser's own digests are asynchronous, and a send is recorded before anything else can happen. */
export function digest(...parts: unknown[]): string {
  let hash = 0xcbf29ce484222325n;
  for (const byte of new TextEncoder().encode(JSON.stringify(parts))) {
    hash = BigInt.asUintN(64, (hash ^ BigInt(byte)) * 0x100000001b3n);
  }
  return hash.toString(36);
}
