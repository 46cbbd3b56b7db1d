// Numbers and times as people read them. Times are in the computer's zone.

const CLOCK = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });
const DAY = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium" });
const ZONE = new Intl.DateTimeFormat("en-US", { timeZoneName: "short" });
const WHOLE = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const COMPACT = new Intl.NumberFormat("en-US", {
  notation: "compact",
  minimumSignificantDigits: 3,
  maximumSignificantDigits: 3,
});

/** @param {number} version */
export const clock = (version) => CLOCK.format(version * 1000);

/** @param {number} version */
export const day = (version) => DAY.format(version * 1000);

/** @param {number} version */
export const zone = (version) => ZONE.formatToParts(version * 1000).at(-1)?.value ?? "";

/**
 * The time, with the date if it is not that of `now`.
 * @param {number} version
 * @param {number} now
 */
export function moment(version, now) {
  return day(version) === day(now) ? clock(version) : `${day(version)} ${clock(version)}`;
}

/**
 * The value of a datetime-local input.
 * @param {number} version
 */
export function inputTime(version) {
  const offsetS = new Date(version * 1000).getTimezoneOffset() * 60;
  return new Date((version - offsetS) * 1000).toISOString().slice(0, 19);
}

/** @param {number} seconds */
export function duration(seconds) {
  const minutes = Math.floor(seconds / 60);
  const hours = Math.floor(minutes / 60);
  if (minutes < 1) return `${seconds} s`;
  if (hours < 1) return `${minutes} min`;
  if (hours >= 48) return `${Math.floor(hours / 24)} days`;
  return minutes % 60 === 0 ? `${hours} h` : `${hours} h ${String(minutes % 60).padStart(2, "0")}`;
}

/** @param {number} value */
export const whole = (value) => WHOLE.format(value);

/**
 * @param {number} value
 * @param {string} noun
 */
export const counted = (value, noun) => `${whole(value)} ${noun}${value === 1 ? "" : "s"}`;

/** @param {number} share */
export const percent = (share) => `${Math.round(100 * share)}%`;

/** @param {number} value */
export const money = (value) => (Math.abs(value) < 1000 ? WHOLE : COMPACT).format(value);

/**
 * @param {number} value
 * @param {(size: number) => string} format
 */
export function signed(value, format = (size) => size.toFixed(1)) {
  const size = format(Math.abs(value));
  if (size === format(0)) return size;
  return (value < 0 ? "−" : "+") + size;
}
