// Numbers and times as people read them.

const WHOLE = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const CENTS = new Intl.NumberFormat("en-US", {
  maximumFractionDigits: 2,
  minimumFractionDigits: 2,
});
const COMPACT = new Intl.NumberFormat("en-US", {
  notation: "compact",
  minimumSignificantDigits: 3,
  maximumSignificantDigits: 3,
});

/** @param {string} [timeZone] The computer's, if not given. */
const formatsOf = (timeZone) => ({
  clock: new Intl.DateTimeFormat("en-GB", { timeStyle: "medium", timeZone }),
  day: new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeZone }),
  date: new Intl.DateTimeFormat("en-GB", { day: "numeric", month: "short", timeZone }),
  zone: new Intl.DateTimeFormat("en-US", { timeZoneName: "short", timeZone }),
  // Sweden writes dates as ISO 8601 does.
  iso: new Intl.DateTimeFormat("sv-SE", { dateStyle: "short", timeStyle: "medium", timeZone }),
});
let formats = formatsOf();

/** @param {string} name The zone of all times from now on, or "" for the computer's. */
export function setZone(name) {
  formats = formatsOf(name || undefined);
}

/** @param {number} version */
export const clock = (version) => formats.clock.format(version * 1000);

/** @param {number} version */
export const day = (version) => formats.day.format(version * 1000);

/** @param {number} version */
export const zone = (version) => formats.zone.formatToParts(version * 1000).at(-1)?.value ?? "";

/**
 * The time, with the date if it is not that of `now`.
 * @param {number} version
 * @param {number} now
 */
export function moment(version, now) {
  return day(version) === day(now) ? clock(version) : `${day(version)} ${clock(version)}`;
}

/**
 * Labels for a time axis. If it spans days, each new day has its date, and over months its year.
 * @param {number[]} versions In order.
 */
export function axisTimes(versions) {
  const [first, last] = [versions[0], versions[versions.length - 1]];
  if (last - first > 90 * 86_400) return versions.map(day);
  if (day(first) === day(last)) return versions.map(clock);
  const length = versions.every((version) => version % 60 === 0) ? 5 : 8;
  return versions.map((version, at) => {
    const time = clock(version).slice(0, length);
    const isNewDay = at === 0 || day(version) !== day(versions[at - 1]);
    return isNewDay ? `${formats.date.format(version * 1000)} ${time}` : time;
  });
}

/**
 * The value of a datetime-local input.
 * @param {number} version
 */
export const inputTime = (version) => formats.iso.format(version * 1000).replace(" ", "T");

/**
 * The inverse of inputTime.
 * @param {string} text
 * @returns {number} NaN if it is not a time.
 */
export function parseInputTime(text) {
  const asUtc = (/** @type {string} */ time) => Date.parse(`${time}Z`) / 1000;
  const wanted = asUtc(text);
  const correct = (/** @type {number} */ guess) =>
    Number.isNaN(guess) ? NaN : guess + wanted - asUtc(inputTime(guess));
  // Twice, as the clocks may change between the first guess and the answer.
  return correct(correct(wanted));
}

/** @param {number} version Gives the midnight before it. One at midnight ends the day before. */
export const startOfDay = (version) =>
  Math.max(0, parseInputTime(`${inputTime(version - 1).slice(0, 10)}T00:00`));

/** @param {number} seconds */
export function duration(seconds) {
  const minutes = Math.floor(seconds / 60);
  const hours = Math.floor(minutes / 60);
  if (minutes < 1) return `${seconds} s`;
  if (hours < 1) return `${minutes} min`;
  if (hours >= 48) return `${whole(Math.floor(hours / 24))} days`;
  return minutes % 60 === 0 || hours >= 10
    ? `${hours} h`
    : `${hours} h ${String(minutes % 60).padStart(2, "0")}`;
}

/**
 * The length of a window or the like, which is never rounded as an age is.
 * @param {number} seconds
 */
export function period(seconds) {
  const unit = seconds >= 48 * 3600 ? 86_400 : seconds >= 10 * 3600 ? 3600 : 60;
  if (seconds % unit === 0) return duration(seconds);
  const parts = {
    h: Math.floor(seconds / 3600),
    min: Math.floor(seconds / 60) % 60,
    s: seconds % 60,
  };
  return Object.entries(parts)
    .flatMap(([name, count]) => (count > 0 ? `${count} ${name}` : []))
    .join(" ");
}

/** @param {number} ms */
export function lag(ms) {
  if (Math.abs(ms) < 1000) return `${ms} ms`;
  return ms < 60_000 ? `${(ms / 1000).toFixed(1)} s` : duration(Math.round(ms / 1000));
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

/**
 * With as many decimals as it takes to show that it is over the limit, or else over nothing.
 * @param {number} share
 * @param {number} limit
 */
export function percentOver(share, limit) {
  const floor = share > limit ? limit : 0;
  const shown = [0, 1, 2, 3, 4, 5, 6].map((decimals) => (100 * share).toFixed(decimals));
  return `${shown.find((text) => Number(text) / 100 > floor + Number.EPSILON) ?? shown[0]}%`;
}

/** @param {number} value */
export const money = (value) => (Math.abs(value) < 1000 ? WHOLE : COMPACT).format(value);

/** @param {number} value Money, to the cent. */
export const exact = (value) => CENTS.format(value).replace("-", "−");

/**
 * @param {number} value
 * @param {(size: number) => string} format
 */
export function signed(value, format = (size) => size.toFixed(1)) {
  const size = format(Math.abs(value));
  if (size === format(0)) return size;
  return (value < 0 ? "−" : "+") + size;
}
