// Turns a mouse or fingers on the map into choosing, panning and zooming.

const REACH = { mouse: 14, finger: 28 };
const LONGEST_TAP = 8;

function watchPointers(canvas, player) {
  const down = new Map();
  let travelled = 0;
  const placeOf = (event) => [event.offsetX, event.offsetY];

  canvas.onpointerdown = (event) => {
    canvas.setPointerCapture(event.pointerId);
    down.set(event.pointerId, placeOf(event));
    travelled = down.size === 1 ? 0 : Infinity;
  };
  canvas.onpointermove = (event) => {
    const [was, is] = [down.get(event.pointerId), placeOf(event)];
    if (!was) return player.hover(...is, REACH.mouse);
    down.set(event.pointerId, is);
    travelled += Math.hypot(is[0] - was[0], is[1] - was[1]);
    const other = [...down.values()].find((place) => place !== is);
    if (!other) return player.panBy(is[0] - was[0], is[1] - was[1]);
    // The ground stays under the finger that did not move.
    const apart = ([x, y]) => Math.max(Math.hypot(x - other[0], y - other[1]), 1);
    player.zoomBy(apart(is) / apart(was), other[0] - canvas.clientWidth / 2, other[1] - canvas.clientHeight / 2);
  };
  canvas.onpointerup = (event) => {
    down.delete(event.pointerId);
    if (travelled <= LONGEST_TAP) player.choose(...placeOf(event), REACH.finger);
  };
  canvas.onpointerleave = () => player.hover(0, 0, 0);
  canvas.onpointercancel = (event) => down.delete(event.pointerId);
}
