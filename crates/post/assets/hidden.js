// The banner's foot, which gives the words of the alerts that are out of sight.

import { words } from "./alerts.js";
import { byId, count, element, fill, number } from "./text.js";

const [MOST_QUOTED, QUOTED_HEAD, QUOTED_TAIL] = [20, 45, 30];

/** What the foot was last laid out for. */
let laidOut = "";

/** Alerts that differ only in their figures are of one kind. */
export const kindOf = ({ latest }) => (latest.body.text ?? "").replace(/[\p{L}\p{N}]*\p{N}[\p{L}\p{N}]*|[^\p{L}\p{N}]/gu, "");

/** A long alert's last words may be those that matter. */
function shorten(text) {
  const letters = [...text.trim().replace(/\s+/g, " ")];
  if (letters.length > QUOTED_HEAD + QUOTED_TAIL) letters.splice(QUOTED_HEAD, letters.length - QUOTED_HEAD - QUOTED_TAIL, "…");
  return letters.join("");
}

/** Nothing here knows which alert is the worst. So kinds and nodes take turns, and neither a common kind nor a noisy node hides the rest. */
function inTurn(hidden, inSight) {
  const [ofKind, ofNode] = [new Map(), new Map()];
  const take = (turns, key) => turns.set(key, (turns.get(key) ?? 0) + 1).get(key);
  inSight.forEach((row) => take(ofKind, kindOf(row)));
  const turns = hidden.toSorted((a, b) => b.latest.number - a.latest.number).map((row) => ({ row, kind: kindOf(row), turn: take(ofKind, kindOf(row)) }));
  turns.sort((a, b) => a.turn - b.turn).forEach((it) => (it.nodeTurn = take(ofNode, it.row.latest.node)));
  return turns.sort((a, b) => a.turn - b.turn || a.nodeTurn - b.nodeTurn || ofKind.get(a.kind) - ofKind.get(b.kind)).map(({ row }) => row);
}

/** `many` alerts are out of sight, and `hidden` are the rows that the page has of them. */
export function showHidden(many, hidden, inSight) {
  const [foot, wordings] = [byId("banner-hidden"), new Map()];
  for (const row of inTurn(hidden, inSight)) {
    const text = words(row.latest.body).textContent;
    wordings.set(text, (wordings.get(text) ?? 0) + row.ids.length);
  }
  const quoted = [...wordings].slice(0, MOST_QUOTED);
  const layout = JSON.stringify([many, quoted, foot.clientWidth, innerHeight]);
  if (layout === laidOut) return;
  laidOut = layout;
  const quote = ([text, times]) => [" ", element("span", { className: "quote" }, element("bdi", {}, shorten(text)), times > 1 ? ` ×${number(times)}` : null)];
  // What does not fit is counted, so that no word is cut off unnoticed.
  do {
    const rest = quoted.reduce((left, [, times]) => left - times, many);
    const tally = element("b", {}, `${count(many, "alert")} out of sight${quoted.length ? ":" : ""}`);
    fill(foot, [element("span", {}, ...(many ? [tally, ...quoted.flatMap(quote), rest && quoted.length ? ` and ${number(rest)} more` : null] : []))]);
  } while (foot.scrollHeight > foot.clientHeight && quoted.length > 1 && quoted.pop());
}
