// What the page keeps asking about the results that it has. None of it depends on positions: the
// followers are read with or without a book, so that asking does not show that there is one.

import { RECENT_STEPS } from "../model/crowds.js";
import { Inquiry } from "./inquiry.js";

/** @import { Api } from "./api.js" */
/** @import { Cluster, Followers, GroupEvent, Related, Subject } from "./types.js" */

const PAUSE_MS = 3000;
const CROWDS_PAUSE_MS = 2000;
const RELATED_LIMIT = 40;

/**
 * @param {Api} api
 * @param {Cluster} cluster
 * @param {() => void} changed
 */
export function makeInquiries(api, cluster, changed) {
  /** @returns {Inquiry<null, Followers[]>} */
  const followers = () =>
    new Inquiry(({ view, version }) => api.followers(view, version), PAUSE_MS, changed);
  return {
    /** Alerts need these also while history is on show. */
    liveFollowers: followers(),
    pastFollowers: followers(),
    /** @type {Inquiry<Subject, Related>} */
    related: new Inquiry(
      ({ view, version }, subject) => api.related(view, version, subject, RELATED_LIMIT),
      PAUSE_MS,
      changed,
    ),
    /** @type {Inquiry<string[], (GroupEvent & {view: string})[]>} The given views' recent events. */
    crowds: new Inquiry(
      async ({ version }, views) => {
        const from = version - RECENT_STEPS * cluster.step;
        const read = async (/** @type {string} */ view) =>
          (await api.events(view, from, version)).events.map((event) => ({ ...event, view }));
        return (await Promise.all(views.map(read))).flat();
      },
      CROWDS_PAUSE_MS,
      changed,
    ),
  };
}
