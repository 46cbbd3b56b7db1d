import { duration, percent, period, signed, whole } from "../model/format.js";
import { basisOf } from "../model/inbox.js";
import { holds } from "../model/members.js";
import { area } from "../model/plot.js";
import { moveText, sidesOf } from "../model/sides.js";
import { SIZE_STEPS } from "../model/sizes.js";
import { keepPlaces, steadyOrder, underPointer } from "../model/steady.js";
import {
  byId,
  onItem,
  part,
  pointedIn,
  reconcile,
  setAttributes,
  setText,
  setTexts,
} from "./dom.js";
import { showMoney } from "./money.js";
import { showDoubt } from "./rests-on.js";

/** @import { Group, Result } from "../data/types.js" */
/** @import { Scene } from "../model/status.js" */
/** @import { Context } from "./context.js" */

/** @typedef {{sectors: string[], symbols: string[]}} RowOrder */

/** More than the widest screen has room for. */
const SYMBOLS_IN_ROW = 40;
/** A move of this many deviations is marked. */
const SHARP_MOVE = 4;
/** So is a correlation this far above the usual. */
const UNUSUAL_RISE = 0.2;

/** The list of groups. Live rows keep their places, and history is in exact rank. */
export class GroupTable {
  /** @type {number[]} The ids, from the top. */
  order = [];
  /** @type {WeakMap<Element, RowOrder>} */
  #orders = new WeakMap();
  #rows = byId("group-rows");
  #view = "";

  /** @param {(id: number) => void} open */
  constructor(open) {
    onItem(this.#rows, "click", (key) => open(Number(key)));
  }

  /**
   * @param {Scene} scene
   * @param {number | undefined} openId
   * @param {number[]} newIds The groups that have just formed.
   * @param {Context} context
   */
  show(scene, openId, newIds, context) {
    const { result } = scene;
    if (result?.view !== this.#view) {
      // Ids mean nothing across views.
      this.#view = result?.view ?? "";
      this.#rows.replaceChildren();
      this.order = [];
    }
    const groups = new Map(result?.groups.map((group) => [group.id, group]));
    this.order = this.#arrange([...groups.values()], scene);
    reconcile(this.#rows, this.order, String, (row, id) => {
      const group = groups.get(id);
      setAttributes(row, { "aria-current": id === openId, "data-gone": !group });
      if (!group) return setTexts(row, { new: "", quiet: "no longer listed" });
      setText(part(row, "new"), newIds.includes(id) ? "new" : "");
      showFigures(row, group, scene, context);
      this.#showMembers(row, group, scene, context);
    });
    // An emerging view uses up a few ids a second, so every panel's column of ids must widen.
    const digits = String(Math.max(0, ...this.order)).length;
    this.#rows.closest("main")?.style.setProperty("--id-digits", String(digits));
    byId("no-groups").hidden = !result || groups.size > 0;
    setText(byId("no-groups"), noGroupText(result));
    showHeadings(result);
    if (result) setText(byId("size-span"), `Last ${period(SIZE_STEPS * result.step)}`);
  }

  /** @param {number} id */
  focus(id) {
    const row = this.#rows.children[this.order.indexOf(id)];
    if (row) part(row, "id").focus();
  }

