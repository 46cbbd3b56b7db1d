import { MAX_EVENTS } from "../data/event-log.js";
import { clock, counted, day, moment, whole } from "../model/format.js";
import { byId, onItem, part, reconcile, setAttributes, setText, setTexts } from "./dom.js";

/** @import { EventLog } from "../data/event-log.js" */
/** @import { GroupEvent } from "../data/types.js" */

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
   * @param {number} version The one on show.
   */
  show(log, version) {
    const { events, from, to, problem } = log;
    const range = to ? `since ${moment(from, to)}` : "";
    setText(part(this.#root, "note"), problem ? `Not updating: ${problem}.` : range);
    part(this.#root, "empty").hidden = !to || events.length > 0;
    byId("earlier-events").hidden = !to || events.length >= MAX_EVENTS;

    const ahead = events.filter((event) => event.version > version).length;
    const state = [events.length, ahead, from, day(to)].join();
    if (log === this.#log && state === this.#drawn) return;
    [this.#log, this.#drawn] = [log, state];
    reconcile(this.#list, events, keyOf, (item, event, index) => {
      const newDay = day(event.version) !== day(events[index - 1]?.version ?? to);
      setAttributes(item, {
        "data-kind": event.kind,
        "data-ahead": index < ahead,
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
  }
}

/** @param {GroupEvent} event */
function sizeText({ kind, size, size_before: before }) {
  if (kind === "grew") return `${whole(before)} → ${whole(size)}`;
  return kind === "formed" ? counted(size, "member") : `had ${whole(before)}`;
}
