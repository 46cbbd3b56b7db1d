import { Sizes } from "../model/sizes.js";
import { reasonOf } from "./api.js";
import { Paced } from "./paced.js";

/** @import { Api } from "./api.js" */
/** @import { Scene } from "../model/status.js" */

const RETRY_MS = 2000;

/** One view as it was. What is on show stays until its successor has arrived whole. */
export class Past {
  /** The version asked for last, and once it is found, the version found. */
  version = 0;
  /** @type {"earlier" | "later"} */
  #side = "earlier";
  #api;
  #view;
  #changed;
  #loading = new Paced(() => this.#load(), RETRY_MS);
  #closed = false;

  /**
   * @param {Api} api
   * @param {string} view
   * @param {Scene | undefined} before What to show meanwhile.
   * @param {() => void} changed
   */
  constructor(api, view, before, changed) {
    this.#api = api;
    this.#view = view;
    this.#changed = changed;
    /** @type {Scene} */
    this.scene = { history: true, result: before?.result, sizes: before?.sizes ?? new Sizes() };
  }

  close() {
    this.#closed = true;
  }

  /**
   * @param {number} version
   * @param {"earlier" | "later"} side Where to look first if that version has no result.
   */
  seek(version, side) {
    this.version = version;
    this.#side = side;
    this.#loading.now();
  }

  async #load() {
    if (this.#closed) return;
    const asked = this.version;
    const otherSide = this.#side === "earlier" ? "later" : "earlier";
    const sizes = new Sizes();
    try {
      const result =
        (await this.#api.result(this.#view, asked, this.#side)) ??
        (await this.#api.result(this.#view, asked, otherSide));
      if (result) {
        sizes.advance(result);
        sizes.fill(await this.#api.sizes(this.#view, result.version));
        if (this.version === asked) this.version = result.version;
        this.scene = { history: true, result, asked, sizes };
      } else {
        this.scene = { history: true, sizes, problem: "The log holds no result of this view." };
      }
    } catch (error) {
      this.scene = { history: true, sizes, problem: `${reasonOf(error)}; trying again.` };
      this.#loading.soon();
    }
    this.#changed();
  }
}
