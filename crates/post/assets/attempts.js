// Tasks that got no answer. The browser keeps each one's key or booking, so that sending it again cannot run it twice.

const PREFIX = "unconfirmed ";

/** The last order, if some of its members were refused for now. Only the very next Send can complete it. */
let partlyRefused = null;

export const keepForNextSend = (attempt) => (partlyRefused = attempt);

/** A text without the differences that nobody sees: spacing, and characters that take no room. */
const asSeen = (text) => text.replace(/\p{Default_Ignorable_Code_Point}/gu, "").normalize().trim().replace(/\s+/g, " ");
const lettersOf = (text) => asSeen(text).normalize("NFKC").toLowerCase().replace(/[\s\p{P}]/gu, "");

const listOf = ({ to, members }) => members?.toSorted((a, b) => a - b) ?? (to && [to]);
const goToTheSame = (one, other) => one.group === other.group && String(listOf(one)) === String(listOf(other));
const mayShareANode = (one, other) => one.group || other.group || listOf(one).some((node) => listOf(other).includes(node));

function unanswered() {
  const names = Object.keys(localStorage).filter((name) => name.startsWith(PREFIX));
  const stored = names.map((name) => ({ task: JSON.parse(name.slice(PREFIX.length)), state: JSON.parse(localStorage.getItem(name)) }));
  return partlyRefused ? [partlyRefused, ...stored] : stored;
}

/** The unanswered try that this task repeats. */
export const earlierTry = (task) => unanswered().find((it) => goToTheSame(it.task, task) && it.task.after === task.after && it.task.file === task.file && asSeen(it.task.text) === asSeen(task.text));

/** An unanswered try that this task may be meant to repeat, though it differs. */
export const similarTry = (task) =>
  unanswered().find((it) => mayShareANode(it.task, task) && lettersOf(it.task.text) === lettersOf(task.text));

/** A repeat has the earlier try's very bytes, since the post takes nothing else for the same task. */
export function attemptAt(typed, lifetime_s) {
  const earlier = earlierTry(typed);
  const { task, state } = earlier ?? { task: typed, state: { lifetime_s, key: newKey(), at: Date.now() } };
  const name = PREFIX + JSON.stringify(task);
  if (earlier !== partlyRefused) partlyRefused = null;
  return {
    task,
    lifetime_s,
    state,
    wasTried: earlier != null,
    save: () => localStorage.setItem(name, JSON.stringify(state)),
    forget: () => (localStorage.removeItem(name), (partlyRefused = null)),
  };
}

// `crypto.randomUUID` exists only on HTTPS and localhost.
const newKey = () => `console-${crypto.getRandomValues(new BigUint64Array(1))[0].toString(16)}`;
