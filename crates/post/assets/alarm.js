// The tab's title and the sound, which reach an operator who is looking elsewhere.

import { byId, number, who } from "./text.js";

const BEEP_EVERY_MS = 2000;
const [ALERT_TONES, LOST_TONES] = [[880, 660], [330, 262, 196]];

const audio = new AudioContext();
let [postName, alerts, beepedAt] = ["embermesh", "", 0];
/** Whether the operator has silenced the present loss of contact. */
let isHushed = false;
const wantsSound = () => localStorage.getItem("sound") !== "off";

export function knowAlerts({ banner, unacknowledged }, name) {
  [postName, alerts] = [name, unacknowledged ? `ALERT (${number(unacknowledged)}) ${who(banner[0].latest)}` : ""];
}

/** Call it often. A page that `isLost` hears of no new alerts. */
export function raiseAlarm(isLost) {
  isHushed &&= isLost;
  byId("hush").hidden = !isLost || isHushed;
  const title = [isLost && "NO CONTACT", alerts, postName].filter(Boolean).join(" · ");
  if (document.title !== title) document.title = title;
  // Alerts cannot be acknowledged meanwhile, so silencing the loss silences them too.
  sound(isLost ? (isHushed ? [] : LOST_TONES) : alerts ? ALERT_TONES : []);
}

function sound(tones) {
  const isBlocked = wantsSound() && audio.state !== "running";
  const textContent = isBlocked ? "Tap to allow sound" : wantsSound() ? "Sound on" : "Sound off";
  if (byId("sound").textContent !== textContent) Object.assign(byId("sound"), { textContent, className: isBlocked ? "wanting" : "" });
  if (!tones.length || !wantsSound() || isBlocked || performance.now() - beepedAt < BEEP_EVERY_MS) return;
  beepedAt = performance.now();
  tones.forEach((frequency, index) => {
    const tone = new OscillatorNode(audio, { frequency, type: "triangle" });
    tone.connect(audio.destination);
    tone.start(audio.currentTime + 0.25 * index);
    tone.stop(audio.currentTime + 0.25 * (index + 1));
  });
}

// A browser lets a page make sound only once somebody has touched it.
for (const touch of ["click", "keydown"]) addEventListener(touch, () => audio.resume());
byId("sound").onclick = ({ target }) => target.className || localStorage.setItem("sound", wantsSound() ? "off" : "on");
byId("hush").onclick = () => (isHushed = true);
