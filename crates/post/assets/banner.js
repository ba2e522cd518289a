// The banner: the alerts that wait for an operator. Only one whose every word has been in sight can be acknowledged.

import { source, words } from "./alerts.js";
import { call } from "./api.js";
import { ask } from "./dialog.js";
import { kindOf, showHidden } from "./hidden.js";
import { NOTICE_MS, Reading, isWithin, middleOf, visiblePartOf } from "./sight.js";
import { ago, button, byId, count, element, fill, note, number, repeatMark, wherePlaced } from "./text.js";

/** This much of a row, in pixels, has no words in it. */
const ROW_PADDING = 5;
/** A node that has this many rows gets no further one on top. */
const NOISY_ROWS = 3;

const list = byId("banner-rows");
/** The banner's rows, those of them that are wholly in sight, and how many alerts wait in all. */
let [lineUp, inSight, waiting] = [[], [], 0];
/** For each row whose button is in sight, where that is and since when. */
let shown = new Map();
/** How much of each row has been read. */
let readings = new Map();
let settling;

export function showBanner({ banner, unacknowledged }) {
  const [kinds, hadFocus] = [new Set(lineUp.map(kindOf)), byId("banner").contains(document.activeElement)];
  [lineUp, waiting] = [arrange(banner), unacknowledged];
  byId("banner").hidden = !waiting;
  if (!waiting) byId("banner").classList.remove("tall");
  fill(list, lineUp.map(bannerRow));
  // More of the same leaves an operator who has scrolled down in peace.
  if (lineUp.length && !kinds.has(kindOf(lineUp[0]))) list.scrollTop = 0;
  showWhatIsInSight();
  // Not the next row's button, which a second Enter would press.
  if (hadFocus && document.activeElement === document.body) list.focus({ preventScroll: true });
}

/** Every button acknowledges through here. It goes by id, since a post that has been replaced has other numbers. */
export async function acknowledge(subject, question) {
  const ids = subject.split(" ");
  if (!areSeen(ids) || (question && !(await ask(question)))) return;
  await call("POST", "/v1/post/alerts/acknowledge", { ids, by: byId("operator").value.trim() || null });
}

function areSeen(ids) {
  const settled = [...shown.values()].filter(({ since, reading }) => reading.isDone && performance.now() - since >= NOTICE_MS);
  return ids.every((id) => settled.some((row) => row.ids.has(id)));
}

const acknowledger = (action, ids, label) => button(areSeen(ids) ? "" : "unseen", action, ids.join(" "), label);

/** A row's oldest alert names it, since more of the same can join it. */
const nameOf = (row) => row?.ids.at(-1);

/** Rows keep their order. A node's first goes on top, as does one of a new kind, but a noisy node buries no other's alert. */
function arrange(banner) {
  const byName = new Map(banner.map((row) => [nameOf(row), row]));
  const kept = lineUp.map((row) => byName.get(nameOf(row))).filter(Boolean);
  const [kinds, first, further] = [new Set(kept.map(kindOf)), [], []];
  for (const row of banner.filter((row) => !kept.includes(row))) {
    const own = [...first, ...kept, ...further].filter(({ latest }) => latest.node === row.latest.node).length;
    (own < (kinds.has(kindOf(row)) ? 1 : NOISY_ROWS) ? first : further).push(row);
    kinds.add(kindOf(row));
  }
  return [...first, ...kept, ...further];
}

function bannerRow({ latest, first, ids }) {
  const when = ids.length > 1 ? `${number(ids.length)} times, first ${ago(first.raised_s_ago, first.may_be_older)}, last ${ago(latest.raised_s_ago, latest.may_be_older)}` : ago(latest.raised_s_ago, latest.may_be_older);
  return element(
    "li",
    {},
    source(latest),
    element("div", {}, words(latest.body), " ", repeatMark(latest), note(`${when} · ${wherePlaced(latest)}`)),
    acknowledger("acknowledge", ids, "Acknowledge"),
  );
}

function look() {
  const [view, before, begun] = [visiblePartOf(list), shown, readings];
  [inSight, shown, readings] = [[], new Map(), new Map()];
  lineUp.forEach((row, index) => {
    const [name, item] = [nameOf(row), list.children[index]];
    const [said, place] = [item.children[1].firstChild, middleOf(item.lastChild.getBoundingClientRect())];
    const reading = begun.get(name)?.text === said.textContent ? begun.get(name) : new Reading(said.textContent);
    reading.look(said, view);
    readings.set(name, reading);
    if (isWithin(view, item.getBoundingClientRect(), ROW_PADDING)) inSight.push(row);
    // A button that has moved may have come under a finger that was on its way to another.
    const since = Math.abs(before.get(name)?.top - place.top) < 1 ? before.get(name).since : performance.now();
    if (isWithin(view, place)) shown.set(name, { top: place.top, since, reading, isWhole: inSight.at(-1) === row, ids: new Set(row.ids) });
  });
  for (const it of byId("banner").querySelectorAll("[data-action^=acknowledge]")) it.className = areSeen(it.dataset.subject.split(" ")) ? "" : "unseen";
  byId("banner-unread").hidden = [...shown.values()].every(({ isWhole, reading }) => isWhole || reading.isDone);
  clearTimeout(settling);
  if (lineUp.length) settling = setTimeout(look, NOTICE_MS / 4);
}

function showWhatIsInSight() {
  look();
  const ids = inSight.flatMap((row) => row.ids);
  const [hidden, nodes] = [waiting - ids.length, new Set(lineUp.map((row) => row.latest.node)).size];
  const these = acknowledger("acknowledgeSeveral", ids, hidden ? `Acknowledge these ${number(ids.length)}` : "Acknowledge all");
  const head = [element("h2", {}, count(waiting, "new alert")), note(nodes > 2 ? `from ${number(nodes)} nodes` : "")];
  fill(byId("banner-head"), inSight.length > 1 ? [...head, these] : head);

  const isTall = byId("banner").classList.contains("tall");
  byId("banner-foot").hidden = !hidden && !isTall;
  byId("banner-size").textContent = isTall ? "Show fewer" : "Show more";
  showHidden(hidden, lineUp.filter((row) => !inSight.includes(row)), inSight);
}

list.onscroll = showWhatIsInSight;
byId("banner-size").onclick = () => (byId("banner").classList.toggle("tall"), showWhatIsInSight());
visualViewport.onresize = visualViewport.onscroll = document.onvisibilitychange = showWhatIsInSight;
// The banner covers the top of the page, so whatever is brought into view must stop below it.
new ResizeObserver(() => document.documentElement.style.setProperty("--banner", `${byId("banner").offsetHeight}px`)).observe(byId("banner"));
