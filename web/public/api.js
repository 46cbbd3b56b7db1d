// The publishers' HTTP interface, as described in docs/api.md.

/**
 * @typedef {object} Cluster
 * @property {string} publisher The one that answered.
 * @property {string[]} publishers
 * @property {string | null} ticket What to show to the other publishers, if they ask for one.
 * @property {number} step
 * @property {{name: string, threshold: number}[]} views
 */

/**
 * @typedef {object} Group
 * @property {number} id
 * @property {number} since
 * @property {string[]} members
 * @property {number} mean_correlation
 * @property {number} return_bp
 * @property {string[]} quiet
 */

/**
 * @typedef {object} Result
 * @property {"result"} type
 * @property {number} version
 * @property {boolean} late
 * @property {number} age_ms
 * @property {number} threshold
 * @property {boolean} warming_up
 * @property {number} instruments
 * @property {number} edges
 * @property {number} searchers
 * @property {string[]} missing_lines
 * @property {string} [notice]
 * @property {Group[]} groups
 */

/** @typedef {{type: "skipped", from: number, to: number, reason: string}} Skipped */
/** @typedef {{type: "stale", last_version: number, reason: string}} Stale */
/** @typedef {{type: "heartbeat", time_ms?: number}} Heartbeat */

/**
 * @returns {Promise<Cluster | null>} Null if the user must sign in first.
 */
export async function fetchCluster() {
  const response = await fetch("/v1/cluster");
  if (response.status === 401) return null;
  if (!response.ok) throw new Error((await response.json()).reason);
  return response.json();
}

/**
 * Trades the view token for a cookie.
 * @param {string} token
 * @returns {Promise<boolean>} Whether the token was right.
 */
export async function signIn(token) {
  const headers = { Authorization: `Bearer ${token.trim()}` };
  return (await fetch("/v1/session", { method: "POST", headers })).ok;
}