  /**
   * @param {Group[]} groups
   * @param {Scene} scene
   */
  #arrange(groups, { history }) {
    const ids = groups.map(({ id }) => id);
    if (history) return ids;
    // A row that is about to be clicked must not move.
    if (this.#rows.matches(":hover"))
      return underPointer(this.order, ids, Number(pointedIn(this.#rows)));
    return steadyOrder(this.order, new Map(groups.map(({ id, members }) => [id, members.length])));
  }

  /**
   * @param {HTMLElement} row
   * @param {Group} group
   * @param {Scene} scene
   * @param {Context} context
   */
  #showMembers(row, group, { history }, { directory, watched, keyOf }) {
    const { members } = group;
    const before = history ? undefined : this.#orders.get(row);
    const counts = directory.sectors(members);
    const sectors = steadyOrder(before?.sectors ?? [], counts);
    const placed = keepPlaces(before?.symbols ?? [], members);
    const symbols = group.falling ? placed : placed.slice(0, SYMBOLS_IN_ROW);
    this.#orders.set(row, { sectors, symbols });

    const share = (/** @type {string} */ sector) => (counts.get(sector) ?? 0) / members.length;
    const found = members.filter((member) => holds(watched, member, keyOf));
    setTexts(row, {
      "sector-name": sectors[0] ?? "",
      "sector-share": sectors.length > 0 ? percent(share(sectors[0])) : "",
      found: found.join(" "),
    });
    const others = symbols.filter((other) => group.falling || !found.includes(other));
    const sides = sidesOf(group, others, SYMBOLS_IN_ROW);
    reconcile(
      part(row, "sample"),
      sides,
      (_, at) => at,
      (side, text, at) => setText(side, at > 0 ? `  ${text}` : text),
    );
    setAttributes(part(row, "found"), { title: found.join(" ") });
    setAttributes(part(row, "sector"), {
      title: sectors.map((sector) => `${sector} ${percent(share(sector))}`).join("\n"),
      "data-mixed": share(sectors[0]) < 1 / 3,
    });
    reconcile(part(row, "mix"), sectors, String, (segment, sector) => {
      setAttributes(segment, { "data-colour": directory.colour(sector) });
      segment.style.width = `${100 * share(sector)}%`;
    });
  }
}

/** @param {Result | undefined} result */
function noGroupText(result) {
  if (result?.emerging) return "No new crowd is forming at this threshold.";
  const beyond = result?.market_neutral
    ? " beyond the market"
    : result?.residual
      ? " beyond their factors"
      : "";
  return `No instruments move together${beyond} at this threshold.`;
}

/** @param {Result | undefined} result */
function showHeadings(result) {
  const { market_neutral: isNeutral, residual = false, usual_days, move_days } = result ?? {};
  // In a neutral view a group may gain on the market while all its members fall.
  let move = isNeutral ? "move against the market" : "move";
  if (residual) move = "rising side's move against the falling side";
  setText(byId("jump-heading"), isNeutral ? "Vs mkt" : "Now, sd");
  setAttributes(byId("jump-heading"), {
    title: `Its ${move} over the last one to three periods, in its own standard deviations, by ${basisOf(move_days)}`,
  });
  setText(byId("move-heading"), residual ? "▲ / ▼, bp" : "Move, bp");
  setAttributes(byId("usual-heading"), {
    title: `The mean correlation of the same names, by ${basisOf(usual_days)}`,
  });
  setAttributes(byId("groups"), {
    "data-usual": !!usual_days && !residual,
    "data-sides": residual,
  });
}

/**
 * @param {HTMLElement} row
 * @param {Group} group
 * @param {Scene} scene
 * @param {Context} context
 */
function showFigures(row, group, { result, sizes }, { book }) {
  const exposure = book?.exposure(group.members);
  setTexts(row, {
    id: `#${group.id}`,
    size: whole(group.members.length),
    age: duration((result?.version ?? group.since) - group.since),
    correlation: group.mean_correlation.toFixed(2),
    usual: group.usual_correlation?.toFixed(2) ?? "–",
    move: moveText(group),
    jump: group.move_sd === undefined ? "–" : signed(group.move_sd),
    quiet: group.quiet.length > 0 ? `${group.quiet.length} quiet` : "",
  });
  showDoubt(row, group);
  const held = exposure?.held ? exposure : undefined;
  showMoney(row, { net: held?.net, gross: held?.gross });
  const rise = group.mean_correlation - (group.usual_correlation ?? 1);
  setAttributes(part(row, "correlation"), { "data-sharp": rise > UNUSUAL_RISE });
  setAttributes(part(row, "move"), { "data-sign": group.falling ? 0 : Math.sign(group.return_bp) });
  setAttributes(part(row, "jump"), { "data-sharp": Math.abs(group.move_sd ?? 0) >= SHARP_MOVE });
  const series = sizes.of(group.id);
  const known = series.map((size) => size ?? 0);
  const first = series.findIndex((size) => size !== null);
  const gaps = series.map((size, at) => Number(size === null && at > first));
  setAttributes(part(row, "spark-area"), { d: area(known) });
  setAttributes(part(row, "spark-gaps"), { d: area(gaps) });
  const remark = gaps.includes(1) ? ". Grey versions have no result." : "";
  const title = `From 0 to ${whole(Math.max(...known))} members${remark}`;
  setAttributes(part(row, "spark"), { title });
}
