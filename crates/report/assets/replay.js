// Unpacks the data that src/replay.rs wrote, and lets the reader move through it.
// An address may end in #t=SECONDS for a moment of the replay or #kind=KIND for its waits, and &node=NUMBER.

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
    const backlog = state % TASK_WAITS;
    const level = backlog || role === "sensor" ? backlog : null;
    return { id, role, place, backlog, level, taskWaits: state >= TASK_WAITS, faults: [] };
  });
  for (const fault of replay.faults) {
    if (fault.frames.start <= frame && frame < fault.frames.end) nodes[fault.node].faults.push(fault);
  }
  for (const node of nodes) node.crossed = node.faults.length > 0;
  const hears = (index) => !nodes[index].faults.some((fault) => fault.silent);
  const links = replay.links.filter((link) => isOn(link, frame) && hears(link.a) && hears(link.b));
  return { nodes, links, jammers: replay.jammers.filter((jammer) => isOn(jammer, frame)) };
}

// Each node stands where it started.
function figuresOf(replay, view) {
  const [figures, without] = view === "awake" ? [replay.awake, "never sleeps"] : [replay.waits[view], "no such messages"];
  const nodes = replay.nodes.map(({ id, role, path }, index) => {
    const [level, anyArrived, words] = figures[index] ?? [null, true, without];
    return { id, role, place: path.slice(0, 2), level, crossed: !anyArrived, words };
  });
  return { nodes, links: [], jammers: [] };
}

function clock(seconds, durationS) {
  if (durationS < 600) return `${seconds.toFixed(1)} s`;
  const twoDigits = (number) => String(Math.floor(number % 60)).padStart(2, "0");
  return `${Math.floor(seconds / 3600)}:${twoDigits(seconds / 60)}:${twoDigits(seconds)}`;
}

function describe({ nodes, links }, index) {
  const node = nodes[index];
  if (node.words) return `${node.role} ${node.id}\n${node.words}`;
  return [
    `${node.role} ${node.id}`,
    `links: ${links.filter(({ a, b }) => a === index || b === index).length}`,
    `messages waiting: ${LEVEL_NAMES[node.backlog]}`,
    ...(node.taskWaits ? ["a task is on its way"] : []),
    ...node.faults.map((fault) => `fault: ${fault.name}`),
  ].join("\n");
}

class Player {
  constructor(replay) {
    this.replay = replay;
    this.hovered = -1;
    this.map = new MeshMap(element("map"), replay);
    this.slider = element("time");
    this.slider.max = replay.frames - 1;
    this.slider.oninput = () => {
      this.pause();
      this.show(this.slider.valueAsNumber);
    };
    element("play").onclick = () => (this.animation ? this.pause() : this.play());
    this.buttons = [...document.querySelectorAll("[data-view]")];
    for (const button of this.buttons) button.onclick = () => this.open(button.dataset.view);
    element("zoom-in").onclick = () => (this.zoomBy(2), this.centreOnChosen());
    element("zoom-out").onclick = () => this.zoomBy(1 / 2);
    watchPointers(element("map"), this);
    new ResizeObserver(() => this.draw()).observe(element("map"));

    for (const link of document.querySelectorAll("a[href^='#']")) {
      link.onclick = (event) => {
        event.preventDefault();
        const { chosen, viewName, map: { zoom, centre } } = this;
        history.replaceState({ chosen, viewName, zoom, centre, frame: this.slider.value }, "");
        history.pushState(null, "", link.hash);
        this.goTo(link.hash);
        element("player").scrollIntoView({ block: "center" });
      };
    }
    addEventListener("popstate", ({ state }) => (state ? this.goBackTo(state) : this.goTo(location.hash)));
    this.goTo(location.hash);
  }

  goBackTo({ chosen, viewName, zoom, centre, frame }) {
    this.map.zoomBy(zoom / this.map.zoom);
    [this.chosen, this.map.centre, this.slider.value] = [chosen, centre, frame];
    this.open(viewName);
  }

  goTo(hash) {
    const wanted = new URLSearchParams(hash.slice(1));
    const kind = wanted.get("kind") in this.replay.waits ? wanted.get("kind") : this.buttons[0].dataset.view;
    this.chosen = this.replay.nodes.findIndex(({ id }) => String(id) === wanted.get("node"));
    this.slider.value = Math.round((Number(wanted.get("t")) || 0) / this.replay.stepS);
    this.open(wanted.has("t") ? "replay" : kind);
    this.centreOnChosen();
  }

  centreOnChosen() {
    if (this.chosen >= 0 && this.map.zoom > 1) this.map.centre = this.view.nodes[this.chosen].place;
    this.draw();
  }

  open(view) {
    this.viewName = view;
    this.pause();
    for (const button of this.buttons) button.ariaPressed = button.dataset.view === view;
    for (const part of document.querySelectorAll("[data-for]")) part.hidden = part.dataset.for !== view;
    if (view === "replay") return this.show(this.slider.valueAsNumber);
    this.view = figuresOf(this.replay, view);
    this.draw();
  }

  draw() {
    const ringed = [this.hovered, this.chosen].filter((index) => index >= 0);
    this.map.draw({ ...this.view, ringed });
    element("tip").hidden = !ringed.length;
    if (ringed.length) element("tip").textContent = describe(this.view, ringed[0]);
  }

  // A node that is chosen stays so while the mouse passes over others.
  choose(x, y, reach) {
    this.chosen = this.map.nodeAt(x, y, reach);
    this.draw();
  }

  hover(x, y, reach) {
    const before = this.hovered;
    this.hovered = this.map.nodeAt(x, y, reach);
    if (this.hovered !== before) this.draw();
  }

  panBy(right, down) {
    this.map.panBy(right, down);
    this.draw();
  }

  zoomBy(factor, right, down) {
    this.map.zoomBy(factor, right, down);
    this.draw();
  }

  show(wanted) {
    const { frames, stepS, waiting, delivered } = this.replay;
    const frame = Math.min(Math.max(wanted, 0), frames - 1);
    this.slider.value = frame;
    this.view = viewAt(this.replay, frame);
    this.draw();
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
}

new Player(await unpack(element("replay").textContent));
