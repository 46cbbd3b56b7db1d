import { NOT_FOUND, isRefusal } from "./api.js";
import { Paced } from "./paced.js";

/** @import { Api } from "./api.js" */

const PAUSE_MS = 4000;

/** Learns that other users' list views are no longer shared. A stream tells only of its own. */
export class ShareWatch {
  #checking = new Paced(() => this.#check(), PAUSE_MS);
  #api;
  #held;
  #checked;

  /**
   * @param {Pick<Api, "view">} api
   * @param {() => string[]} held The ids of those that the page has something of.
   * @param {(withdrawn: string[]) => void} checked Not called before this returns.
   */
  constructor(api, held, checked) {
    this.#api = api;
    this.#held = held;
    this.#checked = checked;
    setTimeout(() => this.#checking.soon(), PAUSE_MS);
  }

  close() {
    this.#checking.stop();
    this.#checked = () => {};
  }

  async #check() {
    this.#checking.soon();
    const ifWithdrawn = (/** @type {string} */ id) =>
      this.#api.view(id).then(
        () => [],
        (error) => (isRefusal(error, NOT_FOUND) ? [id] : []),
      );
    const withdrawn = await Promise.all([...new Set(this.#held())].map(ifWithdrawn));
    this.#checked(withdrawn.flat());
  }
}
