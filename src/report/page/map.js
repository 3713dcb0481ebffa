
// The topology. Zooming moves the dots apart and keeps their size, so more labels fit.

const loadColours = [
  ["idle", "#d5dae3", (load) => load.peak_use === 0 && load.bytes === 0 && load.drops === 0],
  ["dropped packets", "#c2372d", (load) => load.drops > 0],
  ["peak under 10%", "#7fb0e6", (load) => load.peak_use < 0.1],
  ["10% to 60%", "#1f62b7", (load) => load.peak_use < 0.6],
  ["over 60%", "#e07b12", () => true],
];
const colourOf = (load) => loadColours.find(([, , applies]) => applies(load))[1];
const loadText = (load) =>
  `peak use ${asPercent(load.peak_use)}, peak queue ${asBytes(load.peak_queue)}, ${counted(load.drops, "drop")}`;

function nodeText(node) {
  const names = node.first_guests.map((guest) => data.run.guests[guest][0]).join(", ");
  const guests = counted(node.guests, "guest") + (names ? `: ${names}` : "") + (node.guests > node.first_guests.length ? ", …" : "");
  return `${node.name}\n${counted(node.routers, "router")}, ${guests}\nInside: ${loadText(node.load)}`;
}

function edgeText({ nodes }, edge) {
  return `${nodes[edge.a].name} – ${nodes[edge.b].name}\n${counted(edge.paths, "path")}, ${asDuration(edge.latency)}, ` +
    `${asBytes(edge.load.bytes)} carried\n${loadText(edge.load)}`;
}

// Turns the layout so that its long side is level, and returns places that fit the picture.
function fitPlaces(nodes, width, height) {
  const mean = (value) => nodes.reduce((sum, node) => sum + value(node), 0) / nodes.length;
  const [midX, midY] = [mean(({ x }) => x), mean(({ y }) => y)];
  const angle = Math.atan2(2 * mean(({ x, y }) => (x - midX) * (y - midY)), mean(({ x, y }) => (x - midX) ** 2 - (y - midY) ** 2)) / 2;
  const stretch = (values, size, margin) => {
    const [low, high] = [Math.min(...values), Math.max(...values)];
    return values.map((value) => (high - low < 1e-3 ? size / 2 : margin + ((value - low) / (high - low)) * (size - 2 * margin)));
  };
  const xs = stretch(nodes.map(({ x, y }) => x * Math.cos(angle) + y * Math.sin(angle)), width, nodes.length > 12 ? 70 : 250);
  const ys = stretch(nodes.map(({ x, y }) => y * Math.cos(angle) - x * Math.sin(angle)), height, 40);
  return xs.map((x, index) => ({ x, y: ys[index] }));
}

// Larger dots get their labels first. A label that would cover another, or a dot, waits for a closer look.
function placeLabels(dots) {
  const taken = dots.map(({ x, y, radius }) => ({ x, y, halfWidth: radius, halfHeight: radius }));
  const collides = (box) => taken.some((other) =>
    Math.abs(other.x - box.x) < other.halfWidth + box.halfWidth && Math.abs(other.y - box.y) < other.halfHeight + box.halfHeight);
  for (const { x, y, radius, label } of [...dots].sort((a, b) => b.radius - a.radius)) {
    const [halfWidth, halfHeight] = [label.textContent.length * 3.2, 6];
    const [beside, below] = [radius + halfWidth + 3, radius + halfHeight + 1];
    const box = [[0, below], [0, -below], [beside, 0], [-beside, 0]]
      .map(([dx, dy]) => ({ x: x + dx, y: y + dy, halfWidth, halfHeight }))
      .find((candidate) => !collides(candidate));
    fill(label, box ? { x: box.x, y: box.y + 4, display: "inline" } : { display: "none" }, []);
    if (box) taken.push(box);
  }
}

function mapCard(map) {
  const [width, height] = [1200, map.nodes.length > 12 ? 720 : map.nodes.length > 2 ? 340 : 120];
  const places = fitPlaces(map.nodes, width, height);
  const mostGuests = Math.max(1, ...map.nodes.map(({ guests }) => guests));
  const mostBytes = map.edges.reduce((most, { load }) => Math.max(most, load.bytes), 1);
  const largestDot = map.nodes.length > 200 ? 2 : map.nodes.length > 60 ? 5 : 9;

  const dots = map.nodes.map((node) => {
    const radius = 4 + largestDot * Math.sqrt(node.guests / mostGuests);
    const colour = node.load.bytes + node.load.drops > 0 ? colourOf(node.load) : "#7c8797";
    const look = { r: radius, fill: node.guests ? colour : "#fff", stroke: node.guests ? "#fff" : colour };
    return { radius, circle: shape("circle", look, shape("title", {}, nodeText(node))), label: shape("text", {}, node.name) };
  });
  const edges = [...map.edges].sort((a, b) => a.load.drops - b.load.drops || a.load.bytes - b.load.bytes);
  const lines = edges.map((edge) => shape("line",
    { stroke: colourOf(edge.load), "stroke-width": 1.2 + 3.5 * Math.sqrt(edge.load.bytes / mostBytes) },
    shape("title", {}, edgeText(map, edge))));

  const view = { zoom: 1, x: 0, y: 0 };
  const draw = () => {
    dots.forEach((dot, index) => {
      Object.assign(dot, { x: places[index].x * view.zoom + view.x, y: places[index].y * view.zoom + view.y });
      fill(dot.circle, { cx: dot.x, cy: dot.y }, []);
    });
    edges.forEach(({ a, b }, index) => fill(lines[index], { x1: dots[a].x, y1: dots[a].y, x2: dots[b].x, y2: dots[b].y }, []));
    placeLabels(dots);
  };
  const zoomBy = (factor) => {
    Object.assign(view, {
      zoom: view.zoom * factor, x: width / 2 + (view.x - width / 2) * factor, y: height / 2 + (view.y - height / 2) * factor,
    });
    draw();
  };
  const drag = (event) => {
    if (event.buttons !== 1) return;
    const scale = width / event.currentTarget.clientWidth;
    Object.assign(view, { x: view.x + event.movementX * scale, y: view.y + event.movementY * scale });
    draw();
  };
  draw();

  const picture = shape("svg", { class: "map", viewBox: `0 0 ${width} ${height}`, pointermove: drag },
    lines, dots.map(({ circle }) => circle), dots.map(({ label }) => label));
  const tools = [button("Zoom in", () => zoomBy(1.6)), button("Zoom out", () => zoomBy(1 / 1.6)),
    button("Reset", () => { Object.assign(view, { zoom: 1, x: 0, y: 0 }); draw(); })];
  const legend = element("div", { class: "legend note" }, [0, 2, 3, 4, 1].map((index) => loadColours[index])
    .map(([name, colour]) => element("span", {}, element("i", { style: `background: ${colour}` }), name)));
  const about = `Each dot is a ${map.kind}, filled if it has guests. A line stands for all the paths between two dots, ` +
    "and is wider the more they carried. Point at either for figures, and drag to move.";
  return card({ title: `${counted(map.routers, "router")} and ${counted(map.links, "link")}`, wide: true, tools },
    note(about), picture, legend);
}
