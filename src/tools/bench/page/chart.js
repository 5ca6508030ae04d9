// Panels on one time axis: TTFT, paired waits, a lane for each pod, and open streams. It is a canvas,
// because 100,000 SVG elements would make the page unusable.
const CATEGORY_COLORS = {
  transfer: "#2f6fd0", local_prefill: "#ee7f11", cancelled: "#a3abb6", refused: "#9350c4", failed: "#d1201a",
};
const STATE_COLORS = { fault: "#f6c1bd", dead: "#2a3140", quarantined: "#12907d" };
const LABEL_WIDTH = 76;
const LINE_HEIGHT = 12;
const canvas = document.getElementById("chart");
const context = canvas.getContext("2d");
const tooltip = document.getElementById("tooltip");

const requests = data.requests.map(([id, sentMs, waitMs, category, pod, inputLength]) =>
  ({ id, sentMs, waitMs, category, pod, inputLength }));
const requestsByCategory = Object.keys(CATEGORY_COLORS)
  .map((category) => [category, requests.filter((request) => request.category === category)])
  .filter(([, members]) => members.length > 0);
const faults = [...report.episodes.map((episode) => ({ ...episode, target: episode.pod })), ...data.other_faults]
  .sort((left, right) => left.start_ms - right.start_ms);
const laneNames = new Set([
  ...Array.from({ length: data.run.pods }, (_, index) => `pod/${index}`),
  ...data.other_faults.map((fault) => fault.target).sort(),
]);
const laneIndices = new Map([...laneNames].map((name, index) => [name, index]));
const laneHeight = Math.max(3, Math.min(18, Math.floor(540 / laneNames.size)));
const scatterPanel = { top: 24, height: 300 };
const pairedPanel = pairedTurns.length > 0 ? { top: 378, height: 240 } : null;
const lanePanel = { top: pairedPanel ? 648 : 350, height: laneHeight * laneNames.size };
const streamPanel = { top: lanePanel.top + lanePanel.height + 28, height: 50 };
const chartHeight = streamPanel.top + streamPanel.height + 24;
const fullRange = { startMs: 0, endMs: Math.max(1000, data.run.traffic_end_ms * 1.01) };
const logMinimum = Math.floor(Math.log10(requests.reduce((low, { waitMs }) => Math.min(low, Math.max(1, waitMs)), 100)));
// The axis always includes 30 s, so that runs can be compared by eye.
const logMaximum = Math.log10(requests.reduce((high, { waitMs }) => Math.max(high, waitMs), 30000) * 1.7);
const verdictSpans = listVerdictSpans();
const hiddenCategories = new Set();
let range = fullRange;
let width = 0;
let dragStartX = null;

// Each tracker reports the same change, so only the first report of each is kept.
function listVerdictSpans() {
  const spans = [];
  const openSpans = new Map();
  for (const event of data.liveness_events) {
    const openSpan = openSpans.get(event.pod);
    if (openSpan?.verdict === event.verdict) continue;
    if (openSpan) openSpan.end_ms = event.time_ms;
    const span = { ...event, target: event.pod, start_ms: event.time_ms, end_ms: fullRange.endMs };
    openSpans.set(event.pod, span);
    if (event.verdict !== "healthy") spans.push(span);
  }
  return spans;
}

const getScale = () => (width - LABEL_WIDTH) / (range.endMs - range.startMs);
const getX = (timeMs) => LABEL_WIDTH + (timeMs - range.startMs) * getScale();
const getTimeMs = (x) => range.startMs + (x - LABEL_WIDTH) / getScale();
const getLaneTop = (name) => lanePanel.top + laneIndices.get(name) * laneHeight;

function getWaitY(waitMs) {
  const position = (Math.log10(Math.max(1, waitMs)) - logMinimum) / (logMaximum - logMinimum);
  return scatterPanel.top + scatterPanel.height * (1 - position);
}

function drawRectangle(color, x, y, rectangleWidth, height) {
  context.fillStyle = color;
  context.fillRect(x, y, rectangleWidth, height);
}

function drawText(text, x, y, align = "left", color = "#5b6675") {
  context.fillStyle = color;
  context.textAlign = align;
  context.fillText(text, x, y);
}

function drawSpan(color, span, y, height) {
  drawRectangle(color, getX(span.start_ms), y, Math.max(2, (span.end_ms - span.start_ms) * getScale()), height);
}

