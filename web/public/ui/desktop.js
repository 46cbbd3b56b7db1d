// Notifications on the desktop. They outlast the page, unless it takes them back.

/** @type {Map<Notification, string>} Those on show, with their views. */
const shown = new Map();

export async function mayNotify() {
  return "Notification" in window && (await Notification.requestPermission()) === "granted";
}

/**
 * @param {{text: string, view: string}} alert
 * @param {{body: string, tag: string}} options
 * @param {() => void} visit
 */
export function notify({ text, view }, options, visit) {
  const notification = new Notification(text, options);
  shown.set(notification, view);
  notification.onclose = () => shown.delete(notification);
  notification.onclick = () => {
    window.focus();
    visit();
  };
}

/** @param {(view: string) => boolean} isMeant Without it, all go. */
export function withdrawNotifications(isMeant = () => true) {
  for (const [notification, view] of shown) {
    if (isMeant(view) && shown.delete(notification)) notification.close();
  }
}
