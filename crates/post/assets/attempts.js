// Tasks that got no answer. The browser keeps each one's key or booking, so that sending it again cannot run it twice.

/** Every tab finds a try in `localStorage`. A tab that made it has a copy in `sessionStorage`, until that tab too has an answer. */
const PREFIX = "unconfirmed ";
const stateIn = (storage, name) => JSON.parse(storage.getItem(name));

// Another tab may have had to book the same try anew.
addEventListener("storage", ({ key: name, newValue }) => {
  if (name?.startsWith(PREFIX) && newValue && stateIn(sessionStorage, name)?.key === JSON.parse(newValue).key) sessionStorage.setItem(name, newValue);
});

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
  const stored = [sessionStorage, localStorage].flatMap((storage) => {
    const names = Object.keys(storage).filter((name) => name.startsWith(PREFIX));
    return names.map((name) => ({ task: JSON.parse(name.slice(PREFIX.length)), state: stateIn(storage, name) }));
  });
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
  // Another tab may since have tried a second task with the same words.
  const storages = () => [sessionStorage, localStorage].filter((storage) => !storage.getItem(name) || stateIn(storage, name).key === state.key);
  return {
    task,
    lifetime_s,
    state,
    wasTried: earlier != null,
    save: () => storages().forEach((storage) => storage.setItem(name, JSON.stringify(state))),
    forget: () => (storages().forEach((storage) => storage.removeItem(name)), (partlyRefused = null)),
  };
}

// `crypto.randomUUID` exists only on HTTPS and localhost.
const newKey = () => `console-${crypto.getRandomValues(new BigUint64Array(1))[0].toString(16)}`;
