
// Charts, each with its figures as CSV and its picture as PNG.

const palette = ["#1f62b7", "#e07b12", "#2a9459", "#c2372d", "#7a55b5", "#7c8797"];
Chart.defaults.font.family = getComputedStyle(document.body).fontFamily;
Chart.defaults.color = "#5d6879";
Chart.defaults.borderColor = "#e8ecf2";
Chart.defaults.animation = false;

// Numbers the scenario's events, as in their table, above a dashed line at each.
const eventMarks = {
  id: "eventMarks",
  afterDatasetsDraw({ ctx, chartArea, scales }) {
    ctx.save();
    ctx.strokeStyle = ctx.fillStyle = "#7c8797";
    ctx.setLineDash([4, 4]);
    ctx.textAlign = "center";
    let lastX = -Infinity;
    (data.events ?? []).forEach((event, index) => {
      const x = scales.x.getPixelForValue(event.at);
      if (x - lastX < 14) return;
      lastX = x;
      ctx.beginPath();
      ctx.moveTo(x, chartArea.top);
      ctx.lineTo(x, chartArea.bottom);
      ctx.stroke();
      ctx.fillText(String(index + 1), x, chartArea.top - 7);
    });
    ctx.restore();
  },
};

function save(name, href) {
  element("a", { download: name.toLowerCase().replace(/\W+/g, "-").replace(/-(\w+)$/, ".$1"), href }).click();
}

function csvOf(xName, series) {
  const field = (text) => `"${text.replace(/^[=+\-@\t\r]/, "'$&").replaceAll('"', '""')}"`;
  const heading = [xName, ...series.map(({ label }) => label)].map(field);
  const rows = series[0].points.map(({ x }, row) => [x, ...series.map(({ points }) => points[row].y ?? "")]);
  return [heading, ...rows].map((row) => `${row.join(",")}\n`).join("");
}

const overBins = (width, values) => values.map((y, bin) => ({ x: Number((bin * width).toPrecision(12)), y }));
// The last bin may be cut short by the end of the run.
const perSecond = (width, counts, scale = 1) =>
  overBins(width, counts.map((count, bin) => count && (count * scale) / Math.min(width, data.run.shown - bin * width)));
// A step needs a point at its end too.
const closed = (points) => [...points, { x: Math.max(data.run.shown, points.at(-1).x), y: points.at(-1).y }];

// On a linear axis, a spike would flatten the rest.
function needsLogAxis(series) {
  const values = series.flatMap(({ points }) => points.map(({ y }) => y)).filter((y) => y > 0).sort((a, b) => a - b);
  return values.at(-1) > 10 * values[Math.floor(values.length / 2)];
}

function valueAxis(log, format) {
  const roundOnly = (value, index, ticks) => (ticks.length < 12 || /^[13]\.000/.test(value.toExponential(3)) ? format(value) : null);
  return { type: log ? "logarithmic" : "linear", beginAtZero: !log, ticks: { callback: log ? roundOnly : format } };
}

function datasetOf({ label, points }, index, { filled, stepped, dotted }) {
  const alone = ({ dataIndex }) => (points[dataIndex - 1]?.y ?? points[dataIndex + 1]?.y ?? null) === null;
  return {
    label, stepped, data: stepped ? closed(points) : points, fill: filled, borderWidth: 1.6,
    borderColor: palette[index], backgroundColor: palette[index] + (filled ? "22" : ""),
    pointRadius: (context) => (dotted ? 2.5 : !stepped && alone(context) ? 2 : 0), showLine: !dotted,
  };
}

function chartCard({ title, about, series, format, overWallTime, mayBeLog, filled = false, stepped = false, dotted, wide }) {
  const xName = overWallTime ? "wall time (s)" : "virtual time (s)";
  let log = Boolean(mayBeLog) && needsLogAxis(series);
  const canvas = element("canvas", { role: "img", "aria-label": title });
  const settings = {
    type: "line",
    data: { datasets: series.map((each, index) => datasetOf(each, index, { filled, stepped, dotted })) },
    plugins: overWallTime ? [] : [eventMarks],
    options: {
      maintainAspectRatio: false,
      layout: { padding: { top: 16 } },
      interaction: { mode: "index", intersect: false },
      scales: {
        x: { type: "linear", min: 0, max: overWallTime ? series[0].points.at(-1).x : data.run.shown || undefined,
             title: { display: true, text: xName }, ticks: { includeBounds: false, maxRotation: 0 } },
        y: valueAxis(log, format),
      },
      plugins: {
        legend: { display: series.length > 1 || Boolean(series[0].named), position: "bottom", labels: { boxWidth: 14, boxHeight: 2 } },
        tooltip: { callbacks: {
          title: ([item]) => asInstant(item.parsed.x),
          label: (item) => `${item.dataset.label}: ${item.raw.y === null ? "none" : format(item.raw.y)}`,
        } },
      },
    },
  };
  // A chart takes its size from the page, so it is drawn once its card is there.
  queueMicrotask(() => new Chart(canvas, settings));
  const switchAxis = ({ target }) => {
    log = !log;
    target.textContent = log ? "Linear" : "Log";
    const chart = Chart.getChart(canvas);
    chart.options.scales.y = valueAxis(log, format);
    chart.update();
  };
  const tools = [
    button(log ? "Linear" : "Log", switchAxis),
    button("CSV", () => save(`${title}.csv`, `data:text/csv;charset=utf-8,${encodeURIComponent(csvOf(xName, series))}`)),
    button("PNG", () => save(`${title}.png`, canvas.toDataURL())),
  ];
  return card({ title, tools, wide }, note(about), element("div", { class: "plot" }, canvas));
}