function drawAxes() {
  for (let exponent = logMinimum; exponent <= logMaximum; exponent++) {
    drawRectangle("#e3e6ea", LABEL_WIDTH, getWaitY(10 ** exponent), width, 1);
    drawText(formatDuration(10 ** exponent), LABEL_WIDTH - 8, getWaitY(10 ** exponent), "right");
  }
  const minimumStepMs = 80 / getScale();
  const stepMs = [1, 2, 5, 10].map((factor) => factor * 10 ** Math.floor(Math.log10(minimumStepMs)))
    .find((step) => step >= minimumStepMs);
  for (let timeMs = Math.ceil(range.startMs / stepMs) * stepMs; getX(timeMs) < width - 20; timeMs += stepMs) {
    for (const panel of [scatterPanel, pairedPanel, streamPanel].filter(Boolean)) {
      drawRectangle("#eef0f3", getX(timeMs), panel.top, 1, panel.height);
      drawText(formatTime(timeMs + 0), getX(timeMs), panel.top + panel.height + 12, "center");
    }
  }
  for (const [name, index] of laneIndices) {
    drawRectangle("#f1f3f6", LABEL_WIDTH, getLaneTop(name), width, laneHeight - 1);
    if (index % Math.ceil(LINE_HEIGHT / laneHeight) !== 0) continue;
    drawText(name, LABEL_WIDTH - 8, getLaneTop(name) + laneHeight / 2, "right");
  }
}

function drawFaults() {
  let labelEndX = 0;
  let bandEndMs = -Infinity;
  for (const fault of faults) {
    drawSpan(STATE_COLORS.fault, fault, getLaneTop(fault.target), laneHeight - 1);
    if (fault.end_ms > bandEndMs) {
      const band = { start_ms: Math.max(fault.start_ms, bandEndMs), end_ms: fault.end_ms };
      drawSpan("#d1201a12", band, scatterPanel.top, scatterPanel.height);
      bandEndMs = fault.end_ms;
    }
    const x = getX(fault.start_ms);
    drawRectangle("#d1201a70", x, scatterPanel.top, 1, scatterPanel.height);
    // "pause supervisor + kill rank" becomes "pause + kill", because the target follows.
    const actions = new Set(fault.kind.split(" + ").map((part) => part.split(" ")[0]));
    const label = `${[...actions].join(" + ")} ${fault.target}`;
    if (x < Math.max(labelEndX, LABEL_WIDTH)) continue;
    drawText(label, x, scatterPanel.top - 9, "left", "#a8201a");
    labelEndX = x + context.measureText(label).width + 10;
  }
}

function drawVerdicts() {
  const barHeight = Math.max(2, Math.floor(laneHeight / 3));
  for (const span of verdictSpans) {
    const color = STATE_COLORS[span.verdict];
    drawSpan(color, span, getLaneTop(span.target) + laneHeight - 1 - barHeight, barHeight);
    for (let y = 0; y < scatterPanel.height; y += 8) {
      drawRectangle(color, getX(span.start_ms), scatterPanel.top + y, 1, 4);
    }
  }
}

function drawRequests() {
  for (const [category, members] of requestsByCategory) {
    if (hiddenCategories.has(category)) continue;
    const visible = members.filter(({ sentMs }) => sentMs >= range.startMs && sentMs <= range.endMs);
    const isDense = visible.length > 5000;
    context.fillStyle = CATEGORY_COLORS[category];
    context.globalAlpha = Math.max(0.15, Math.min(0.85, 30 / Math.sqrt(visible.length)));
    for (const request of visible) {
      const x = getX(request.sentMs);
      if (request.pod) context.fillRect(x, getLaneTop(request.pod), 1, laneHeight - 1);
      if (isDense) {
        context.fillRect(x - 1, getWaitY(request.waitMs) - 1, 2, 2);
      } else {
        context.beginPath();
        context.arc(x, getWaitY(request.waitMs), ["transfer", "cancelled"].includes(category) ? 2 : 3, 0, 2 * Math.PI);
        context.fill();
      }
    }
  }
  context.globalAlpha = 1;
}

function drawOpenStreams() {
  const bottom = streamPanel.top + streamPanel.height;
  context.beginPath();
  context.moveTo(getX(0), bottom);
  for (const entry of report.timeline) {
    const share = entry.open_streams / Math.max(1, report.peak_open_streams);
    context.lineTo(getX(entry.time_ms), bottom - share * streamPanel.height);
  }
  context.lineTo(getX(report.timeline.at(-1).time_ms), bottom);
  context.fillStyle = "#2f6fd040";
  context.fill();
  drawText(`Open streams (peak ${formatNumber(report.peak_open_streams)})`, LABEL_WIDTH, streamPanel.top - 9);
}

