import { NOT_FOUND, isRefusal, reasonOf } from "./api.js";
import { Paced } from "./paced.js";

/** @import { Result } from "./types.js" */

/** A live answer stands for this many later versions, by which time another should have come. */
const MAX_AGE_STEPS = 10;

/**
 * A question that is asked again as results come. In history its answer is always of the version on
 * show. Live, it may be of a slightly earlier one.
 * @template Subject, Answer
 */
export class Inquiry {
  /** @type {{result: Result, answer?: Answer, cause?: string, reason?: string} | null} */
  #outcome = null;
  /** Why the last attempt failed, or "". */
  problem = "";
  /** @type {{result: Result, subject: Subject} | null} */
  #wanted = null;
  /** What was asked under another key is no longer wanted. */
  #key = "";
  #ask;
  #changed;
  #loading;

  /**
   * @param {(result: Result, subject: Subject) => Promise<Answer>} ask
   * @param {number} pauseMs
   * @param {() => void} changed
   */
  constructor(ask, pauseMs, changed) {
    this.#ask = ask;
    this.#changed = changed;
    this.#loading = new Paced(() => this.#load(), pauseMs);
  }

  /** The result that was asked about, with the answer or the cause of there being none. */
  get outcome() {
    if (!this.#outcome || !this.#wanted) return null;
    const { version, step } = this.#wanted.result;
    return version - this.#outcome.result.version <= MAX_AGE_STEPS * step ? this.#outcome : null;
  }

  /**
   * @param {Result | undefined} result Without one, nothing is asked or known.
   * @param {boolean} history
   * @param {Subject} subject
   */
  follow(result, history, subject) {
    const key = JSON.stringify([result?.view, history && result?.version, subject]);
    const isNew = key !== this.#key;
    if (!isNew && result === this.#wanted?.result) return;
    if (isNew) [this.#key, this.#outcome, this.problem] = [key, null, ""];
    this.#wanted = result ? { result, subject } : null;
    if (!result) return;
    if (isNew) this.#loading.now();
    else this.#loading.soon();
  }

  /** Asks again, as the answer may have changed with no new result. */
  renew() {
    this.#loading.soon();
  }

  close() {
    this.#loading.stop();
  }

  async #load() {
    if (!this.#wanted) return;
    const [key, { result, subject }] = [this.#key, this.#wanted];
    try {
      const found = await this.#ask(result, subject).then((answer) => ({ answer }), causeOf);
      if (key !== this.#key) return;
      [this.#outcome, this.problem] = [{ result, ...found }, ""];
    } catch (error) {
      if (key !== this.#key) return;
      this.problem = reasonOf(error);
      this.#loading.soon();
    }
    this.#changed();
  }
}

/** @param {unknown} error Thrown again if asking again could help. */
function causeOf(error) {
  if (!isRefusal(error, NOT_FOUND) || error.code === "not yet") throw error;
  return { cause: error.code, reason: error.message };
}
