import { reasonOf } from "../data/api.js";
import { Paced } from "../data/paced.js";
import { counted, exact, moment, parseInputTime, whole } from "../model/format.js";
import { burstOf, endOf, originOf, placeOf } from "../model/inbox.js";
import { notify } from "./desktop.js";
import { byId, part, reconcile, setAttributes, setText, setTexts } from "./dom.js";
import { attempt } from "./forms.js";

/** @import { Query } from "../data/api.js" */
/** @import { InboxPage, RuleAlert } from "../data/risk-api.js" */
/** @import { Host } from "./risk-desk.js" */

const PAGE = 50;
const TYPING_PAUSE_MS = 200;
const MOST_ON_BADGE = 999;
const FILTERS = ["state", "kind", "rule", "book", "from", "to"];

/** The alerts of the user's rules. What has been done about them is kept by the cluster. */
export class Inbox {
  #dialog = /** @type {HTMLDialogElement} */ (byId("inbox"));
  #entries = part(this.#dialog, "entries");
  #button = byId("show-inbox");
  #loading = new Paced(() => this.#load(), TYPING_PAUSE_MS);
  /** @type {InboxPage | undefined} The last that the watch has read. */
  #newest;
  /** @type {{filter: Query, page: InboxPage} | undefined} What is on show. */
  #shown;
  /** @type {number[]} The `before` of each page after the first, up to the one that is wanted. */
  #pages = [];
  /** @type {number | undefined} The one that has been opened. */
  #burst;
  /** Whether the user has asked for the next reading. Otherwise no row moves under the pointer. */
  #isAsked = false;
  /** The newest id that the list has taken in. It takes in none that would come out of sight. */
  #through = 0;
  /** Whether the list waits for the pointer to leave. */
  #isHeld = false;
  #problem = "";
  #host;

