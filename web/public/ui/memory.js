// What the browser keeps of the user's interests, if asked to. None of it is ever sent.
//
// All tabs share it, so no tab keeps a copy to write back. Remember is on exactly while something is
// stored. When it comes on, each tab adds what the others lack. After that a tab changes only the
// part that the user has just changed in it.
//
// It is stored with its user's name, and another user's tab never reads it.

import { fullTime } from "../model/status.js";
import { byId, setText } from "./dom.js";
import { store, stored } from "./storage.js";

/** @import { Layouts } from "../positions/draft.js" */
/** @import { Holdings } from "./positions-dialog.js" */

/**
 * @typedef {object} Kept
 * @property {Holdings | null} holdings
 * @property {Layouts} [layouts] Absent if release 0.5.0 or an earlier one stored it.
 * @property {string[]} watched
 * @property {number | null} share A group that holds more than this of a book raises an alert.
 * @property {boolean} desktop Whether alerts go to the desktop too.
 */

/** The number is the version of the format. Holdings of version 1 lack `nets`, and were netted. */
const [KEY, KEY_1] = ["comove-interests-2", "comove-interests-1"];
const NO_ROOM = "The browser has no room to remember so many positions.";

/** @type {string | undefined} Whose tab this is, if the cluster has users. */
let user;

/** @returns {(Kept & {user?: string}) | null} What was kept before a sign-out is erased instead. */
export function recallAnyones() {
  try {
    const kept = JSON.parse(stored(KEY) ?? stored(KEY_1) ?? "null");
    if (kept && lastSignOut() && kept.afterSignOut !== lastSignOut()) {
      forget();
      return null;
    }
    return kept && { ...kept, holdings: kept.holdings && { nets: true, ...kept.holdings } };
  } catch {
    return null;
  }
}

/** What releases before 0.7.0 kept has no user's name. */
export function recall() {
  const kept = recallAnyones();
  return (kept?.user ?? user) === user ? kept : null;
}

/**
 * Erases what another user has left, and puts this one's name on what has none.
 * @param {string | undefined} name
 */
export function rememberFor(name) {
  user = name;
  const kept = recall();
  if (!kept) forget();
  else if (kept.user !== user) keep(kept);
}

export function forget() {
  for (const key of [KEY, KEY_1]) store(key, null);
}

/**
 * The host's other publishers have storage of their own, which no page of this one can reach. They
 * share only cookies, so one tells them to forget.
 */
export function forgetOnHost() {
  document.cookie = `comove-signed-out=${Date.now()}; path=/; max-age=${400 * 86_400}; samesite=strict`;
}

const lastSignOut = () => /\bcomove-signed-out=(\d+)/.exec(document.cookie)?.[1];

/**
 * @param {Kept} kept
 * @returns {boolean} False if the browser refuses. What was kept before then stays.
 */
function keep(kept) {
  // There may be no room for both versions.
  const old = stored(KEY_1);
  store(KEY_1, null);
  const write = (/** @type {Holdings | null} */ holdings) =>
    store(KEY, JSON.stringify({ ...kept, holdings, user, afterSignOut: lastSignOut() }));
  // The positions matter more than the file that they were read from.
  const { holdings } = kept;
  const isKept =
    write(holdings) || (!!holdings?.source && write({ ...holdings, source: undefined }));
  if (!isKept) store(KEY_1, old);
  return isKept;
}

/** @type {(a: Holdings | null, b: Holdings | null) => boolean} */
const isSame = (a, b) =>
  a?.loaded === b?.loaded &&
  a?.name === b?.name &&
  a?.nets === b?.nets &&
  JSON.stringify(a?.positions) === JSON.stringify(b?.positions);

/** The box Remember, and what it keeps. */
export class Memory {
  #box = /** @type {HTMLInputElement} */ (byId("remember"));
  #current;
  #tell;
  #isOn = false;

  /**
   * @param {() => Kept} current This tab's interests.
   * @param {(text: string) => void} tell
   */
  constructor(current, tell) {
    this.#current = current;
    this.#tell = tell;
    this.#box.onchange = () => {
      const isWanted = this.#box.checked;
      const own = current();
      // Other tabs answer the first write at once, and a second would undo what they have added.
      if (!isWanted) forget();
      else if (recall()) this.replaceHoldings(null, own.holdings);
      else if (!keep(own) && keep({ ...own, holdings: null })) tell(NO_ROOM);
      this.show(isWanted);
    };
    addEventListener("storage", () => {
      if (!this.#isOn) this.#join();
      this.show();
    });
  }

  /** Adds this tab's interests, if another has turned Remember on. */
  #join() {
    const own = this.#current();
    this.amend((kept) => ({
      holdings: kept.holdings ?? own.holdings,
      layouts: { ...own.layouts, ...kept.layouts },
      watched: [...new Set([...kept.watched, ...own.watched])],
      share: kept.share ?? own.share,
      desktop: kept.desktop || own.desktop,
    }));
    const other = recall()?.holdings;
    if (other && own.holdings && !isSame(other, own.holdings)) {
      this.#tell(`Another tab's ${other.name} is remembered, and this tab's positions are not.`);
    }
  }

  /** @param {(kept: Kept) => Partial<Kept>} change Not called unless Remember is on. */
  amend(change) {
    const kept = recall();
    if (kept && !keep({ ...kept, ...change(kept) })) {
      this.#tell("The browser has no room to remember that.");
    }
  }

  /**
   * The positions that were loaded last, in any tab, are the ones remembered.
   * @param {Holdings | null} before Those that this tab had.
   * @param {Holdings | null} holdings
   */
  replaceHoldings(before, holdings) {
    const kept = recall();
    if (!kept) return;
    const others = [before, holdings].some((own) => isSame(kept.holdings, own))
      ? null
      : kept.holdings;
    if (others && !holdings) return;
    if (!keep({ ...kept, holdings })) {
      // Older positions must not come back as if they were these.
      keep({ ...kept, holdings: others });
      this.#tell(NO_ROOM);
    } else if (others) {
      this.#tell(`These positions are now remembered, in place of another tab's ${others.name}.`);
    }
  }

  /**
   * The box is only half ticked while a reload would not bring back this tab's positions.
   * @param {boolean} isWanted The user has just ticked the box.
   */
  show(isWanted = false) {
    const [kept, { holdings }] = [recall(), this.#current()];
    const { name, loaded = 0 } = kept?.holdings ?? {};
    const lacksOwn = kept !== null && holdings !== null && !isSame(kept.holdings, holdings);
    this.#isOn = kept !== null;
    this.#box.checked = this.#isOn && !lacksOwn;
    this.#box.indeterminate = lacksOwn;
    let text = name === undefined ? "" : `Remembered: ${name}, loaded ${fullTime(loaded)}.`;
    if (lacksOwn) text += ` This tab's ${holdings.name} is not: tick the box to remember it.`;
    if (isWanted && !kept) text = "The browser does not let this page store anything.";
    setText(byId("remembered"), text);
  }
}
