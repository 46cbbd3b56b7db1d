// Where the user is, as held in the page's address.

/**
 * @typedef {object} Place
 * @property {string} view
 * @property {number} [at] The version, in history.
 * @property {number} [group] The id of the open group.
 * @property {number} [since] That group's first version. Another that gets its id has another.
 * @property {string} [book] The id of the open book.
 * @property {string} [cluster] The start of the cluster's id, in a link that was copied.
 */

/** The year 2100, beyond which publishers refuse a version. */
export const MAX_VERSION = 4_102_444_800;

/** Links are passed around, and without credentials the whole id signs the pass. */
export const LINKED_ID_LENGTH = 6;

/**
 * Any view is taken, since one that has been removed still has its history.
 * @param {string} query
 * @param {{id: string, views: {name: string}[]}} cluster
 * @returns {Place & {problem?: string}} With a problem if the address cannot be followed.
 */
export function parsePlace(query, { id, views }) {
  const {
    view,
    at,
    group,
    since,
    book,
    cluster = id,
  } = Object.fromEntries(new URLSearchParams(query));
  const place = { view: view || views[0].name };
  const isNumber = (/** @type {string} */ text) => /^\d{1,15}$/.test(text);
  let problem;
  if (cluster.slice(0, LINKED_ID_LENGTH) !== id.slice(0, LINKED_ID_LENGTH)) {
    problem = "This link is to another cluster than the one at this address.";
  } else if (at !== undefined && !(isNumber(at) && Number(at) <= MAX_VERSION)) {
    problem = `This link's time, “${at}”, is not a version: a Unix time in whole seconds.`;
  } else if (group !== undefined && !isNumber(group)) {
    problem = `This link's group, “${group}”, is not a number.`;
  } else if (since !== undefined && !isNumber(since)) {
    problem = `This link's “since”, “${since}”, is not a version.`;
  }
  if (problem) return { ...place, problem };
  const numbers = Object.entries({ at, group, since }).filter(([, text]) => text);
  const given = Object.fromEntries(numbers.map(([name, text]) => [name, Number(text)]));
  return { ...place, ...given, ...(book && { book }) };
}

/** @param {Place} place */
export function formatPlace({ view, at, group, since, book, cluster }) {
  const given = Object.entries({ view, at, group, since, book, cluster }).filter(
    ([, v]) => v !== undefined,
  );
  return `?${new URLSearchParams(given.map(([name, value]) => [name, String(value)]))}`;
}
