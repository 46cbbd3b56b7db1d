// Keeps WebSockets open to two publishers, and gives what they bring to a Merger.

import { originsOf, secretOf } from "./api.js";
import { steadyNow } from "./clock.js";
import { expand } from "./lean.js";
import { Merger } from "./merger.js";
import { advisedPublisher, nextPublisher, placesOf, secondPublisher, zonesOf } from "./rotation.js";

/** @import { Cluster, Heartbeat, Move, Range, Result, StreamMessage } from "./types.js" */

/**
 * @typedef {object} Connection
 * @property {number} publisher
 * @property {number} failures The attempts in a row that have brought nothing, with this one.
 * @property {WebSocket | null} socket
 * @property {number} redialAt The soonest that the link is dialled again.
 * @property {Result} [last] The last result that it brought, which the next may be an edit of.
 */

/** The real time is up to half as long again, so that a crowd does not come back in waves. */
const MIN_REDIAL_MS = 1000;
const CHECK_PERIOD_MS = 200;
/** It asks for the time, and says that we take advice to move. */
const PROBE = "time, moves";

export class Stream {
  #cluster;
  #view;
  #show;
  #origins;
  #merger;
  /** @type {Connection[]} By the merger's numbers for its links. */
  #connections;
  #timer = setInterval(() => this.#check(), CHECK_PERIOD_MS);

  /**
   * @param {Cluster} cluster
   * @param {string} view
   * @param {(message: StreamMessage) => void} show Gets each version once, in order.
   * @param {number} after The version to go on from, or 0 to start with the newest.
   */
  constructor(cluster, view, show, after) {
    this.#cluster = cluster;
    this.#view = view;
    this.#show = show;
    this.#origins = originsOf(cluster);
    this.#merger = new Merger(cluster.step, steadyNow());
    this.#merger.covered = after;
    this.#connections = [this.#dial(0, 0, 1)];
    if (this.#origins.length > 1) {
      const isList = !cluster.views.some(({ name }) => name === view);
      this.#connections.push(this.#dial(1, secondPublisher(cluster, isList ? view : null), 1));
    }
  }

  close() {
    clearInterval(this.#timer);
    this.#connections.forEach((_, link) => this.#hangUp(link));
  }

  /**
   * @param {Range} range As a publisher has just given it.
   * @returns {boolean} Whether the stream was stale, and its last result is now current again.
   */
  resumes({ last, live }) {
    // A publisher takes back "stale" only with a result, but a new link gets its present state.
    for (const link of this.#connections.keys()) {
      if (live && this.#merger.saysStale(link)) this.#hangUp(link);
    }
    return this.#merger.resumes(last ?? 0, steadyNow());
  }

  /**
   * @param {number} link
   * @param {number} publisher
   * @param {number} failures
   * @returns {Connection}
   */
  #dial(link, publisher, failures) {
    const [id, ticket] = [this.#cluster.id, secretOf(this.#cluster)];
    const url = new URL(`${this.#origins[publisher].replace(/^http/, "ws")}/v1/stream`);
    const query = { view: this.#view, cluster: id, settings: "true", lean: "true" };
    url.search = String(new URLSearchParams(query));
    url.searchParams.set("groups_first", "true");
    const graphs = this.#merger.graphsCovered;
    if (graphs !== null) url.searchParams.set("graphs_after", String(graphs));
    if (link > 0) url.searchParams.set("spare", "true");
    if (this.#merger.covered) url.searchParams.set("after", String(this.#merger.covered));
    const dialed = steadyNow();
    this.#merger.dialing(link, dialed);
    const socket = new WebSocket(url, ticket ? ["comove", `ticket.${ticket}`] : []);
    socket.onopen = () => this.#probe(link);
    socket.onmessage = (event) => this.#receive(link, JSON.parse(event.data));
    socket.onclose = () => this.#hangUp(link);
    const redialAt = dialed + MIN_REDIAL_MS * (1 + Math.random() / 2);
    return { publisher, failures, socket, redialAt };
  }

  /**
   * @param {number} link
   * @param {StreamMessage | Heartbeat | Move} message
   */
  #receive(link, message) {
    this.#connections[link].failures = 0;
    if (message.type === "settings" || message.type === "rewound") return this.#show(message);
    if (message.type === "move") return this.#move(link, message.to);
    if (message.type === "result") {
      const connection = this.#connections[link];
      const whole = expand(message, connection.last);
      if (!whole) return this.#hangUp(link);
      message = connection.last = whole;
    }
    this.#merger.receive(link, message, steadyNow()).forEach(this.#show);
    if (this.#merger.missesGraphs(link)) this.#hangUp(link);
  }

  #check() {
    const now = steadyNow();
    const hasSpare = this.#origins.length > this.#connections.length;
    this.#connections.forEach(({ socket, redialAt }, link) => {
      const moves = hasSpare && this.#merger.shouldMove(link, now);
      if (socket && !moves && !this.#merger.isSilent(link, now)) return this.#probe(link);
      this.#hangUp(link);
      if (now < redialAt) return;
      this.#redial(link);
    });
    this.#merger.check(now).forEach(this.#show);
  }

  /** @param {number} link */
  #redial(link) {
    const { publisher, failures } = this.#connections[link];
    const next = nextPublisher(zonesOf(this.#cluster), publisher, this.#taken(link), failures);
    this.#connections[link] = this.#dial(link, next, failures + 1);
  }

  /**
   * @param {number} link
   * @param {string[]} addresses
   */
  #move(link, addresses) {
    // The message has taken the place of a heartbeat.
    this.#merger.receive(link, { type: "heartbeat" }, steadyNow()).forEach(this.#show);
    const { publisher, socket } = this.#connections[link];
    const advised = placesOf(this.#cluster, addresses);
    const next = advisedPublisher(zonesOf(this.#cluster), publisher, this.#taken(link), advised);
    if (!socket || next === null || !this.#merger.mayLeave(link, steadyNow())) return;
    this.#hangUp(link);
    this.#connections[link] = this.#dial(link, next, 1);
  }

  /** @param {number} link */
  #taken(link) {
    return this.#connections.filter((_, other) => other !== link).map((other) => other.publisher);
  }

  /** @param {number} link */
  #probe(link) {
    const { socket } = this.#connections[link];
    const isOpen = socket?.readyState === WebSocket.OPEN;
    if (isOpen && this.#merger.takeProbe(link, steadyNow())) socket.send(PROBE);
  }

  /** @param {number} link */
  #hangUp(link) {
    const connection = this.#connections[link];
    if (!connection.socket) return;
    connection.socket.onmessage = connection.socket.onclose = null;
    connection.socket.close();
    connection.socket = null;
    this.#merger.closed(link);
  }
}
