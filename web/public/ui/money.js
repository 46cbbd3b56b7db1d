import { exact, money, signed } from "../model/format.js";
import { part, setAttributes, setText } from "./dom.js";

/**
 * Shows amounts in three digits, with the exact value under the pointer.
 * @param {Element} parent
 * @param {Record<string, number | undefined>} amounts By the class of the part that shows each.
 * @param {(size: number) => string} format
 */
export function showMoney(parent, amounts, format = money) {
  for (const [name, amount] of Object.entries(amounts)) {
    const cell = part(parent, name);
    const shown = name.endsWith("gross") ? format(amount ?? 0) : signed(amount ?? 0, format);
    setText(cell, amount === undefined ? "–" : shown);
    setAttributes(cell, { title: amount === undefined ? "" : exact(amount) });
  }
}

/** @type {typeof showMoney} The same, in the colours of gain and loss. */
export function showGains(parent, amounts, format) {
  showMoney(parent, amounts, format);
  for (const [name, amount = 0] of Object.entries(amounts)) {
    setAttributes(part(parent, name), { "data-sign": Math.sign(amount) });
  }
}
