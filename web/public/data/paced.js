/**
 * Runs a task when asked, one run at a time and with a pause after each. Requests that come
 * meanwhile make one further run, so a slow publisher never has a queue of ours.
 */
export class Paced {
  #task;
  #pauseMs;
  #running = false;
  #wanted = false;
  #urgent = false;
  #stopped = false;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #pause;

  /**
   * @param {() => Promise<void>} task Deals with its own failures.
   * @param {number} pauseMs
   */
  constructor(task, pauseMs) {
    this.#task = task;
    this.#pauseMs = pauseMs;
  }

  /** Runs the task once the pause is over. */
  soon() {
    this.#wanted = true;
    this.#proceed();
  }

  /** Runs the task without waiting for the pause. */
  now() {
    this.#urgent = true;
    this.soon();
  }

  /** No run starts after this. */
  stop() {
    this.#stopped = true;
  }

  async #proceed() {
    if (this.#stopped) return;
    if (!this.#wanted || this.#running || (this.#pause && !this.#urgent)) return;
    clearTimeout(this.#pause);
    this.#wanted = this.#urgent = false;
    this.#running = true;
    try {
      await this.#task();
    } finally {
      this.#running = false;
      this.#pause = setTimeout(() => {
        this.#pause = undefined;
        this.#proceed();
      }, this.#pauseMs);
      this.#proceed();
    }
  }
}
