/** A send whose fate is not known. */
export interface Doubt {
  number: number;
  kind: string;
  value: string;
}

/** Storage is small, and the text is kept only to save typing. */
const CHARS_KEPT = 100_000;
/** The longest that browsers allow. */
const COOKIE_SECONDS = 400 * 86_400;

/**
 * Keeps one lane's doubt beyond its dialog and its tab. The number is in a cookie, which unlike local storage is shared
 * between ports: a console that is started again has another.
 */
export class DoubtStore {
  private readonly key: string;

  constructor(cluster: string, sender: string, agent: string) {
    this.key = encodeURIComponent(`hopmail-send ${cluster} ${sender} ${agent}`);
  }

  get(): Doubt | null {
    const cookie = document.cookie.split("; ").find((each) => each.startsWith(`${this.key}=`));
    if (!cookie) {
      return null;
    }
    const number = Number(cookie.slice(this.key.length + 1));
    const typed: Doubt | null = JSON.parse(localStorage.getItem(this.key) ?? "null");
    return typed?.number === number ? typed : { number, kind: "", value: "" };
  }

  /** Throws if the browser does not keep it. */
  set(doubt: Doubt): void {
    const value = doubt.value.length > CHARS_KEPT ? "" : doubt.value;
    localStorage.setItem(this.key, JSON.stringify({ ...doubt, value }));
    this.setCookie(doubt.number, COOKIE_SECONDS);
    if (this.get()?.number !== doubt.number) {
      throw new Error("This browser keeps no cookie for the console, so a repeat could double.");
    }
  }

  /** Unless a later send has replaced it. */
  remove(doubt: Doubt | null): void {
    if (doubt && this.get()?.number === doubt.number) {
      localStorage.removeItem(this.key);
      this.setCookie(doubt.number, 0);
    }
  }

  private setCookie(number: number, seconds: number): void {
    // biome-ignore lint/suspicious/noDocumentCookie: the Cookie Store API is asynchronous, and older browsers lack it.
    document.cookie = `${this.key}=${number}; Path=/; SameSite=Strict; Max-Age=${seconds}`;
  }
}
