import { MAX_VERSION } from "../model/place.js";
import { SIZE_STEPS, Sizes } from "../model/sizes.js";
import { reasonOf } from "./api.js";
import { Paced } from "./paced.js";

/** @import { Api } from "./api.js" */
/** @import { Scene } from "../model/status.js" */

/** @typedef {"earlier" | "later" | undefined} Side Where to look if a version has no result. */

/** @typedef {{from: number, count: number, step: number}} Walk Over so many results, or back. */

const RETRY_MS = 2000;
/** So that stepping does not blink, what is on show may stay this long while the next is read. */
export const LINGER_MS = 200;

/** One view as it was. */
export class Past {
  /** The version asked for last, and once it is found, the version found. */
  version = 0;
  /** @type {Scene} */
  scene = { history: true, sizes: new Sizes() };
  /** @type {{version: number, side: Side, between?: number, walk?: Walk}} */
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
   * @param {number} [between] The time that was asked for, if it is not the version's.
   */
  seek(version, side, meanwhile, between) {
    this.version = version;
    this.#wanted = { version, side, between };
    const blank = { history: true, pending: version, sizes: new Sizes() };
    clearTimeout(this.#lingering);
    this.scene = blank;
    if (meanwhile) {
      this.scene = { ...blank, result: meanwhile.result, sizes: meanwhile.sizes };
      this.#lingering = setTimeout(() => this.#show(blank), LINGER_MS);
    }
    this.#loading.now();
  }

  /** The walk that is still under way, if any. */
  get walking() {
    return this.scene.pending === undefined ? undefined : this.#wanted.walk;
  }

  /** @param {Walk} walk It corrects the version being sought, which took no account of gaps. */
  walk(walk) {
    this.#wanted = { ...this.#wanted, walk };
    this.#loading.now();
  }

  async #load() {
    const wanted = this.#wanted;
    const sizes = new Sizes();
    /** @type {Scene} */
    let scene;
    try {
      const version = wanted.walk ? await this.#endOf(wanted.walk) : wanted.version;
      const { result, cause } = await this.#find(version, wanted.side);
      if (!result && cause === "not yet") this.#loading.soon();
      if (result) {
        sizes.advance(result);
        sizes.fill(await this.#api.sizes(this.#view, result.version));
      }
      const missing = cause === undefined ? undefined : { version, cause };
      scene = { history: true, result, missing, sizes, between: wanted.between };
    } catch (error) {
      scene = { history: true, sizes, problem: `Not read: ${reasonOf(error)}. Trying again.` };
      this.#loading.soon();
    }
    if (wanted !== this.#wanted) return;
    this.version = scene.result?.version ?? wanted.version;
    this.#show(scene);
  }

  /**
   * @param {Walk} walk
   * @returns {Promise<number>} If the results end sooner, the version just beyond them.
   */
  async #endOf({ from, count, step }) {
    const way = Math.sign(count);
    let [at, left] = [from, Math.abs(count)];
    while (left > 0) {
      const next = Math.min(Math.max(at + way * step, 0), MAX_VERSION);
      const { result } = await this.#api.result(this.#view, next, way < 0 ? "earlier" : "later");
      if (!result || result.version === at) return next;
      const { version: first } = result;
      const last = way < 0 ? first : Math.min(first + (SIZE_STEPS - 1) * step, MAX_VERSION);
      const beyond = (await this.#api.sizes(this.#view, last))
        .map(({ version }) => version)
        .filter((version) => way * (version - first) > 0);
      const passed = [first, ...beyond.sort((a, b) => way * (a - b))].slice(0, left);
      [at, left] = [passed[passed.length - 1], left - passed.length];
    }
    return at;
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
