// One ordered stream of results, from whichever of two publishers is first.
//
// The computer's wall clock is never read. A publisher states the time after we ask for it, so
// that time plus all that has passed since we asked bounds the cluster's time from above.

import { originsOf } from "./api.js";

/** @import { Cluster, Heartbeat, Result, Skipped, Stale } from "./types.js" */

/**
 * @typedef {object} Link
 * @property {number} publisher
 * @property {WebSocket | null} socket
 * @property {number} dialed
 * @property {number} heard
 * @property {number} patience How long it may stay silent.
 * @property {number} probed
 * @property {boolean} probing
 * @property {boolean} hadResult
 * @property {string | null} stale The publisher's reason, while it says that it is stale.
 */

const LINKS = 2;
const LATE_MS = 2000;
const STALE_MARGIN_MS = 1000;
const MAX_SILENCE_MS = 3000;
const MAX_DIAL_MS = 24_000;
const MIN_REDIAL_MS = 1000;
const PROBE_PERIOD_MS = 5000;
const STALE_PATIENCE_MS = 5000;
const CHECK_PERIOD_MS = 200;
const OFFSETS_KEPT = 4;

export class Stream {
  /**
   * @param {Cluster} cluster
   * @param {string} view
   * @param {(message: Result | Skipped | Stale) => void} show Gets each version once, in order.
   */
  constructor(cluster, view, show) {
    this.cluster = cluster;
    this.view = view;
    this.show = show;
    this.origins = originsOf(cluster);
    this.covered = 0;
    this.lastResult = 0;
    this.staleReason = "";
    this.heard = this.trustedUntil = performance.now();
    this.freshUntil = this.heard + cluster.step * 1000 + STALE_MARGIN_MS;
    /** @type {number[]} Recent upper bounds on cluster time minus performance.now(). */
    this.offsets = [];
    this.links = this.origins.slice(0, LINKS).map((_, publisher) => this.dial(publisher));
    this.timer = setInterval(() => this.check(), CHECK_PERIOD_MS);
  }

  close() {
    clearInterval(this.timer);
    this.links.forEach(hangUp);
  }

  /**
   * @param {number} publisher
   * @param {number} patience
   * @returns {Link}
   */
  dial(publisher, patience = MAX_SILENCE_MS) {
    const url = new URL("/v1/stream", this.origins[publisher].replace(/^http/, "ws"));
    url.searchParams.set("view", this.view);
    if (this.covered) url.searchParams.set("after", String(this.covered));
    const { ticket } = this.cluster;
    const socket = new WebSocket(url, ticket ? ["comove", `ticket.${ticket}`] : []);
    const now = performance.now();
    /** @type {Link} */
    const link = {
      publisher,
      socket,
      dialed: now,
      heard: now,
      patience,
      probed: -Infinity,
      probing: false,
      hadResult: false,
      stale: null,
    };
    socket.onopen = () => probe(link);
    socket.onmessage = (event) => this.receive(link, JSON.parse(event.data));
    socket.onclose = () => hangUp(link);
    return link;
  }

  /**
   * @param {Link} link
   * @param {Result | Skipped | Stale | Heartbeat} message
   */
  receive(link, message) {
    this.heard = link.heard = performance.now();
    link.patience = MAX_SILENCE_MS;
    if (message.type === "result") {
      link.hadResult = true;
      link.stale = null;
      if (message.version > this.covered) this.takeResult(link, message);
    } else if (message.type === "skipped") {
      this.skipTo(message.to, message.reason);
    } else if (message.type === "stale") {
      link.stale = message.reason;
      this.lastResult ||= message.last_version;
    } else if (message.time_ms && link.probing) {
      link.probing = false;
      this.offsets = [message.time_ms - link.probed, ...this.offsets].slice(0, OFFSETS_KEPT);
    }
  }

  /**
   * @param {Link} link
   * @param {Result} result
   */
  takeResult(link, result) {
    this.skipTo(result.version - this.cluster.step, "changed publisher");
    const now = performance.now();
    const age = this.offsets.length
      ? Math.max(result.age_ms, now + Math.min(...this.offsets) - result.version * 1000)
      : result.age_ms + now - link.dialed;
    const inTransit = age - result.age_ms;
    this.freshUntil = now - inTransit + this.cluster.step * 1000 + STALE_MARGIN_MS;
    this.trustedUntil = now + LATE_MS;
    this.covered = this.lastResult = result.version;
    this.staleReason = "";
    this.show({ ...result, age_ms: Math.ceil(age), late: age > LATE_MS });
  }

  /**
   * @param {number} to
   * @param {string} reason
   */
  skipTo(to, reason) {
    if (!this.covered || to <= this.covered) return;
    this.show({ type: "skipped", from: this.covered + this.cluster.step, to, reason });
    this.covered = to;
  }

  check() {
    const now = performance.now();
    const alive = this.links.filter(
      (link) => link.socket?.readyState === WebSocket.OPEN && now - link.heard <= MAX_SILENCE_MS,
    );
    const told = alive.find((link) => link.stale)?.stale;
    const refused = told && alive.every((link) => link.stale) && now > this.trustedUntil;
    if (refused || now > this.freshUntil || now - this.heard > MAX_SILENCE_MS) {
      const reason = told ?? (alive.length ? "no new version" : "no publisher");
      if (reason !== this.staleReason) {
        this.staleReason = reason;
        this.show({ type: "stale", last_version: this.lastResult, reason });
      }
    }
    this.links.forEach((link, index) => {
      this.links[index] = this.tend(link, now);
    });
  }

  /**
   * @param {Link} link
   * @param {number} now
   * @returns {Link} The link, or one to the next publisher in its place.
   */
  tend(link, now) {
    const hasSpare = this.origins.length > this.links.length;
    const giveUp = link.stale && (link.hadResult || now - link.dialed > STALE_PATIENCE_MS);
    const silent = now - link.heard > link.patience;
    if (link.socket && !silent && !(hasSpare && giveUp)) {
      probe(link);
      return link;
    }
    hangUp(link);
    if (now - link.dialed < MIN_REDIAL_MS) return link;
    let next = link.publisher;
    do {
      next = (next + 1) % this.origins.length;
    } while (this.links.some((other) => other !== link && other.publisher === next));
    // A crowd whose handshakes queue for longer than the limit must not give up for ever.
    const timedOut = silent && link.heard === link.dialed;
    return this.dial(next, timedOut ? Math.min(2 * link.patience, MAX_DIAL_MS) : MAX_SILENCE_MS);
  }
}

/** @param {Link} link */
function probe(link) {
  const now = performance.now();
  if (link.socket?.readyState !== WebSocket.OPEN) return;
  if (link.probing || now - link.probed < PROBE_PERIOD_MS) return;
  link.probed = now;
  link.probing = true;
  link.socket.send("time");
}

/** @param {Link} link */
function hangUp(link) {
  if (!link.socket) return;
  link.socket.onmessage = null;
  link.socket.close();
  link.socket = null;
}
