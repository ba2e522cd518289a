// How well this post hears its neighbours, with the weakest first.

import { ago, button, byId, element, fill, note, number } from "./text.js";

const MOST_ROWS = 20;

export function showSignals({ radios, neighbours }) {
  const measured = neighbours.filter(({ link }) => link.signal).sort((a, b) => a.link.signal.rssi_dbm - b.link.signal.rssi_dbm);
  const row = ({ node, link: { signal, radio, loss } }) => {
    const figures = [[signal.rssi_dbm, "dBm"], [signal.snr_db, "dB"], [radios[radio].noise_dbm, "dBm"]];
    const cells = [
      button("link", "locate", node, String(node)),
      radios[radio].name,
      ...figures.map(([value, unit]) => (value == null ? "" : `${Math.round(value)} ${unit}`)),
      `${Math.round(100 * loss)}%`,
      note(ago(signal.measured_s_ago)),
    ];
    return element("tr", {}, ...cells.map((cell) => element("td", {}, cell)));
  };
  byId("signals-card").hidden = measured.length === 0;
  fill(byId("signals"), measured.slice(0, MOST_ROWS).map(row));
  byId("signals-note").textContent = measured.length > MOST_ROWS ? `${number(measured.length - MOST_ROWS)} more have a stronger signal.` : "";
}