function drawChart() {
  width = canvas.clientWidth;
  canvas.width = width * devicePixelRatio;
  canvas.height = chartHeight * devicePixelRatio;
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = "12px system-ui, sans-serif";
  context.textBaseline = "middle";
  drawAxes();
  if (pairedPanel) drawPairedWaits(pairedPanel);
  context.rect(LABEL_WIDTH, 0, width, chartHeight);
  context.clip();
  drawFaults();
  drawRequests();
  drawVerdicts();
  drawOpenStreams();
}

function describeRequestAt(x, y) {
  let nearest = null;
  let nearestDistance = 8;
  for (const request of requests) {
    if (Math.abs(getX(request.sentMs) - x) > nearestDistance || hiddenCategories.has(request.category)) continue;
    const distance = Math.hypot(getX(request.sentMs) - x, getWaitY(request.waitMs) - y);
    if (distance < nearestDistance) [nearest, nearestDistance] = [request, distance];
  }
  if (!nearest) return "";
  return `${nearest.id}: ${nearest.category}, ${formatDuration(nearest.waitMs)}\n` +
    `${formatNumber(nearest.inputLength)} tokens, ${nearest.pod || "no pod"}, sent at ${formatTime(nearest.sentMs)}`;
}

function describeLaneAt(x, y) {
  const name = [...laneNames][Math.floor((y - lanePanel.top) / laneHeight)];
  if (!name) return "";
  const spans = [...faults, ...verdictSpans].filter((span) =>
    span.target === name && getX(span.start_ms) - 2 <= x && x <= getX(span.end_ms) + 2);
  return [name, ...spans.map((span) =>
    `${span.kind ?? span.verdict} at ${formatTime(span.start_ms)}${span.detail ? `: ${span.detail}` : ""}`)].join("\n");
}

function showTooltip(event) {
  const describePoint = event.offsetY < lanePanel.top ? describeRequestAt : describeLaneAt;
  tooltip.textContent = describePoint(event.offsetX, event.offsetY);
  tooltip.hidden = tooltip.textContent === "";
  tooltip.style.left = `${Math.min(event.clientX + 14, innerWidth - 380)}px`;
  tooltip.style.top = `${event.clientY + 14}px`;
}

function setRange(newRange) {
  range = newRange;
  drawChart();
}

function endDrag(event) {
  const [left, right] = [dragStartX ?? event.offsetX, event.offsetX].sort((a, b) => a - b);
  dragStartX = null;
  const startMs = Math.max(0, getTimeMs(left));
  setRange(right - left < 5 ? range : { startMs, endMs: Math.max(startMs + 20, getTimeMs(right)) });
}

function appendLegendEntry(tag, color, label) {
  const entry = appendElement(document.getElementById("legend"), tag);
  appendElement(entry, "span", "", "swatch").style.background = color;
  entry.append(label);
  return entry;
}

function renderLegend() {
  for (const [category, members] of requestsByCategory) {
    const label = `${category.replace("_", " ")} (${formatNumber(members.length)})`;
    const button = appendLegendEntry("button", CATEGORY_COLORS[category], label);
    button.setAttribute("aria-pressed", true);
    button.onclick = () => {
      if (!hiddenCategories.delete(category)) hiddenCategories.add(category);
      button.setAttribute("aria-pressed", !hiddenCategories.has(category));
      drawChart();
    };
  }
  if (faults.length > 0) appendLegendEntry("span", STATE_COLORS.fault, "fault");
  for (const verdict of new Set(verdictSpans.map((span) => span.verdict))) {
    appendLegendEntry("span", STATE_COLORS[verdict], `verdict: ${verdict}`);
  }
}

canvas.onmousedown = (event) => { dragStartX = event.offsetX; };
canvas.onmouseup = endDrag;
canvas.onmouseleave = (event) => {
  tooltip.hidden = true;
  if (dragStartX !== null) endDrag(event);
};
canvas.onmousemove = (event) => {
  if (dragStartX === null) return showTooltip(event);
  drawChart();
  drawRectangle("#2f6fd030", dragStartX, 0, event.offsetX - dragStartX, chartHeight);
};
canvas.ondblclick = () => setRange(fullRange);
addEventListener("resize", drawChart);
renderLegend();
drawChart();
