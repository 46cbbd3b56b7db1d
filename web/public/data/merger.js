// Turns the messages of several links to publishers into one stream that covers each version once,
// in order. It has no sockets and no clock: every call is given the time, in milliseconds.
//
// The computer's wall clock plays no part. A publisher states the time after we ask for it, so
// that time plus all that has passed since we asked bounds the cluster's time from above.

/** @import { Graph, Heartbeat, Result, Skipped, Stale } from "./types.js" */

/**
 * @typedef {object} Link
 * @property {boolean} open It has brought a message, and has not closed since.
 * @property {boolean} startsAnywhere It was dialled with no `after`, and has had no result.
 * @property {boolean} missesGraphs
 * @property {number} dialed
 * @property {number} heard
 * @property {number} patience How long it may stay silent.
 * @property {number} probed
 * @property {boolean} probing
 * @property {number} newest The version of its last result, or 0.
 * @property {number} graphed The version of its last graph. They come in order.
 * @property {string | null} stale The publisher's reason, while it says that it is stale.
 * @property {number} staleSince
 * @property {number} currentSince When it brought its first message, or was last stale.
 */

const LATE_MS = 2000;
const STALE_MARGIN_MS = 1000;
const HEARTBEAT_PERIOD_MS = 1500;
const MAX_SILENCE_MS = 2 * HEARTBEAT_PERIOD_MS;
const MAX_DIAL_MS = 24_000;
const PROBE_PERIOD_MS = 5000;
/** A late version makes all publishers stale, and screens that left them would get it later still. */
const STALE_PATIENCE_MS = 5000;
const OFFSETS_KEPT = 4;
/** No publisher keeps more results. */
const MAX_AWAITED = 64;

export class Merger {
  /** The last version shown or skipped, which a new connection passes as `after`. */
  covered = 0;
  #step;
  /** @type {Link[]} */
  #links = [];
  #lastResult = 0;
  /**
   * The results that were shown without their graphs, and the graphs that await earlier ones.
   * @type {Map<number, Graph | null>}
   */
  #awaited = new Map();
  #staleReason = "";
  #heard;
  #trustedUntil;
  #freshUntil;
  /** Until then, newer results are taken to be waiting on their way to us. */
  #heldUntil = 0;
  /** @type {number[]} Recent upper bounds on the cluster's time less ours. */
  #offsets = [];

  /**
   * @param {number} step
   * @param {number} now
   */
  constructor(step, now) {
    this.#step = step;
    this.#heard = this.#trustedUntil = now;
    this.#freshUntil = now + step * 1000 + STALE_MARGIN_MS;
  }

  /** What a new connection passes as `graphs_after`, or null if no graph is awaited. */
  get graphsCovered() {
    return this.#awaited.size > 0 ? Math.min(...this.#awaited.keys()) - this.#step : null;
  }

