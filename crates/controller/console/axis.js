// A time axis that keeps given moments apart, however close they are: a thousand forks in a minute
// would share one pixel of an even axis over a week.

const TICK_GAP = 120;
const DAY = 86_400_000;

// Each gap between `moments` gets a share of the width that grows only with its logarithm.
export function timeAxis(moments, left, right) {
  const times = [...new Set(moments)].sort((a, b) => a - b);
  const weights = times.map((time, index) => (index === 0 ? 0 : 1 + Math.log10(1 + (time - times[index - 1]) / 1000)));
  const total = weights.reduce((sum, weight) => sum + weight, 0) || 1;
  let reached = 0;
  const places = weights.map((weight) => left + ((right - left) * (reached += weight)) / total);

  const between = (from, to) => (value) => {
    const index = from.findIndex((known) => known >= value);
    if (index <= 0) return to.at(index);
    return to[index - 1] + ((to[index] - to[index - 1]) * (value - from[index - 1])) / (from[index] - from[index - 1]);
  };
  const [xOf, timeAt] = [between(times, places), between(places, times)];

  const count = Math.max(1, Math.floor((right - left) / TICK_GAP));
  const marks = Array.from({ length: count + 1 }, (_, tick) => left + ((right - left) * tick) / count);
  const label = (x, index) => {
    const time = timeAt(x);
    const isCrowded = [marks[index - 1], marks[index + 1]].some((other) => other && Math.abs(timeAt(other) - time) < 2000);
    const day = times.at(-1) - time > DAY / 2 ? { month: "short", day: "numeric" } : {};
    const seconds = day.day && !isCrowded ? {} : { second: "2-digit", fractionalSecondDigits: isCrowded && !day.day ? 3 : undefined };
    return new Date(time).toLocaleString([], { ...day, hour: "2-digit", minute: "2-digit", hourCycle: "h23", ...seconds });
  };
  return { xOf, timeAt, ticks: marks.map((x, index) => ({ x, label: label(x, index) })) };
}
