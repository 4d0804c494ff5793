import { el } from "./dom";
import type { Message, Value } from "./model";

const CHARS_SHOWN = 4000;

function text(value: Value): string {
  return "base64" in value ? `base64 ${value.base64}` : JSON.stringify(value.value, null, 2);
}

export function valueView(value: Value, prefix = "", chars = CHARS_SHOWN): HTMLElement {
  const whole = prefix + text(value);
  return el("pre", "", whole.length > chars ? `${whole.slice(0, chars)}…` : whole);
}

export function messageView(message: Message, chars = CHARS_SHOWN): HTMLElement {
  return valueView(message, message.kind && `${message.kind} `, chars);
}
