// A changed list view has no result until the next close, which may be hours away. Meanwhile its
// new groups stand above those of the last result.

import { byId, reconcile, setAttributes, setTexts } from "./dom.js";

/** @import { Inquiries } from "../data/inquiries.js" */
/** @import { View } from "../data/types.js" */
/** @import { Scene } from "../model/status.js" */

/**
 * @param {Inquiries["preview"]} inquiry
 * @param {Scene} scene
 * @param {View | undefined} view
 * @param {number | null | undefined} newest The view's newest version.
 */
export function showPreview(inquiry, { result, history }, view, newest) {
  const isNewest = !history || result?.version === newest;
  const isOutdated = isNewest && (view?.definition ?? 0) > (result?.definition ?? Infinity);
  const waitsLong = history || (result?.step ?? 1) > 1;
  inquiry.follow(isOutdated && waitsLong ? result : undefined, true, view?.definition);
  const groups = inquiry.outcome?.answer;
  byId("preview").hidden = !groups;
  setTexts(byId("preview"), { outcome: groups?.length ? "these groups:" : "no group." });
  reconcile(
    byId("preview-groups"),
    groups ?? [],
    (_, rank) => rank,
    (item, { members }) => {
      setTexts(item, { label: String(members.length), text: members.join(" ") });
      setAttributes(item, { title: members.join(" ") });
    },
  );
}
