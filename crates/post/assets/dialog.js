// Questions and notices. The browser's own boxes would stop the page, which must go on showing and sounding alerts.

import { byId } from "./text.js";

let answer = () => {};

/** Resolves to whether the operator agreed. A question that is still open is answered no. */
export function ask(words, mayRefuse = true) {
  answer(false);
  const opener = document.activeElement;
  [byId("question-words").textContent, byId("question-no").hidden, byId("question").hidden] = [words, !mayRefuse, false];
  byId(mayRefuse ? "question-no" : "question-yes").focus();
  return new Promise((resolve) => {
    answer = (isYes) => {
      [answer, byId("question").hidden] = [() => {}, true];
      opener?.focus({ preventScroll: true });
      resolve(isYes);
    };
  });
}

export const tell = (words) => void ask(words, false);

// The second click of a double click was meant for the button that asked.
byId("question-yes").onclick = ({ detail }) => detail > 1 || answer(true);
byId("question-no").onclick = () => answer(false);
addEventListener("keydown", ({ key }) => key === "Escape" && answer(false));
