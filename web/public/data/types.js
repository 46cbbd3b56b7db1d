// What the publishers send, as described in docs/api.md.

/**
 * @typedef {object} Cluster
 * @property {string} publisher The one that answered.
 * @property {string[]} publishers
 * @property {string | null} ticket What to show to the other publishers, if they ask for one.
 * @property {number} step
 * @property {number} window
 * @property {View[]} views
 */

/** @typedef {{name: string, threshold: number, market_neutral: boolean, horizon: number}} View */
/** @typedef {{symbol: string, name: string, sector: string}} Instrument */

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
 * @property {string} view
 * @property {number} version
 * @property {number} step
 * @property {boolean} late Absent in history, as is the age.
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

/** @typedef {{version: number, groups: {id: number, size: number}[]}} SizesAt */

/**
 * @typedef {object} GroupEvent
 * @property {"formed" | "grew" | "broke_up"} kind
 * @property {number} version
 * @property {number} id
 * @property {number} listed_at
 * @property {number} size_before
 * @property {number} size
 * @property {string[]} sample
 */

/**
 * @typedef {object} GroupDetail
 * @property {string[]} shown
 * @property {number[]} times
 * @property {number[][]} paths_bp
 * @property {number[][]} correlations
 */

export {};
