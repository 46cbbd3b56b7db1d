import { Sizes } from "../model/sizes.js";
import { Paced } from "./paced.js";
import { Stream } from "./stream.js";

/** @import { Api } from "./api.js" */
/** @import { Cluster, Result, Skipped, Stale } from "./types.js" */
/** @import { Scene } from "../model/status.js" */

/** A notice outlasts its cause by this long, so that it can be read and does not blink. */
const NOTICE_MS = 30_000;
const BACKFILL_PAUSE_MS = 5000;

/** One view as it is now. */
export class Live {
  /** @type {Scene} */
  scene = { sizes: new Sizes() };
  #api;
  #changed;
  #stream;
  #backfill = new Paced(() => this.#loadSizes(), BACKFILL_PAUSE_MS);
  #sizesHaveGap = true;
  #skippedAt = 0;
  #unsearchedAt = -Infinity;

  /**
   * @param {Api} api
   * @param {Cluster} cluster
   * @param {string} view
   * @param {() => void} changed
   */
  constructor(api, cluster, view, changed) {
    this.view = view;
    this.#api = api;
    this.#changed = changed;
    this.#stream = new Stream(cluster, view, (message) => this.#take(message));
  }

  close() {
    this.#stream.close();
  }

  /** @param {Result | Skipped | Stale} message */
  #take(message) {
    const { scene } = this;
    const now = performance.now();
    if (message.type === "result") {
      scene.joined = !scene.result;
      scene.result = message;
      scene.stale = undefined;
      scene.sizes.advance(message);
      if (message.searchers === 0) this.#unsearchedAt = now;
      scene.unsearched = now - this.#unsearchedAt <= NOTICE_MS;
      if (now - this.#skippedAt > NOTICE_MS) scene.skipped = undefined;
      if (this.#sizesHaveGap) this.#backfill.soon();
    } else if (message.type === "skipped") {
      scene.skipped = message;
      this.#skippedAt = now;
      this.#sizesHaveGap = true;
    } else {
      scene.stale = message;
    }
    this.#changed();
  }

  async #loadSizes() {
    const { result, sizes } = this.scene;
    if (!result || !this.#sizesHaveGap) return;
    this.#sizesHaveGap = false;
    try {
      sizes.fill(await this.#api.sizes(this.view, result.version));
      this.#changed();
    } catch {
      this.#sizesHaveGap = true; // The next result tries again.
    }
  }
}
