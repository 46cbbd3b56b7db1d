import { counted, percent, signed, whole } from "../model/format.js";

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