  /** @param {Host} host */
  constructor(host) {
    this.#host = host;
    this.#button.onclick = () => {
      setText(part(this.#dialog, "error"), "");
      this.#dialog.showModal();
      this.#turnToTop();
      host.source().watch.renew();
    };
    byId("inbox-filters").oninput = byId("inbox-fresh").onclick = () => this.#turnToTop();
    // Enter would otherwise close the dialog.
    byId("inbox-filters").onkeydown = ({ key }) => key !== "Enter";
    byId("inbox-newer").onclick = () => this.#turnTo(this.#pages.slice(0, -1));
    byId("inbox-older").onclick = () => {
      const next = this.#shown?.page.next;
      if (next && next !== this.#pages.at(-1)) this.#turnTo([...this.#pages, next]);
    };
    byId("inbox-leave-burst").onclick = () => this.#openBurst(undefined);
    this.#offerMarks(byId("inbox-all"), () => [{}, this.#everyAlert]);
  }

  /** If each has a row, only those: an older alert may have come to fit the filter since. */
  get #everyAlert() {
    const { alerts = [], count = 0 } = this.#shown?.page ?? {};
    const areListed = this.#isHeld && alerts.length === count;
    return areListed ? { ids: alerts.map(({ id }) => id) } : { through: this.#through };
  }

  show() {
    const { newest, problem } = this.#host.source().watch;
    const before = this.#newest;
    this.#newest = newest;
    if (newest !== before && this.#dialog.open) this.#loading.soon();
    byId("inbox-fresh").hidden =
      !this.#shown || (!this.#isHeld && this.#shown.page.last <= this.#through);
    if (newest !== before && before) this.#notify(before.last);
    const open = newest?.open ?? 0;
    const badge = open > MOST_ON_BADGE ? `${MOST_ON_BADGE}+` : open || (problem && "?");
    setText(part(this.#button, "badge"), String(badge));
    const trouble = problem || this.#problem;
    setText(part(this.#dialog, "caution"), trouble && `Newer alerts cannot be read: ${trouble}.`);
  }

  /** @returns {Query} */
  get #filter() {
    const given = FILTERS.flatMap((name) => {
      const text = field(name).value.trim();
      if (!text || field(name).type !== "datetime-local") return text ? [[name, text]] : [];
      // The box has no seconds, so the end is that of its minute.
      const second = parseInputTime(text) + (name === "to" ? 59 : 0);
      return second >= 0 ? [[name, second]] : [];
    });
    return { ...Object.fromEntries(given), ...(this.#burst && { burst: this.#burst }) };
  }

  /** @param {number[]} pages */
  #turnTo(pages) {
    [this.#pages, this.#isAsked] = [pages, true];
    this.#loading.now();
  }

  #turnToTop() {
    this.#entries.scrollTop = 0;
    this.#turnTo([]);
  }

  /** @param {number | undefined} burst */
  #openBurst(burst) {
    this.#burst = burst;
    this.#turnToTop();
  }

  /** Whether a new alert would come where the user sees it. */
  get #isAtTop() {
    return this.#pages.length === 0 && this.#entries.scrollTop === 0;
  }

  /** Whether the user may be about to act on what is shown. */
  get #isPointedAt() {
    const pointed = ":is(li, .marking):hover, :is(li, #inbox-all) :focus-visible";
    return this.#entries.children.length > 0 && this.#dialog.querySelector(pointed) !== null;
  }

  async #load() {
    const [filter, pages, isAsked] = [this.#filter, this.#pages, this.#isAsked];
    const grouped = String(field("grouped").checked && !this.#burst);
    const before = pages.at(-1);
    const takesNew = this.#isAtTop;
    this.#isAsked = false;
    try {
      const { api } = this.#host.source();
      const page = await api.risk.inbox({
        ...filter,
        grouped,
        limit: PAGE,
        ...(before && { before }),
        ...(!takesNew && { through: this.#through }),
      });
      if (this.#problem) setText(part(this.#dialog, "error"), "");
      this.#problem = "";
      if (pages !== this.#pages) return;
      if (page.alerts.length === 0 && before) return this.#turnTo(pages.slice(0, -1));
      if (page.count === 0 && this.#burst) return this.#openBurst(undefined);
      const isHeld = (!isAsked && this.#isPointedAt) || (takesNew && !this.#isAtTop);
      this.#isHeld = isHeld && JSON.stringify(page) !== JSON.stringify(this.#shown?.page);
      if (!isHeld && takesNew) this.#through = page.last;
      if (!isHeld) this.#list({ filter, page });
      else if (isAsked) this.#turnTo([...pages]);
    } catch (error) {
      this.#problem = reasonOf(error);
      this.#isAsked ||= isAsked;
    }
    this.show();
  }

  /** @param {{filter: Query, page: InboxPage}} shown */
  #list(shown) {
    const { filter, page } = (this.#shown = shown);
    const number = this.#pages.length > 0 || page.next ? ` Page ${this.#pages.length + 1}.` : "";
    const opens = page.closed_until && moment(page.closed_until, Date.now() / 1000);
    setTexts(this.#dialog, {
      closed: opens
        ? `The market has closed as usual. You are told unless it opens by ${opens}.`
        : "",
      summary: `${counted(page.count, "alert")} here, and ${whole(page.open)} open in all.${number}`,
      all: `${filter.burst ? "This burst's" : "All"} ${whole(page.count)}:`,
    });
    byId("inbox-all").hidden = page.count === 0;
    byId("inbox-leave-burst").hidden = !filter.burst;
    field("newer").disabled = this.#pages.length === 0;
    field("older").disabled = page.next === null;
    setAttributes(byId("inbox-all"), { "data-state": String(filter.state ?? "") });
    reconcile(
      this.#entries,
      page.alerts,
      ({ id }) => id,
      (row, alert) => this.#showRow(row, alert),
    );
  }

  /** @type {(row: HTMLElement, alert: RuleAlert) => void} */
  #showRow(row, alert) {
    const { id, kind, state, until, burst, together } = alert;
    const told = alert.worst ?? alert;
    const { text, value } = told;
    const now = Date.now() / 1000;
    const isBurst = burstOf(alert, now) !== "";
    setTexts(row, {
      time: moment(told.version, now),
      text,
      origin: originOf(told, this.#host.source().cluster),
      end: endOf(told),
      until: until ? `snoozed until ${moment(until, now)}` : "",
      burst: burstOf(alert, now),
    });
    const isMoney = ["pnl", "sensitivity"].includes(kind) && value !== undefined;
    setAttributes(part(row, "text"), { title: isMoney ? exact(value) : "" });
    const isOpen = isBurst && (together?.open ?? 0) > 0;
    setAttributes(row, {
      "data-state": isOpen ? "open" : state,
      "data-kind": kind,
      "data-lasts": told.lasts,
    });
    part(row, "visit").onclick = () => this.#visit(told);
    part(row, "burst").onclick = () => this.#openBurst(burst);
    this.#offerMarks(row, () => (isBurst ? [{ burst }, { through: id }] : [{}, { ids: [id] }]));
  }

  /**
   * Only alerts that were there when the list was read are marked.
   * @param {HTMLElement} parent
   * @param {() => [Query, object]} which What narrows the filter, and the part of the body.
   */
  #offerMarks(parent, which) {
    const states = { acknowledge: "acknowledged", snooze: "snoozed", reopen: "open" };
    for (const [name, state] of Object.entries(states)) {
      // A second click would fall on the row that has taken this one's place.
      part(parent, name).onclick = ({ detail }) => detail > 1 || this.#mark(state, ...which());
    }
  }

  /** @type {(state: string, narrower: Query, which: {ids?: number[], through?: number}) => void} */
  #mark(state, narrower, which) {
    const { api, watch } = this.#host.source();
    const until = Math.round(Date.now() / 1000) + Number(field("snooze").value);
    const body = { state, ...which, ...(state === "snoozed" && { until }) };
    // Snoozing many would bring back those that are done with.
    const spared = state === "snoozed" && which.ids?.length !== 1 && { state: "open,snoozed" };
    attempt(this.#dialog, async () => {
      await api.risk.mark({ ...spared, ...this.#shown?.filter, ...narrower }, body);
      this.#turnTo([...this.#pages]);
      watch.renew();
    });
  }

  /** @param {number} after */
  #notify(after) {
    const { desktop, cluster } = this.#host.source();
    if (!desktop) return;
    for (const alert of this.#newest?.alerts.filter(({ id }) => id > after) ?? []) {
      const body = burstOf(alert, Date.now() / 1000) || originOf(alert, cluster);
      notify(alert, { body, tag: String(alert.burst) }, () => this.#revisit(alert));
    }
  }

  /** @param {RuleAlert} alert A notification may outlast a restore that has lost it. */
  async #revisit(alert) {
    const { api } = this.#host.source();
    const page = await api.risk.inbox({ before: alert.id + 1, limit: 1 }).catch(() => null);
    if (page?.alerts[0]?.id === alert.id) this.#visit(alert);
  }

  /** @param {RuleAlert} alert */
  async #visit(alert) {
    const place = placeOf(alert);
    this.#dialog.close();
    if (place && alert.kind === "broke_up") {
      // Its own version no longer lists the group.
      const { view, version, group } = alert;
      const { api } = this.#host.source();
      const found = await api.events(view, version, version).catch(() => undefined);
      place.at =
        found?.events.find(({ id, kind }) => id === group && kind === "broke_up")?.listed_at ??
        version;
    }
    if (place) this.#host.visit(place);
    else byId("show-rules").click();
  }
}

/** @param {string} name */
const field = (name) => /** @type {HTMLInputElement} */ (byId(`inbox-${name}`));