  /**
   * @param {number} index
   * @param {number} now
   */
  dialing(index, now) {
    // A crowd whose handshakes queue for longer than the limit must not give up for ever.
    const last = this.#links[index];
    const timedOut = last && last.heard === last.dialed && this.isSilent(index, now);
    this.#links[index] = {
      open: false,
      startsAnywhere: !this.covered,
      missesGraphs: false,
      dialed: now,
      heard: now,
      patience: timedOut ? Math.min(2 * last.patience, MAX_DIAL_MS) : MAX_SILENCE_MS,
      probed: -Infinity,
      probing: false,
      newest: 0,
      graphed: 0,
      stale: null,
      staleSince: now,
      currentSince: now,
    };
  }

  /** @param {number} index */
  closed(index) {
    this.#links[index].open = false;
  }

  /**
   * @param {number} index
   * @param {Result | Graph | Skipped | Stale | Heartbeat} message
   * @param {number} now
   * @returns {(Result | Graph | Skipped | Stale)[]} What to show now.
   */
  receive(index, message, now) {
    const link = this.#links[index];
    this.#heard = link.heard = now;
    if (!link.open || link.stale !== null) link.currentSince = now;
    link.open = true;
    link.patience = MAX_SILENCE_MS;
    /** @type {(Result | Graph | Skipped)[]} */
    let shown = [];
    if (message.type === "result") {
      link.missesGraphs ||=
        link.startsAnywhere && Math.min(...this.#awaited.keys()) < message.version;
      link.startsAnywhere = false;
      link.newest = message.version;
      link.stale = null;
      if (message.version > this.covered) shown = this.#take(link, message, now);
    } else if (message.type === "graph") {
      link.graphed = message.version;
      const isAwaited = !message.not_kept && this.#awaited.has(message.version);
      if (isAwaited) this.#awaited.set(message.version, message);
    } else if (message.type === "skipped") {
      const before = this.#skipTo(message.from - this.#step, "changed publisher");
      shown = [...before, ...this.#skipTo(message.to, message.reason)];
    } else if (message.type === "stale") {
      if (link.stale === null) link.staleSince = now;
      link.stale = message.reason;
    } else if (message.time_ms && link.probing) {
      link.probing = false;
      this.#offsets = [message.time_ms - link.probed, ...this.#offsets].slice(0, OFFSETS_KEPT);
    }
    return [...this.#releaseGraphs(link, now), ...shown, ...this.check(now)];
  }

  /**
   * Call several times a second.
   * @param {number} now
   * @returns {Stale[]} One when the screen goes stale, and when the reason changes.
   */
  check(now) {
    const alive = this.#alive(now);
    const reasons = alive.flatMap((link) => link.stale ?? []);
    // A publisher that has a quorum knows more than one that has none.
    const told = reasons.find((reason) => reason !== "no quorum") ?? reasons[0];
    const refused = told && reasons.length === alive.length && now >= this.#trustedUntil;
    const silent = now - this.#heard > MAX_SILENCE_MS;
    // Links come and go while we are stale, so our own guess at the reason is not repeated.
    const isDue = this.#staleReason ? told || silent : refused || silent || now > this.#freshUntil;
    const guess = alive.length > 0 ? "no new version" : "no publisher";
    const reason = told ?? (now < this.#heldUntil ? "held up" : guess);
    if (!isDue || reason === this.#staleReason) return [];
    this.#staleReason = reason;
    return [{ type: "stale", last_version: this.#lastResult, reason }];
  }

  /**
   * With a long step, an outage can end well before the next result would say so.
   * @param {number} newest The newest version, as a publisher has just given it.
   * @param {number} now
   * @returns {boolean} Whether the stream was stale, and its last result is now current again.
   */
  resumes(newest, now) {
    if (!this.#staleReason || newest !== this.#lastResult || now > this.#freshUntil) return false;
    const serves = (/** @type {Link} */ { open, stale, dialed, heard }) =>
      open && !stale && now - heard <= MAX_SILENCE_MS && heard - dialed > STALE_MARGIN_MS;
    if (!this.#links.some(serves)) return false;
    this.#staleReason = "";
    return true;
  }

  /**
   * Whether the link has begun after a result whose graph is awaited, and must be dialled anew.
   * @param {number} index
   */
  missesGraphs(index) {
    return this.#links[index].missesGraphs;
  }

  /** @param {number} index */
  saysStale(index) {
    return this.#links[index].stale !== null;
  }

  /**
   * Whether to ask this link for the time. The caller must do so if it says yes.
   * @param {number} index
   * @param {number} now
   */
  takeProbe(index, now) {
    const link = this.#links[index];
    if (link.probing || now - link.probed < PROBE_PERIOD_MS) return false;
    link.probed = now;
    return (link.probing = true);
  }

  /**
   * @param {number} index
   * @param {number} now
   */
  isSilent(index, now) {
    return now - this.#links[index].heard > this.#links[index].patience;
  }

  /**
   * Whether to leave the link's publisher: that takes another link which does better, so a
   * screen keeps its links through the night. Only the last link goes to look for the log.
   * @param {number} index
   * @param {number} now
   */
  shouldMove(index, now) {
    const { stale, staleSince, newest } = this.#links[index];
    if (stale === null || stale === "no quotes" || stale === "no graph") return false;
    const hasLostLog = stale === "no quorum" && newest > 0;
    if (!hasLostLog && now - staleSince <= STALE_PATIENCE_MS) return false;
    if (stale === "no quorum" && index === this.#links.length - 1) return true;
    // As results stop or return, one publisher is always a little ahead of the other.
    const doesBetter = (/** @type {Link} */ other) =>
      other.open &&
      other.stale === null &&
      ((hasLostLog && other.newest > newest) ||
        now - Math.max(other.currentSince, staleSince) > STALE_MARGIN_MS);
    return this.#links.some(doesBetter);
  }

  /**
   * Whether the link can follow a publisher's advice now: all others are serving meanwhile.
   * @param {number} index
   * @param {number} now
   */
  mayLeave(index, now) {
    const others = this.#links.filter((_, other) => other !== index);
    const since = now - HEARTBEAT_PERIOD_MS;
    return others.every(({ open, stale, heard }) => open && !stale && heard >= since);
  }

  /**
   * @param {Link} link
   * @param {Result} result
   * @param {number} now
   */
  #take(link, result, now) {
    const skipped = this.#skipTo(result.version - this.#step, "changed publisher");
    const age = this.#offsets.length
      ? Math.max(result.age_ms, now + Math.min(...this.#offsets) - result.version * 1000)
      : result.age_ms + now - link.dialed;
    const inTransit = age - result.age_ms;
    this.#freshUntil = now - inTransit + this.#step * 1000 + STALE_MARGIN_MS;
    this.#trustedUntil = now + LATE_MS;
    this.#heldUntil = inTransit > STALE_MARGIN_MS ? now + MAX_SILENCE_MS : now;
    this.covered = this.#lastResult = result.version;
    this.#staleReason = "";
    if (result.graph_pending) this.#awaited.set(result.version, null);
    return [...skipped, { ...result, age_ms: Math.ceil(age), late: age > LATE_MS }];
  }

  /** @param {number} now */
  #alive(now) {
    return this.#links.filter((link) => link.open && now - link.heard <= MAX_SILENCE_MS);
  }

  /**
   * Gives up on those that every current publisher has passed over, or without any, the one heard.
   * @param {Link} heard
   * @param {number} now
   */
  #releaseGraphs(heard, now) {
    const current = this.#alive(now).flatMap((link) => (link.stale ? [] : link.graphed));
    const passed = current.length > 0 ? Math.min(...current) : heard.graphed;
    /** @type {Graph[]} */
    const shown = [];
    for (const [version, graph] of this.#awaited) {
      if (!graph && version > passed && this.#awaited.size <= MAX_AWAITED) break;
      shown.push(graph ?? { type: "graph", version, not_kept: true });
      this.#awaited.delete(version);
    }
    return shown;
  }

  /**
   * @param {number} to
   * @param {string} reason
   * @returns {Skipped[]}
   */
  #skipTo(to, reason) {
    if (!this.covered || to <= this.covered) return [];
    const from = this.covered + this.#step;
    this.covered = to;
    return [{ type: "skipped", from, to, reason }];
  }
}
