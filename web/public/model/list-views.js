// List views: what the editor's form holds, and what a change of it sends.

/** @import { ListView } from "../data/types.js" */

/**
 * @typedef {object} Definition As the body of a request has it.
 * @property {string[]} symbols
 * @property {string[]} shares
 * @property {number} [threshold] Undefined while it is inherited, as is the window.
 * @property {number} [window]
 * @property {number} horizon
 * @property {boolean} market_neutral
 * @property {boolean} robust
 * @property {boolean} emerging
 * @property {boolean} residual
 */

export const NUMBERS = /** @type {const} */ (["threshold", "window", "horizon"]);
export const FLAGS = /** @type {const} */ (["market_neutral", "robust", "emerging", "residual"]);

/** @type {Definition} */
export const BLANK = {
  symbols: [],
  shares: [],
  horizon: 1,
  market_neutral: false,
  robust: false,
  emerging: false,
  residual: false,
};

/**
 * @param {ListView} view
 * @returns {Definition} Without the defaults that it has only inherited.
 */
export function definitionOf(view) {
  const own = [...NUMBERS, ...FLAGS].filter((field) => !view.inherited.includes(field));
  const { symbols = [], shares } = view;
  return {
    ...BLANK,
    symbols,
    shares,
    ...Object.fromEntries(own.map((one) => [one, view[one] ?? false])),
  };
}

/**
 * The user's changes, made to a view that another may have changed meanwhile.
 * @param {Definition} opened As it was when the editor opened.
 * @param {Definition} wanted
 * @param {Definition} current
 * @returns {Definition}
 */
export function withChanges(opened, wanted, current) {
  const merged = (/** @type {"symbols" | "shares"} */ field) => {
    const [before, after] = [new Set(opened[field]), new Set(wanted[field])];
    const kept = current[field].filter((one) => after.has(one) || !before.has(one));
    return [...new Set([...kept, ...wanted[field].filter((one) => !before.has(one))])];
  };
  /** @type {(definition: Definition, share: string) => boolean} */
  const names = ({ shares }, share) =>
    shares.some((one) => one.replace(/^manage:/, "") === share.replace(/^manage:/, ""));
  const changed = [...NUMBERS, ...FLAGS].filter((field) => wanted[field] !== opened[field]);
  return {
    ...current,
    ...Object.fromEntries(changed.map((field) => [field, wanted[field]])),
    symbols: merged("symbols"),
    shares: merged("shares").filter((share) => names(wanted, share) || !names(opened, share)),
  };
}

/**
 * Text that a publisher reads as just these symbols.
 * @param {string[]} symbols
 */
export function formatList(symbols) {
  const isPlain = (/** @type {string} */ one) => /^[A-Z]{1,5}$/.test(one);
  if (symbols.every(isPlain)) return symbols.join("\n");
  const lines = symbols.map((one) => (isPlain(one) ? one : `"${one.replaceAll('"', '""')}"`));
  return ["Symbol", ...lines].join("\n");
}

/**
 * Those of the typed symbols that are new to the list get the feed's spelling.
 * @param {string[]} typed
 * @param {string[]} listed
 * @param {{carried: Map<string, string> | null, keyOf: (symbol: string) => string}} feed
 */
export function spellList(typed, listed, { carried, keyOf }) {
  const old = new Set(listed);
  const spelled = typed.map((one) => (!old.has(one) && carried?.get(keyOf(one))) || one);
  const symbols = [...new Set(spelled)].sort();
  return { symbols, unknown: carried ? symbols.filter((s) => carried.get(keyOf(s)) !== s) : [] };
}

/**
 * A team's name may hold commas and spaces, so those separate only where another share begins.
 * @param {string} text
 */
export function sharesIn(text) {
  const between = /\n|[,; ](?=(?:manage:)?(?:user|token|team):)|[,;](?= *(?:manage:)?everyone\b)/;
  return text.split(between).flatMap((share) => share.replace(/[\s,;]+$/, "").trim() || []);
}

/** @type {(id: string, cluster: {user?: string}) => boolean} Of a list view or a book. */
export const isAnothers = (id, cluster) => labelOf(id, cluster).includes("@");

/**
 * What a view is called to this user: only another's needs its owner.
 * @param {string} id
 * @param {{user?: string}} cluster
 */
export function labelOf(id, { user }) {
  return user && id.endsWith(`@${user}`) ? id.slice(0, -user.length - 1) : id;
}
