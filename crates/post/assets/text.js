// Building the page. Every string becomes a text node, and nothing here or elsewhere parses HTML.

export const byId = (id) => document.getElementById(id);

export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children.filter((child) => child != null));
  return made;
}

/** Replaces only the children that differ, so that a refresh keeps the focus, a selection or a click under way. */
export function fill(parent, children) {
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
  children.forEach((child, index) => {
    const old = parent.childNodes[index];
    if (!old) parent.append(child);
    else if (old.hasChildNodes() && old.cloneNode().isEqualNode(child.cloneNode())) fill(old, [...child.childNodes]);
    else if (isSameButton(old, child)) (Object.assign(old.dataset, child.dataset), (old.className = child.className));
    else if (!old.isEqualNode(child)) old.replaceWith(child);
  });
}

/** A repeating alert adds to its button's subject, and must not take the keyboard from it. */
const isSameButton = (old, made) => old === document.activeElement && made.dataset?.action === "acknowledge" && old.dataset.action === "acknowledge" && made.dataset.subject.endsWith(` ${old.dataset.subject}`);

/** A button that names its action, so that one handler serves however often it is redrawn. */
export function button(className, action, subject, ...children) {
  const made = element("button", { className, type: "button" }, ...children);
  Object.assign(made.dataset, { action, subject });
  return made;
}

export const number = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });

export const count = (many, noun) => `${number(many)} ${noun}${many === 1 ? "" : "s"}`;

export const size = (bytes) => (bytes < 1e3 ? `${bytes} bytes` : bytes < 1e6 ? `${number(bytes / 1e3)} kB` : `${number(bytes / 1e6)} MB`);

export const who = ({ node, name, role }) => (name ? `${name} (${node})` : `${role ?? "node"} ${node}`);

export function duration(seconds) {
  if (seconds < 90) return `${Math.floor(seconds)} s`;
  if (seconds < 5400) return `${Math.round(seconds / 60)} min`;
  return seconds < 172_800 ? `${number(seconds / 3600)} h` : `${number(seconds / 86_400)} days`;
}

let unsureBeyondS = Infinity;

/** Greater ages span time off that the post has not counted in full. It is null if there is none. */
export const doubtAgesBeyond = (seconds) => (unsureBeyondS = seconds ?? Infinity);

export const ago = (seconds, mayBeOlder) => `${mayBeOlder || seconds > unsureBeyondS ? "at least " : ""}${duration(seconds)} ago`;

/** Where an alert or a file came from. */
export function wherePlaced({ latitude, longitude, position_s_before }) {
  if (latitude == null) return "position not known";
  const staleness = position_s_before >= 1 ? `, as of ${duration(position_s_before)} before` : "";
  return `${latitude.toFixed(5)}, ${longitude.toFixed(5)}${staleness}`;
}

export const body = (text) => element("span", { className: "body" }, text);

export const note = (text) => element("span", { className: "note" }, text);

export function repeatMark({ possible_repeat }) {
  const title = "This post lost a disk, and cannot tell whether it had this before.";
  return possible_repeat ? element("span", { className: "pill in_doubt", title }, "possible repeat") : null;
}

export function excerpt({ bytes, text }) {
  if (text == null) return note(`${number(bytes)} bytes, not text`);
  return body(new Blob([text]).size < bytes ? `${text}…` : text);
}

export const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

/** Clears a canvas and sizes it for the screen. It is then drawn on in CSS pixels. */
export function prepare(canvas) {
  const { clientWidth: width, clientHeight: height } = canvas;
  [canvas.width, canvas.height] = [width * devicePixelRatio, height * devicePixelRatio];
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = "11px Inter, system-ui, sans-serif";
  return { pen, width, height };
}

/** The least of 1, 2 or 5 times a power of ten that is at least `value`. */
export function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 5, 10].find((step) => step * power >= value);
}
