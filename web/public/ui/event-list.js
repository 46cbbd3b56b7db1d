import { isRecent } from "../model/crowds.js";
import { clock, counted, day, moment, whole } from "../model/format.js";
import { eventRemarks } from "../model/gaps.js";
import { byId, keysOf, onItem, part, reconcile, setAttributes, setText, setTexts } from "./dom.js";

/** @import { EventLog } from "../data/event-log.js" */
/** @import { GroupEvent, View } from "../data/types.js" */
/** @import { Scene } from "../model/status.js" */

const KINDS = { formed: "formed", grew: "grew", broke_up: "broke up" };

/** @param {GroupEvent} event */
const keyOf = ({ version, kind, id }) => `${version} ${kind} ${id}`;

/** The events, newest first. In history, those still to come are dimmed. */
export class EventList {
  #root = byId("events");
  #list = part(this.#root, "list");
  /** @type {EventLog | undefined} */
  #log;
  #drawn = "";
  #ahead = 0;

  /** @param {(event: GroupEvent) => void} visit */
  constructor(visit) {
    onItem(this.#list, "click", (key) => {
      const event = this.#log?.events.find((other) => keyOf(other) === key);
      if (event) visit(event);
    });
    byId("earlier-events").onclick = () => this.#log?.showEarlier();
  }

  /**
   * @param {EventLog} log
   * @param {Scene} scene
   * @param {number} step
   * @param {View | undefined} view
   */
  show(log, { result, history }, step, view) {
    const { from, to, problem, isCurrent } = log;
    const known = isCurrent ? log.events : [];
    // A row that is about to be clicked must not move, so newer ones wait, and are counted.
    const top =
      log === this.#log && !history && this.#list.matches(":hover") && keysOf(this.#list)[0];
    const waiting = Math.max(
      0,
      known.findIndex((event) => keyOf(event) === top),
    );
    const events = known.slice(waiting);
    const range = isCurrent ? `${moment(from, to)} to ${moment(to, from)}` : "";
    const note = waiting > 0 ? `${counted(waiting, "newer event")}: move the pointer away` : range;
    setText(part(this.#root, "note"), problem ? `Not updating: ${problem}.` : note);
    const remarks = isCurrent ? eventRemarks(log, step, view) : [];
    reconcile(part(this.#root, "remarks"), remarks, (_, index) => index, setText);
    byId("earlier-events").hidden = !isCurrent || !log.hasEarlier;

    const ahead = events.filter((event) => event.version > (result?.version ?? to)).length;
    const recent = events.filter((event) => isRecent(event, result)).length;
    const state = [
      events.length,
      events[0]?.version,
      ahead,
      recent,
      from,
      day(to),
      clock(from),
    ].join();
    if (log === this.#log && state === this.#drawn) return;
    [this.#log, this.#drawn] = [log, state];
    reconcile(this.#list, events, keyOf, (item, event, index) => {
      const newDay = day(event.version) !== day(events[index - 1]?.version ?? to);
      setAttributes(item, {
        "data-kind": event.kind,
        "data-ahead": index < ahead,
        "data-recent": isRecent(event, result),
        "data-day": newDay ? day(event.version) : "",
      });
      setTexts(item, {
        time: clock(event.version),
        id: `#${event.id}`,
        kind: KINDS[event.kind] ?? event.kind,
        size: sizeText(event),
        sample: `${event.sample.join(" ")} …`,
      });
    });
    if (history && ahead !== this.#ahead && !this.#list.matches(":hover")) {
      const above = /** @type {HTMLElement | undefined} */ (
        this.#list.children[Math.max(ahead - 1, 0)]
      );
      this.#list.scrollTop = above?.offsetTop ?? 0;
    }
    this.#ahead = ahead;
  }
}

/** @param {GroupEvent} event */
function sizeText({ kind, size, size_before: before }) {
  if (kind === "grew") return `${whole(before)} → ${whole(size)}`;
  return kind === "formed" ? counted(size, "member") : `had ${whole(before)}`;
}
