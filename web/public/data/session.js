// Ends a tab's session when the user signs out in another, or the operator revokes it. The tab
// would get nothing new, but would go on showing what it has.

import { askSession, signOut } from "./api.js";

/** @import { Cluster } from "./types.js" */

const CHECK_MS = 4000;

export class Session {
  /** It reaches the tabs of this address at once. */
  #tabs = openChannel();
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

  /** @param {Cluster | undefined} cluster */
  async check(cluster) {
    if (cluster?.ticket && (await askSession(cluster.ticket))?.ended) this.#ended();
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
