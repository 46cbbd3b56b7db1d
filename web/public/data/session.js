// Ends a tab's session when the user signs out in another. A tab holds a ticket and open streams,
// which would outlive the cookie that signing out removes.

import { SIGNED_OUT, signOut, statusAtHome } from "./api.js";

/** @import { Cluster } from "./types.js" */

const CHECK_MS = 4000;

export class Session {
  /** It reaches the tabs of this address at once. */
  #tabs = openChannel();
  /** Whether the browser has been seen to hold the cookie. It never does if site data is blocked. */
  #hadCookie = false;
  #wasMissing = false;
  #cluster;
  #ended;

  /**
   * @param {() => Cluster | undefined} cluster
   * @param {() => void} ended
   */
  constructor(cluster, ended) {
    this.#cluster = cluster;
    this.#ended = ended;
    if (this.#tabs) this.#tabs.onmessage = ended;
    setInterval(() => this.check(cluster()), CHECK_MS);
  }

  /** Throws if the publisher does not answer. */
  async signOut() {
    await signOut(this.#cluster()?.ticket);
    this.#tabs?.postMessage("signed out");
  }

  /**
   * Publishers on one host share the cookie but not the channel, so their tabs watch the cookie. If
   * it is refused while the ticket is not, it was removed. At the end of the week it goes a moment
   * before the ticket, so it must be missed twice.
   * @param {Cluster | undefined} cluster
   */
  async check(cluster) {
    if (!cluster?.ticket) return;
    const status = await statusAtHome(cluster.id);
    this.#hadCookie ||= status === 200;
    const isRefused = this.#hadCookie && status === SIGNED_OUT;
    const isMissing = isRefused && (await statusAtHome(cluster.id, cluster.ticket)) === 200;
    if (isMissing && this.#wasMissing) this.#ended();
    this.#wasMissing = isMissing;
  }
}

/** A browser that blocks site data may refuse it, and its tabs then share no sign-in either. */
function openChannel() {
  try {
    return new BroadcastChannel("comove-session");
  } catch {
    return undefined;
  }
}
