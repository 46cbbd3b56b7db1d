// What the publishers send, as described in docs/api.md.

/**
 * @typedef {object} Cluster
 * @property {string} id
 * @property {string} publisher The one that answered.
 * @property {string[]} publishers
 * @property {string[]} [zones] Of each of the publishers.
 * @property {string | null} ticket What to show to the other publishers, if they ask for one.
 * @property {string} [user] Whose ticket that is.
 * @property {string} [pass] What stands in for a ticket if they do not.
 * @property {number} step
 * @property {number} window
 * @property {View[]} views
 */

/**
 * @typedef {object} View
 * @property {string} name
 * @property {number} threshold
 * @property {number} horizon
 * @property {number} window
 * @property {boolean} market_neutral
 * @property {boolean} robust
 * @property {boolean} emerging
 * @property {boolean} [residual]
 * @property {boolean} [break_ups] False if it raises no `broke_up`.
 * @property {string} [id] Only a list view has this, `definition` and `size`.
 * @property {number} [definition]
 * @property {number} [size]
 */

/**
 * @typedef {object} ListViewFields
 * @property {string} id
 * @property {number} size
 * @property {number} revision
 * @property {string[]} inherited
 * @property {boolean} may_manage
 * @property {string[]} shares
 * @property {string[]} [symbols] Absent in a list of views.
 */

/** @typedef {View & ListViewFields} ListView */

/** @typedef {{symbol: string, name: string, sector: string}} Instrument */

/**
 * @typedef {object} Group
 * @property {number} id
 * @property {number} since
 * @property {string[]} members
 * @property {number} mean_correlation
 * @property {number} [usual_correlation] Of the same names, over the earlier days.
 * @property {number} return_bp
 * @property {string[]} [falling] Only in a residual view. The other members are the rising side.
 * @property {number} [rising_bp] Absent for an empty side, as is the next.
 * @property {number} [falling_bp]
 * @property {number} [move_sd] Its move over the last few periods, in its own deviations.
 * @property {string[]} quiet
 * @property {number} [rests_on] The version of one step without which it would not hold.
 * @property {boolean} [warming_up] Its members traded in too little of the window.
 */

/**
 * @typedef {object} Result
 * @property {"result"} type
 * @property {string} view As the page asked for it: a list view's id is not its name.
 * @property {number} [definition] Only a list view's result has this and the next three.
 * @property {boolean} [proven]
 * @property {string[]} [unknown_symbols]
 * @property {number} [unknown_count]
 * @property {number} version
 * @property {number} step
 * @property {boolean} late Absent in history, as is the age.
 * @property {number} age_ms
 * @property {number} threshold
 * @property {boolean} warming_up
 * @property {number} instruments
 * @property {number} [too_few_moves]
 * @property {number} [clamped]
 * @property {number} [edges] Absent until the graph is known.
 * @property {boolean} [graph_pending]
 * @property {boolean} [graph_missing]
 * @property {boolean} [unaided]
 * @property {number} [unmoved_steps] How many of the newest steps hold no price move.
 * @property {number} searchers
 * @property {string[]} missing_lines
 * @property {number} [window] Absent if release 0.2.0 stored it.
 * @property {number} [horizon] Absent with the next three if release 0.6.0 or earlier stored it.
 * @property {boolean} [market_neutral]
 * @property {boolean} [robust]
 * @property {boolean} [emerging]
 * @property {boolean} [residual]
 * @property {number} [usual_days] How many earlier days the usual correlations rest on.
 * @property {number} [move_days] The same for `move_sd`.
 * @property {Record<string, number>} late_quotes By line.
 * @property {{name: string, lag_ms: number}[]} lines
 * @property {string[]} silent_lines
 * @property {string[]} [overdue_lines]
 * @property {boolean} [no_quotes]
 * @property {string} [notice]
 * @property {GroupEvent[]} [events] Those of this version, on the stream.
 * @property {Group[]} groups
 */

/** @typedef {{type: "graph", version: number, edges?: number, not_kept?: boolean}} Graph */
/** @typedef {{type: "skipped", from: number, to: number, reason: string}} Skipped */
/** @typedef {{type: "stale", last_version: number, reason: string}} Stale */
/** @typedef {{type: "heartbeat", time_ms?: number}} Heartbeat */
/** @typedef {{type: "move", to: string[]}} Move */
/** @typedef {{type: "settings", window: number, views: View[], log?: string}} Settings */
/** @typedef {Result | Graph | Skipped | Stale | Settings | {type: "rewound"}} StreamMessage */

/**
 * @typedef {object} Range What can be browsed of a view.
 * @property {number | null} first
 * @property {number | null} first_detail
 * @property {boolean} [start_unknown] Both are null, as the oldest history cannot be read now.
 * @property {number | null} last
 * @property {boolean} deleted_before
 * @property {boolean} [live]
 */

/** @typedef {{from: number, to: number, cause: string}} Gap */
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
 * @property {number[]} mean_path_bp The median of all members, shown or not.
 * @property {number[][]} correlations
 */

/** @typedef {{id: number, with: string[], against: string[]}} Followers Those of one group. */
/** @typedef {{symbol: string} | {group: number}} Subject */
/** @typedef {{symbol: string, correlation: number, group?: number}} Relative */

/**
 * @typedef {object} Related
 * @property {number} threshold
 * @property {number} [moves] How often the symbol moved in the window.
 * @property {Relative[]} with
 * @property {Relative[]} against
 */

/**
 * @typedef {{from: number, to: number, group: number}} Spell
 * @typedef {{spells: Spell[], gaps?: Gap[], earlier: number | null}} Spells
 * @typedef {{symbols: string[], to: number}} Company Whose spells are sought, and up to when.
 */

export {};
