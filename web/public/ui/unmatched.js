import { counted, percent, signed, whole } from "../model/format.js";

/** @import { KeyOf } from "../model/spelling.js" */
/** @import { Book } from "../positions/book.js" */

const MAX_NAMED = 200;

/**
 * Names and totals the positions that can be in no group, lest they look like no exposure.
 * @param {Book[]} books
 * @param {Map<string, string> | null} carried The feed's symbols by their keys, if known.
 */
export function unmatchedText(books, carried) {
  if (books.length === 0) return "";
  if (!carried) return "The feed's symbols are not known yet, so positions may match none.";
  const sentences = books.map((book) => {
    const { symbols, net, gross } = book.unmatched(carried);
    if (symbols.length === 0) return "";
    const named = symbols.slice(0, MAX_NAMED);
    if (symbols.length > MAX_NAMED) named.push(counted(symbols.length - MAX_NAMED, "smaller one"));
    const count = `${counted(symbols.length, "symbol")}${books.length > 1 ? ` of ${book.name}` : ""}`;
    const share = percent(gross / book.total.gross);
    const sums = `net ${signed(net, whole)}, gross ${whole(gross)} (${share})`;
    return `No instrument matches ${count}, ${sums}: ${named.join(", ")}.`;
  });
  return sentences.filter(Boolean).join(" ");
}

/**
 * Names what was left out for matching no instrument, and any that the feed has carried since.
 * @param {string[]} symbols
 * @param {Map<string, string> | null} carried
 * @param {KeyOf} keyOf
 */
export function uncountedText(symbols, carried, keyOf) {
  const found = symbols.filter((symbol) => carried?.has(keyOf(symbol)));
  const named = (/** @type {string[]} */ some) =>
    some.slice(0, MAX_NAMED).join(", ") + (some.length > MAX_NAMED ? " and more" : "");
  if (found.length > 0) {
    return `Not counted, but now in the feed: ${named(found)}. Load the file again, or press Columns.`;
  }
  return symbols.length > 0 ? `Not counted, as no instrument matches: ${named(symbols)}.` : "";
}
