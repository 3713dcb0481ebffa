
// Lanes over virtual time. A lane has a name, bars for its faults, marks for its failures, and the bins in which it printed.

const faultLooks = {
  kill: ["#1c2430", "off"], crash: ["#d9730d", "crashed"], pause: ["#7c4dbe", "paused"], partition: ["#1f62b7", "partitioned"],
  cut_off: ["#4fb3e8", "cut off"], hold: ["#c2418f", "held"],
  set: ["#9bb53a", "other settings"], router: ["#0e8f8f", "router down"],
};
const lookOf = (action) => faultLooks[action] ?? ["#5d6879", action];

function timeTicks(end) {
  const step = [1, 2, 5, 10].map((digit) => digit * 10 ** Math.floor(Math.log10(end / 10))).find((each) => end / each <= 10);
  return Array.from({ length: Math.floor(end / step) + 1 }, (_, index) => index * step);
}

function lanesFigure(lanes, { end, bin }) {
  const [width, left, right, laneHeight, axisHeight] = [1200, 150, 24, 22, 22];
  const height = lanes.length * laneHeight;
  const x = (seconds) => left + (seconds / end) * (width - left - right);
  const titled = (node, text) => fill(node, {}, [shape("title", {}, text)]);
  // Faults that overlap keep to their own parts of the lane.
  const rows = { set: [17, 3], router: [17, 3], partition: [12, 5], cut_off: [12, 5] };
  const drawBar = ({ action, from, until, text }) => {
    const [y, barHeight] = rows[action] ?? [2, 10];
    return titled(shape("rect", { class: `bar ${action}`, x: x(from), y, width: Math.max(x(until) - x(from), 2), height: barHeight, fill: lookOf(action)[0] }),
      `${text}, ${until > from ? `from ${asInstant(from)} for ${asDuration(until - from)}` : `at ${asInstant(from)}`}`);
  };
  const drawLane = ({ name, bars, marks = [], printed = [] }, index) => {
    const label = titled(shape("text", { x: left - 8, y: 15, "text-anchor": "end" }, name.length > 22 ? `…${name.slice(-21)}` : name), name);
    return shape("g", { class: "lane", transform: `translate(0 ${index * laneHeight})` },
      shape("rect", { class: "track", x: left, y: 1, width: width - left - right, height: laneHeight - 2 }),
      label,
      shape("path", { class: "printed", d: printed.map((each) => `M${x((each + 0.5) * bin).toFixed(1)} 5v12`).join("") }),
      bars.map(drawBar),
      marks.map(({ at, text }) => titled(shape("path", { class: "mark", d: `M${x(at)} 2l8 9l-8 9l-8 -9z` }), `${asInstant(at)}: ${text}`)));
  };
  const key = (style, text) => element("span", {}, element("i", { style }), text);
  const actions = new Set(lanes.flatMap(({ bars }) => bars.map(({ action }) => action)));
  return [
    shape("svg", { class: "lanes", viewBox: `0 0 ${width} ${height + axisHeight}`, role: "img" },
      lanes.map(drawLane),
      timeTicks(end).flatMap((at) => [shape("line", { x1: x(at), x2: x(at), y1: 0, y2: height + 4 }),
        shape("text", { x: x(at), y: height + 17, "text-anchor": "middle" }, asDuration(at))])),
    element("div", { class: "legend note" },
      [...actions].map((action) => key(`background: ${lookOf(action)[0]}`, lookOf(action)[1])),
      lanes.some(({ printed }) => printed?.length) && key("background: #c3cad6", "printed"),
      lanes.some(({ marks }) => marks?.length) && key("background: var(--bad)", "the failure showed")),
  ];
}
