import { whereIs } from "../model/members.js";
import { byId, part, reconcile, setAttributes, setTexts } from "./dom.js";

/** @import { Scene } from "../model/status.js" */
/** @import { Context } from "./context.js" */

/**
 * The watched symbols, each with where it is.
 * @param {Scene} scene
 * @param {Context} context
 * @param {{find: (symbol: string) => void, forget: (symbol: string) => void}} actions
 */
export function showWatched(scene, { watched, carried }, { find, forget }) {
  reconcile(byId("watched"), watched, String, (item, symbol) => {
    const { id, text } = whereIs(symbol, scene, carried);
    setTexts(item, { symbol, where: text });
    setAttributes(item, { "data-grouped": id !== undefined });
    setAttributes(part(item, "forget"), { "aria-label": `Stop watching ${symbol}` });
    part(item, "find").onclick = () => find(symbol);
    part(item, "forget").onclick = () => forget(symbol);
  });
}
