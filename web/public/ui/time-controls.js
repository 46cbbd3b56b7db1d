import { inputTime, parseInputTime, setZone } from "../model/format.js";
import { MAX_VERSION } from "../model/place.js";
import { byId } from "./dom.js";
import { store, stored } from "./storage.js";

/**
 * @typedef {object} Moves
 * @property {(steps: number) => void} step
 * @property {(version: number) => void} jump
 * @property {() => void} goLive
 * @property {() => void} rezoned Told when the zone of all times has changed.
 */

const ZONE_KEY = "comove-zone";

/** The buttons that step through history, the box that takes a time, and the choice of zone. */
export class TimeControls {
  #input = /** @type {HTMLInputElement} */ (byId("time"));
  #edited = false;

  /** @param {Moves} moves */
  constructor({ step, jump, goLive, rezoned }) {
    offerZones(rezoned);
    for (const button of byId("travel").querySelectorAll("button")) {
      const { steps } = button.dataset;
      if (steps) button.onclick = () => step(Number(steps));
    }
    byId("go-live").onclick = goLive;
    const go = () => {
      const version = parseInputTime(this.#input.value);
      if (this.#edited && version >= 0) jump(Math.min(version, MAX_VERSION));
      this.#edited = false;
    };
    // Not on each change, since a time that is half typed is a time too.
    this.#input.oninput = () => (this.#edited = true);
    this.#input.onblur = go;
    this.#input.onkeydown = ({ key }) => {
      if (key === "Escape") this.#edited = false;
      if (key === "Enter" || key === "Escape") this.#input.blur();
    };
  }

  focus() {
    this.#input.focus();
  }

  /** @param {number | undefined} version */
  show(version) {
    if (document.activeElement === this.#input) return;
    this.#input.value = version === undefined ? "" : inputTime(version);
  }
}

const zones = () => new Set(["UTC", ...Intl.supportedValuesOf("timeZone")]);

/** Returns the zone that the user has chosen, or "". */
export function restoreZone() {
  const chosen = stored(ZONE_KEY) ?? "";
  const name = zones().has(chosen) ? chosen : "";
  setZone(name);
  return name;
}

/** @param {() => void} rezoned */
function offerZones(rezoned) {
  const select = /** @type {HTMLSelectElement} */ (byId("time-zone"));
  for (const name of zones()) {
    select.add(new Option(name.replaceAll("_", " "), name));
  }
  select.value = restoreZone();
  select.onchange = () => {
    store(ZONE_KEY, select.value);
    setZone(select.value);
    rezoned();
  };
}
