import { reasonOf } from "./api.js";
import { Paced } from "./paced.js";

/** @import { Api } from "./api.js" */
/** @import { Gap, GroupEvent, Range } from "./types.js" */

/** The longest range that a publisher answers. */
const PAGE_STEPS = 3600;
/** Most events depend on no older steps. */
const LOOKBACK_STEPS = 120;
/** Beyond this, the oldest are dropped. */
export const MAX_EVENTS = 1000;
const PAUSE_MS = 3000;

/** Every event of one view in an unbroken range of versions, which follows the one on show. */
export class EventLog {
  /** @type {GroupEvent[]} Newest first. */
  events = [];
  /** @type {Gap[]} The versions of the range of which nothing can be said, oldest first. */
  gaps = [];
  /** Both are 0 until something has been read. */
  from = 0;
  to = 0;
  problem = "";
  #api;
  #view;
  #step;
  #changed;
  #version = 0;
  /** The view's oldest result. */
  #first = 0;
  #wantsEarlier = false;
  #isReading = false;
  #loading = new Paced(() => this.#load(), PAUSE_MS);

  /**
   * @param {Pick<Api, "events">} api
   * @param {string} view
   * @param {number} step
   * @param {() => void} changed
   */
  constructor(api, view, step, changed) {
    this.#api = api;
    this.#view = view;
    this.#step = step;
    this.#changed = changed;
  }

  close() {
    this.#loading.stop();
  }

  /** Whether older events could be read. */
  get hasEarlier() {
    return this.from > this.#first && this.events.length < MAX_EVENTS;
  }

  /** Whether what has been read is of the time on show. */
  get isCurrent() {
    return !this.#isAway();
  }

  /**
   * @param {number} version
   * @param {Range} range
   * @param {GroupEvent[]} [own] That version's events, if the stream brought them.
   */
  follow(version, range, own) {
    if (own && this.to && version === this.to + this.#step && !this.#isReading) {
      [this.events, this.to] = [[...own].reverse().concat(this.events), version];
      this.#trim();
    }
    this.#first = Math.min(range.first ?? 0, version);
    // It may have been read before the first result was known.
    if (this.to && !range.deleted_before && this.from < this.#first && this.#first <= this.to) {
      [this.from, this.gaps] = [this.#first, clip(this.gaps, this.#first)];
    }
    if (range.deleted_before) this.#forgetBefore(range.first_detail ?? this.#first);
    if (version === this.#version && version <= this.to) return;
    const jumps = version !== this.#version;
    this.#version = version;
    if (jumps && this.#isAway()) this.#loading.now();
    else if (version > this.to) this.#loading.soon();
  }

  showEarlier() {
    this.#wantsEarlier = true;
    this.#loading.now();
  }

  get #pageSeconds() {
    return (PAGE_STEPS - 1) * this.#step;
  }

  #isAway() {
    return !this.to || this.#version < this.from || this.#version > this.to + this.#pageSeconds;
  }

  /**
   * Drops the events whose groups retention no longer lets us open.
   * @param {number} kept
   */
  #forgetBefore(kept) {
    // A group can break up long after its listing, and that says nothing of the events between.
    const isAlone = (/** @type {GroupEvent} */ { listed_at, version }) =>
      listed_at < kept && version - listed_at > LOOKBACK_STEPS * this.#step;
    if (this.events.some(isAlone)) this.events = this.events.filter((event) => !isAlone(event));
    const lost = this.events.find(({ listed_at }) => listed_at < kept);
    const to = Math.min(Math.max(kept - this.#step, lost?.version ?? 0), this.to);
    if (!this.to || to < this.from) return;
    if (lost) this.events = this.events.filter(({ version }) => version > to);
    const later = clip(this.gaps, to + this.#step);
    this.gaps = join([{ from: this.from, to, cause: "deleted" }], later, this.#step);
  }

  async #load() {
    this.#isReading = true;
    try {
      await this.#extend(this.#version);
      this.problem = "";
    } catch (error) {
      this.problem = reasonOf(error);
      this.#loading.soon();
    }
    this.#isReading = false;
    this.#trim();
    this.#changed();
  }

  #trim() {
    if (this.events.length <= MAX_EVENTS) return;
    const dropped = this.events[MAX_EVENTS].version;
    this.events = this.events.filter(({ version }) => version > dropped);
    this.from = dropped + this.#step;
    this.gaps = clip(this.gaps, this.from);
  }

  /** @param {number} version */
  async #extend(version) {
    if (this.#isAway()) {
      Object.assign(this, await this.#read(version - this.#pageSeconds, version));
    } else if (version > this.to) {
      const { events, gaps, to } = await this.#read(this.to + this.#step, version);
      this.events = [...events, ...this.events];
      [this.gaps, this.to] = [join(this.gaps, gaps, this.#step), to];
    }
    if (this.#wantsEarlier && this.hasEarlier) {
      const last = this.from - this.#step;
      const { events, gaps, from } = await this.#read(last - this.#pageSeconds, last);
      this.events = [...this.events, ...events];
      [this.gaps, this.from] = [join(gaps, this.gaps, this.#step), from];
    }
    this.#wantsEarlier = false;
  }

  /**
   * What a publisher has yet to hear of is left for the next time.
   * @param {number} earliest
   * @param {number} to
   */
  async #read(earliest, to) {
    const from = Math.min(Math.max(earliest, this.#first), to);
    const { events, gaps } = await this.#api.events(this.#view, from, to);
    const unheard = gaps.at(-1)?.cause === "not yet" ? gaps.pop() : undefined;
    return { events: events.reverse(), gaps, from, to: unheard ? unheard.from - this.#step : to };
  }
}

/**
 * @param {Gap[]} gaps
 * @param {number} from
 */
function clip(gaps, from) {
  return gaps.filter(({ to }) => to >= from).map((g) => ({ ...g, from: Math.max(g.from, from) }));
}

/**
 * @param {Gap[]} earlier
 * @param {Gap[]} later
 * @param {number} step
 */
function join(earlier, later, step) {
  const [last, next] = [earlier.at(-1), later[0]];
  if (!last || last.cause !== next?.cause || last.to + step < next.from) {
    return [...earlier, ...later];
  }
  return [...earlier.slice(0, -1), { ...last, to: next.to }, ...later.slice(1)];
}
