// Calls to the post. The token stays in this tab and goes in a header, so no other site can make a call with it.

const PATIENCE_MS = 20_000;

export const token = {
  get: () => sessionStorage.getItem("token"),
  set: (text) => sessionStorage.setItem("token", text),
  forget: () => sessionStorage.removeItem("token"),
};

/** The post answered, and said no. Any other error leaves it unknown whether the call took effect. */
export class Refused extends Error {
  constructor({ cause, message }) {
    super(message);
    this.cause = cause;
  }
}

async function ask(method, path, body) {
  const reply = await fetch(path, {
    method,
    headers: { Authorization: `Bearer ${token.get()}` },
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(PATIENCE_MS),
    cache: "no-store",
  });
  if (reply.ok) return reply;
  const problem = await reply.json();
  // Then part of the work may be done.
  throw problem.cause === "unavailable" ? new Error(problem.message, { cause: problem.cause }) : new Refused(problem);
}

export const call = async (method, path, body) => (await ask(method, path, body)).json();

export const get = (path, query = {}) => call("GET", `${path}?${new URLSearchParams(query)}`);

export const fetchBlob = async (path) => (await ask("GET", path)).blob();

/** An error as a sentence for an operator. A RangeError is the page's own word on what was typed or chosen. */
export function inWords(error) {
  if (!error.cause && !(error instanceof RangeError)) return "No answer came from the post.";
  return `${error.message[0].toUpperCase()}${error.message.slice(1)}.`;
}

/** Whether the call surely had no effect. */
export const isSure = (error) => error instanceof Refused || error instanceof RangeError;
