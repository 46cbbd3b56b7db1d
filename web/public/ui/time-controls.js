import { inputTime } from "../model/format.js";
import { MAX_VERSION } from "../model/place.js";
import { byId } from "./dom.js";

/**
 * @typedef {object} Moves
 * @property {(steps: number) => void} step
 * @property {(version: number) => void} jump
 * @property {() => void} goLive
 */

/** The buttons that step through history, and the box that takes a time. */
export class TimeControls {
  #input = /** @type {HTMLInputElement} */ (byId("time"));
  #edited = false;

  /** @param {Moves} moves */
  constructor({ step, jump, goLive }) {
    for (const button of byId("travel").querySelectorAll("button")) {
      const { steps } = button.dataset;
      if (steps) button.onclick = () => step(Number(steps));
    }
    byId("go-live").onclick = goLive;
    const go = () => {
      const version = Math.floor(new Date(this.#input.value).getTime() / 1000);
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
    if (version && document.activeElement !== this.#input) this.#input.value = inputTime(version);
  }
}
