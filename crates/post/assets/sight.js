// What the operator can see, and has had the time to read. Nothing else in the page decides that.

/** Words take this long to notice, and a finger that is on its way to a button takes as long to stop. */
export const NOTICE_MS = 700;

/** The part of a box that is on the screen. A pinch leaves the page's own size as it was, and shrinks only this. */
export function visiblePartOf(box) {
  const [own, { offsetLeft, offsetTop, width, height }] = [box.getBoundingClientRect(), visualViewport];
  const [left, top] = [Math.max(own.left, offsetLeft), Math.max(own.top, offsetTop)];
  return { left, top, right: Math.min(own.right, offsetLeft + width), bottom: document.hidden ? -Infinity : Math.min(own.bottom, offsetTop + height) };
}

export const isWithin = (view, { left, top, right, bottom }, slack = 1) =>
  left >= view.left - slack && top >= view.top - slack && right <= view.right + slack && bottom <= view.bottom + slack;

export const overlaps = (view, { left, top, right, bottom }) => left < view.right && top < view.bottom && right > view.left && bottom > view.top;

export function middleOf({ x, y, width, height }) {
  const [left, top] = [x + width / 2, y + height / 2];
  return { left, top, right: left, bottom: top };
}

/** Follows a text until each of its letters has been in sight for long enough, in whatever order and at whatever size. */
export class Reading {
  /** For the place of each letter that is left, its length and since when it has been in sight. */
  #unread;

  constructor(text) {
    this.text = text;
    this.#unread = new Map([...text.matchAll(/\S/gu)].map(({ 0: letter, index }) => [index, { length: letter.length }]));
  }

  get isDone() {
    return this.#unread.size === 0;
  }

  /** `words` is the element that has the text now, and nothing else. */
  look(words, view) {
    const [range, now, isNear] = [new Range(), performance.now(), overlaps(view, words.getBoundingClientRect())];
    const isInSight = (index, length) => {
      range.setStart(words.firstChild, index);
      range.setEnd(words.firstChild, index + length);
      const box = range.getBoundingClientRect();
      const { left, top } = middleOf(box);
      // Some characters take no room, and a bar may lie over the others.
      return box.width < 1 || (isWithin(view, box) && words.parentNode.contains(document.elementFromPoint(left, top)));
    };
    for (const [index, letter] of this.#unread) {
      letter.since = isNear && isInSight(index, letter.length) ? (letter.since ?? now) : undefined;
      if (now - letter.since >= NOTICE_MS) this.#unread.delete(index);
    }
  }
}
