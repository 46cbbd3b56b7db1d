// Ends a tab's session when the user signs out in another, the operator revokes it, or its time is
// up. The tab would get nothing new, but would go on showing what it has.

/** @import { Api } from "./api.js" */
/** @import { Cluster } from "./types.js" */

const CHECK_MS = 4000;
/** It is nobody's and opens no private view, so its page may wait for the next token. */
const VIEW_TOKEN = "file:view";

export class Session {
  /** It reaches the tabs of this address at once. */
  #tabs = openChannel();
  #running;
  #ended;

  /**
   * @param {() => {api: Api, cluster: Cluster} | undefined} running
   * @param {(isRevoked: boolean) => void} ended
   */
  constructor(running, ended) {
    this.#running = running;
    this.#ended = ended;
    if (this.#tabs) this.#tabs.onmessage = () => ended(false);
    setInterval(() => this.check(), CHECK_MS);
  }

  /** Throws if no publisher can store it. */
  async signOut() {
    await this.#running()?.api.signOut();
    this.#tabs?.postMessage("signed out");
  }

  async check() {
    const running = this.#running();
    if (!running?.cluster.ticket) return;
    const { user } = running.cluster;
    const now = await running.api.session().catch(() => null);
    if (now && (now.ended || (now.name ?? VIEW_TOKEN) !== user)) this.#ended(!!now.revoked);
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
