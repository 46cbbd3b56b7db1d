// Where the user is, as held in the page's address.

/**
 * @typedef {object} Place
 * @property {string} view
 * @property {number} [at] The version, in history.
 * @property {number} [group] The id of the open group.
 */

/** The year 2100, beyond which publishers refuse a version. */
export const MAX_VERSION = 4_102_444_800;

/**
 * What cannot be understood is left out.
 * @param {string} query
 * @param {string[]} views
 * @returns {Place}
 */
export function parsePlace(query, views) {
  const parameters = new URLSearchParams(query);
  const number = (/** @type {string} */ name) => {
    const text = parameters.get(name) ?? "";
    return /^\d+$/.test(text) && Number(text) <= MAX_VERSION ? Number(text) : undefined;
  };
  const view = views.find((name) => name === parameters.get("view"));
  return { view: view ?? views[0], at: number("at"), group: number("group") };
}

/** @param {Place} place */
export function formatPlace({ view, at, group }) {
  const parameters = new URLSearchParams({ view });
  if (at !== undefined) parameters.set("at", String(at));
  if (group !== undefined) parameters.set("group", String(group));
  return `?${parameters}`;
}
