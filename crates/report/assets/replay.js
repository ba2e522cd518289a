// Unpacks the data that src/replay.rs wrote, and lets the reader move through it.
// An address that ends in #t=SECONDS opens at that moment.

const TASK_WAITS = 8;
const LEVEL_NAMES = ["none", "1 to 3", "4 to 15", "16 to 63", "64 to 255", "256 or more"];
const PLAY_MS = 40_000;

const element = (id) => document.getElementById(id);

async function unpack(text) {
  const gzip = new Response(Uint8Array.from(atob(text), (byte) => byte.charCodeAt(0))).body;
  const replay = await new Response(gzip.pipeThrough(new DecompressionStream("gzip"))).json();
  for (const { path } of replay.nodes) {
    for (let index = 2; index < path.length; index++) path[index] += path[index - 2];
  }
  replay.links = replay.links.map(([a, b, poor, spells]) => ({ a, b, poor, spells }));
  return replay;
}

// Spells are lengths in frames: off, on, off, and so on.
function isOn({ spells }, frame) {
  for (let index = 0, end = 0; index < spells.length; index++) {
    end += spells[index];
    if (frame < end) return index % 2 === 1;
  }
  return false;
}

function viewAt(replay, frame) {
  const nodes = replay.nodes.map(({ id, role, path, states }) => {
    const state = states.charCodeAt(frame) - "0".charCodeAt(0);
    const step = Math.min(2 * frame, path.length - 2);
    const place = [path[step], path[step + 1]];
    return { id, role, place, level: state % TASK_WAITS, taskWaits: state >= TASK_WAITS, faults: [] };
  });
  for (const fault of replay.faults) {
    if (fault.frames.start <= frame && frame < fault.frames.end) nodes[fault.node].faults.push(fault);
  }
  const hears = (index) => !nodes[index].faults.some((fault) => fault.silent);
  const links = replay.links.filter((link) => isOn(link, frame) && hears(link.a) && hears(link.b));
  return { nodes, links, jammers: replay.jammers.filter((jammer) => isOn(jammer, frame)) };
}

function clock(seconds, durationS) {
  if (durationS < 600) return `${seconds.toFixed(1)} s`;
  const twoDigits = (number) => String(Math.floor(number % 60)).padStart(2, "0");
  return `${Math.floor(seconds / 3600)}:${twoDigits(seconds / 60)}:${twoDigits(seconds)}`;
}

function describe({ nodes, links }, index) {
  const node = nodes[index];
  return [
    `${node.role} ${node.id}`,
    `links: ${links.filter(({ a, b }) => a === index || b === index).length}`,
    `messages waiting: ${LEVEL_NAMES[node.level]}`,
    ...(node.taskWaits ? ["a task is on its way"] : []),
    ...node.faults.map((fault) => `fault: ${fault.name}`),
  ].join("\n");
}

class Player {
  constructor(replay) {
    this.replay = replay;
    this.map = new MeshMap(element("map"), replay);
    this.slider = element("time");
    this.slider.max = replay.frames - 1;
    this.slider.oninput = () => {
      this.pause();
      this.show(this.slider.valueAsNumber);
    };
    element("play").onclick = () => (this.animation ? this.pause() : this.play());
    this.watchPointer();
    new ResizeObserver(() => this.map.draw(this.view)).observe(element("map"));

    const openAtS = Number(new URLSearchParams(location.hash.slice(1)).get("t")) || 0;
    this.show(Math.round(openAtS / replay.stepS));
  }

  show(wanted) {
    const { frames, stepS, waiting, delivered } = this.replay;
    const frame = Math.min(Math.max(wanted, 0), frames - 1);
    this.slider.value = frame;
    this.view = viewAt(this.replay, frame);
    this.map.draw(this.view);
    element("tip").hidden = true;
    const counts = [waiting, delivered].map((series) => series[frame].toLocaleString("en"));
    element("moment").textContent = `${clock(frame * stepS, frames * stepS)} · ${counts[0]} waiting · ${counts[1]} delivered`;
    for (const mark of document.querySelectorAll(".now")) {
      mark.setAttribute("transform", `translate(${(mark.dataset.width * frame) / frames})`);
    }
  }

  play() {
    const last = this.replay.frames - 1;
    const [first, startedMs] = [this.slider.valueAsNumber % last, performance.now()];
    const advance = () => {
      const frame = first + Math.floor(((performance.now() - startedMs) / PLAY_MS) * last);
      if (frame !== this.slider.valueAsNumber) this.show(frame);
      if (frame < last) this.animation = requestAnimationFrame(advance);
      else this.pause();
    };
    element("play").textContent = "Pause";
    advance();
  }

  pause() {
    cancelAnimationFrame(this.animation);
    this.animation = null;
    element("play").textContent = "Play";
  }

  watchPointer() {
    const [canvas, tip] = [element("map"), element("tip")];
    const zoomBy = (factor) => {
      this.map.zoomBy(factor);
      this.map.draw(this.view);
    };
    element("zoom-in").onclick = () => zoomBy(2);
    element("zoom-out").onclick = () => zoomBy(1 / 2);
    canvas.onpointerleave = () => (tip.hidden = true);
    canvas.onpointermove = (event) => {
      if (event.buttons) {
        this.map.panBy(event.movementX, event.movementY);
        this.map.draw(this.view);
      }
      const index = this.map.nodeAt(event.offsetX, event.offsetY);
      tip.hidden = index < 0;
      if (index >= 0) tip.textContent = describe(this.view, index);
    };
  }
}

new Player(await unpack(element("replay").textContent));
