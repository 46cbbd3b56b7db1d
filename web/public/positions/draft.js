// A file on its way to being used: its tables, and what the user has said of them.

import { NONE, mayHideShorts, propose } from "./columns.js";
import { groundsOf, usesOf } from "./grounds.js";
import { unitsIn } from "./headings.js";
import { UNREADABLE, currencyOf, signOf } from "./numbers.js";
import { readSheets } from "./sheet.js";

/** @import { Choices, Role } from "./columns.js" */
/** @import { Answers, Ticks } from "./reading.js" */
/** @import { Sheet } from "./sheet.js" */

/**
 * @typedef {object} Source What is stored of a draft.
 * @property {string} bytes The file, a character for each byte, or "" if it is too large to remember.
 * @property {string} encoding
 * @property {number} [table] Which of its tables, if that has been chosen.
 * @property {Partial<Choices>} picked
 * @property {Answers} answers
 * @property {Ticks} ticks
 * @property {boolean} [isToBeSaved] The user has asked to save it as the cluster's books.
 */

/**
 * It is replaced, and never changed. `western` is the same file decoded as Windows-1252. `news`
 * is what it has that no confirmed file of its layout had.
 * @typedef {Source & {file: File, loaded: number, sheets: Sheet[], western: Sheet[],
 *   news?: string[]}} Draft
 */

/**
 * `seen` is what stood in the files that were confirmed so: the grounds of each choice, their
 * other tables, and their uses of the columns. Release 0.6.0 stored none, and 0.7.0 no uses.
 * @typedef {Pick<Source, "encoding" | "picked" | "answers"> & {seen?: Seen}} Layout
 */
/** @typedef {Partial<Record<Role | "table" | "uses" | "sides", string[]>>} Seen */
/** @typedef {Record<string, Layout>} Layouts By their keys. */

const MAX_LAYOUTS = 100;
const MAX_SEEN = 500;

/**
 * Tables have one layout if they have the same separator, headings, and titles or footnotes that speak of a unit.
 * @param {Sheet} sheet
 */
export function layoutOf({ separator, headings, titles, rows }) {
  return JSON.stringify([separator, headings.map(({ text }) => text), unitsIn({ titles, rows })]);
}

/**
 * Remembers the columns and the words for sides. What was said of rows holds for one file only, and
 * so does everything about a file without headings.
 * @type {(layouts: Layouts, draft: Draft, choices: Choices) => Layouts}
 */
export function withLayout(layouts, { sheets, table = 0, encoding, answers }, picked) {
  if (sheets[table].bare) return layouts;
  const sides = Object.entries(answers).filter(([key]) => key.startsWith("side:"));
  const key = layoutOf(sheets[table]);
  const before = layouts[key];
  const isAlike =
    JSON.stringify(Object.entries(before?.picked ?? {}).sort()) ===
      JSON.stringify(Object.entries(picked).sort()) &&
    sides.every(([word, side]) => (before.answers[word] ?? side) === side);
  const seen = { ...(isAlike && before.seen) };
  for (const [role, now] of seenIn(sheets, table, picked)) {
    if (now.length > 0)
      seen[role] = [...new Set([...now, ...(seen[role] ?? [])])].slice(0, MAX_SEEN);
  }
  const layout = {
    encoding,
    picked,
    answers: { ...(isAlike && before.answers), ...Object.fromEntries(sides) },
    seen,
  };
  const others = Object.entries(layouts).filter(([other]) => other !== key);
  return Object.fromEntries([...others, [key, layout]].slice(-MAX_LAYOUTS));
}

/** @type {(sheets: Sheet[], table: number, choices: Choices) => [keyof Seen, string[]][]} */
function seenIn(sheets, table, choices) {
  const others = sheets.filter((_, at) => at !== table).map(layoutOf);
  const sheet = sheets[table];
  const seen = { ...groundsOf(sheet, choices), ...usesOf(sheet, choices), table: others };
  return /** @type {[keyof Seen, string[]][]} */ (Object.entries(seen));
}

