// Symbols match in any letter case, except where that would join two instruments, as TPC and TpC.

/** @typedef {(symbol: string) => string} KeyOf Two spellings match if their keys are equal. */

/** @type {KeyOf} */
export const anyCase = (symbol) => symbol.toUpperCase();

/**
 * @param {Set<string>} symbols
 * @returns {string[]} In upper case and in order, those that several instruments spell differently.
 */
export function clashesIn(symbols) {
  const [seen, clashes] = [new Set(), new Set()];
  for (const symbol of symbols) (seen.has(anyCase(symbol)) ? clashes : seen).add(anyCase(symbol));
  return [...clashes].sort();
}

/** @type {(clashes: string[]) => KeyOf} */
export function exactIn(clashes) {
  const exact = new Set(clashes);
  return (symbol) => (exact.has(anyCase(symbol)) ? symbol : anyCase(symbol));
}
