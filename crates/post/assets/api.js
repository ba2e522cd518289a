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

export async function call(method, path, body) {
  const reply = await fetch(path, {
    method,
    headers: { Authorization: `Bearer ${token.get()}` },
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(PATIENCE_MS),
    cache: "no-store",
  });
  const json = await reply.json();
  if (reply.ok) return json;
  throw json.cause === "unavailable" ? new Error(json.message) : new Refused(json);
}

export const get = (path, query = {}) => call("GET", `${path}?${new URLSearchParams(query)}`);
