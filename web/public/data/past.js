import { Sizes } from "../model/sizes.js";
import { reasonOf } from "./api.js";
import { Paced } from "./paced.js";

/** @import { Api } from "./api.js" */
/** @import { Scene } from "../model/status.js" */

/** @typedef {"earlier" | "later" | undefined} Side Where to look if a version has no result. */

const RETRY_MS = 2000;
/** So that stepping does not blink, what is on show may stay this long while the next is read. */
export const LINGER_MS = 200;

/** One view as it was. */
export class Past {
  /** The version asked for last, and once it is found, the version found. */
  version = 0;
  /** @type {Scene} */
  scene = { history: true, sizes: new Sizes() };
  /** @type {{version: number, side: Side}} */
  #wanted = { version: 0, side: undefined };
  #api;
  #view;
  #changed;
  #loading = new Paced(() => this.#load(), RETRY_MS);
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #lingering;

  /**
   * @param {Pick<Api, "result" | "sizes">} api
   * @param {string} view
   * @param {() => void} changed
   */
  constructor(api, view, changed) {
    this.#api = api;
    this.#view = view;
    this.#changed = changed;
  }

  close() {
    this.#loading.stop();
    clearTimeout(this.#lingering);
  }

  /**
   * @param {number} version
   * @param {Side} side Without one, no other version is shown in this one's place.
   * @param {Scene} [meanwhile] What may linger.
   */
  seek(version, side, meanwhile) {
    this.version = version;
    this.#wanted = { version, side };
    const blank = { history: true, pending: version, sizes: new Sizes() };
    clearTimeout(this.#lingering);
    this.scene = blank;
    if (meanwhile) {
      this.scene = { ...blank, result: meanwhile.result, sizes: meanwhile.sizes };
      this.#lingering = setTimeout(() => this.#show(blank), LINGER_MS);
    }
    this.#loading.now();
  }

  async #load() {
    const wanted = this.#wanted;
    const sizes = new Sizes();
    /** @type {Scene} */
    let scene;
    try {
      const { result, cause } = await this.#find(wanted.version, wanted.side);
      if (result) {
        sizes.advance(result);
        sizes.fill(await this.#api.sizes(this.#view, result.version));
      }
      const missing = cause === undefined ? undefined : { version: wanted.version, cause };
      scene = { history: true, result, missing, sizes };
    } catch (error) {
      scene = { history: true, sizes, problem: `Not read: ${reasonOf(error)}. Trying again.` };
      this.#loading.soon();
    }
    if (wanted !== this.#wanted) return;
    this.version = scene.result?.version ?? wanted.version;
    this.#show(scene);
  }

  /**
   * @param {number} version
   * @param {Side} side
   */
  async #find(version, side) {
    const exact = await this.#api.result(this.#view, version);
    if (exact.result || !side) return exact;
    const otherSide = side === "earlier" ? "later" : "earlier";
    const result =
      (await this.#api.result(this.#view, version, side)).result ??
      (await this.#api.result(this.#view, version, otherSide)).result;
    return { result, cause: exact.cause };
  }

  /** @param {Scene} scene */
  #show(scene) {
    clearTimeout(this.#lingering);
    this.scene = scene;
    this.#changed();
  }
}