/**
 * Throws FileError if the file is not a table.
 * @param {File} file
 * @param {Layouts} layouts
 * @returns {Promise<Omit<Draft, "bytes" | "loaded">>}
 */
export async function begin(file, layouts) {
  const decoded = await decode(file, "utf-8");
  return { ...decoded, ...recall(decoded, layouts), ticks: {} };
}

/**
 * The choices that were confirmed for the file's layout, but for those on which it has news.
 * @param {Pick<Draft, "sheets" | "western">} decoded
 * @param {Layouts} layouts
 * @returns {Pick<Draft, "encoding" | "sheets" | "table" | "picked" | "answers" | "news">}
 */
export function recall({ sheets, western }, layouts) {
  const fresh = { encoding: "utf-8", sheets, picked: {}, answers: {} };
  const known = [...sheets.keys()].flatMap((table) => {
    const [plain, other] = [sheets, western].map(
      (some) => some[table] && layouts[layoutOf(some[table])],
    );
    return plain || other ? [{ table, ...(plain ?? other) }] : [];
  });
  if (known.length !== 1) return fresh;
  const [{ table, encoding, picked, answers, seen }] = known;
  const read = sheets === western || encoding === "utf-8" ? fresh : { encoding, sheets: western };
  const { choices } = propose(read.sheets[table], picked);
  const unseen = new Map(
    seenIn(read.sheets, table, choices).flatMap(([role, now]) => {
      const grounds = now.filter((ground) => !seen?.[role]?.includes(ground));
      return grounds.length > 0 ? [[/** @type {string} */ (role), grounds]] : [];
    }),
  );
  if (unseen.has("table")) return fresh;
  const news = [...(unseen.get("sides") ?? []), ...(unseen.get("uses") ?? [])];
  const reopened = [...unseen.keys()];
  if (unseen.has("uses")) reopened.push("side", ...(picked.shorts === NONE ? ["shorts"] : []));
  // No confirmation of another file can say that this one has no shorts.
  if (mayHideShorts(read.sheets[table], choices)) reopened.push("side");
  const held = Object.entries(picked).filter(([role]) => !reopened.includes(role));
  // A word keeps its meaning, but what a gap means depends on the words around it.
  const said = Object.entries(answers).filter(([key]) => key !== "side:" || news.length === 0);
  return {
    ...read,
    table,
    picked: Object.fromEntries(held),
    answers: Object.fromEntries(said),
    news,
  };
}

/**
 * @param {File} file
 * @param {string} encoding
 */
export async function decode(file, encoding) {
  const text = await textOf(file, encoding);
  const sheets = readSheets(text);
  const isWhole = !text.includes(UNREADABLE);
  const western = isWhole ? sheets : readSheets(await textOf(file, "windows-1252"));
  return { file, encoding, sheets, western };
}

/**
 * Whether characters that are not UTF-8 may be minus signs, or the signs of several currencies.
 * @type {(draft: Pick<Draft, "sheets" | "western" | "table">, choices: Choices) => boolean}
 */
export function hasUnreadableSigns({ sheets, western, table = 0 }, { amount, shorts, price }) {
  return [amount, shorts, price].some((at) => {
    const [cells, others] = [sheets, western].map((some) =>
      (some[table]?.rows ?? []).map((row) => row.cells[at] ?? "").filter((cell) => /\d/.test(cell)),
    );
    if (!cells.some((cell) => currencyOf(cell).includes(UNREADABLE))) return false;
    const mixes = (/** @type {string[]} */ some) => new Set(some.map(currencyOf)).size > 1;
    return mixes(cells) || mixes(others) || cells.map(signOf).join() !== others.map(signOf).join();
  });
}

/**
 * A byte order mark overrules the encoding, which is how UTF-16 is read.
 * @type {(file: File, encoding: string) => Promise<string>}
 */
function textOf(file, encoding) {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(String(reader.result));
    reader.onerror = () => reject(reader.error);
    reader.readAsText(file, encoding);
  });
}
