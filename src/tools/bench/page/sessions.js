// The paired wait of each turn, and the tables of conversations and of the parts of the TTFT.
const sessions = report.sessions;
const pairedTurns = data.paired_turns.map(([sentMs, waitMs, isAffected]) => ({ sentMs, waitMs, isAffected }));
const MAX_PAIRED_WAIT_MS = 1000;
const TURN_COLORS = { other: "#8fa3bf", affected: "#d1201a" };
const formatOptionalShare = (share) => (share === null ? "–" : formatShare(share));

// The axis is linear near 0 and logarithmic beyond 100 ms, because a paired wait can be negative.
// Turns without a correct response form a row above it.
function drawPairedWaits(panel) {
  const compress = (waitMs) => Math.asinh(Math.max(-MAX_PAIRED_WAIT_MS, Math.min(waitMs, 100000)) / 100);
  const [low, high] = [compress(-Infinity), compress(Infinity) + 0.7];
  const getY = (waitMs) =>
    panel.top + 4 + (waitMs === null ? 0 : (panel.height - 8) * (high - compress(waitMs)) / (high - low));
  for (const waitMs of [-1000, 0, 100, MAX_PAIRED_WAIT_MS, 10000, 100000, null]) {
    drawRectangle(waitMs === MAX_PAIRED_WAIT_MS ? "#1c2430" : "#e3e6ea", LABEL_WIDTH, getY(waitMs), width, 1);
    drawText(waitMs === null ? "not served" : formatDuration(waitMs), LABEL_WIDTH - 8, getY(waitMs), "right");
  }
  let labelX = LABEL_WIDTH;
  for (const [text, color] of [["Paired wait: TTFT minus that of the same turn without faults.", undefined],
    ["● affected turns", TURN_COLORS.affected], ["● other turns", TURN_COLORS.other]]) {
    drawText(text, labelX, panel.top - 12, "left", color);
    labelX += context.measureText(text).width + 14;
  }
  for (const fault of faults.filter((fault) => getX(fault.start_ms) >= LABEL_WIDTH)) {
    drawRectangle("#d1201a70", getX(fault.start_ms), panel.top, 1, panel.height);
  }
  for (const [isAffected, color, size] of [[0, TURN_COLORS.other, 2], [1, TURN_COLORS.affected, 4]]) {
    const turns = pairedTurns.filter((turn) => turn.isAffected === isAffected && turn.sentMs >= range.startMs);
    context.globalAlpha = Math.max(0.25, Math.min(0.85, 50 / Math.sqrt(turns.length)));
    for (const turn of turns) {
      drawRectangle(color, getX(turn.sentMs) - size / 2, getY(turn.waitMs) - size / 2, size, size);
    }
  }
  context.globalAlpha = 1;
}

function renderSessionTiles() {
  if (sessions.conversation_count === 0) return;
  if (sessions.baseline !== null && sessions.affected.count > 0) {
    appendTile("Session goodput", sessions.goodput === null ? "void" : formatShare(sessions.goodput),
      (sessions.void_reason ?? `of ${formatNumber(sessions.affected.count)} affected turns; others ` +
        formatOptionalShare(sessions.others.good_share)) + `; ${report.false_verdict_count} false verdicts`,
      sessions.goodput === null || sessions.goodput < 0.99);
  }
  if (report.work.computed_over_new !== null) {
    appendTile("Computed over new tokens", formatNumber(report.work.computed_over_new, 2),
      `hit rate ${formatOptionalShare(report.work.hit_rate)}`);
  }
}

function renderSessionTables() {
  if (pairedTurns.length === 0) return;
  const formatWait = ({ paired_wait_ms: waits }, key) => (waits[key] === null ? "no\u00a0token" : formatPercentile(waits, key));
  const columns = {
    Turns: (row) => row.name,
    Count: (row) => formatNumber(row.count),
    "Correct within\u00a01\u00a0s": (row) => formatOptionalShare(row.good_share),
    "Paired wait p50": (row) => formatWait(row, "p50"),
    p99: (row) => formatWait(row, "p99"),
    Refused: (row) => formatNumber(row.refused),
    Failed: (row) => formatNumber(row.failed),
    Unsent: (row) => formatNumber(row.unsent),
    Paths: (row) => Object.entries(row.paths).map(([path, count]) => `${formatNumber(count)} ${path}`).join(", "),
  };
  const appendGroups = (title, groups) => appendTable(title, groups.filter((row) => row.count > 0), columns);
  const listGroups = (prefix, impact) => listEntries({
    [`${prefix}affected`]: impact.affected,
    [`${prefix}affected, long histories`]: impact.long_histories,
    [`${prefix}others near a fault`]: impact.others,
  });
  const kinds = Object.entries(sessions.kinds);
  appendGroups("Turns compared with the run without faults", [
    ...listGroups("", sessions),
    { name: "others at other times", ...sessions.background },
    ...(kinds.length > 1 ? kinds.flatMap(([kind, impact]) => listGroups(`${kind}: `, impact)) : []),
  ]);
  if (sessions.conversation_count === 0) return;
  appendGroups("Affected turns of each episode", sessions.episodes.map((episode) =>
    ({ name: `${formatTime(episode.start_ms)}: ${episode.kind}, ${episode.node}`, ...episode.affected })));
}

function renderTimeTables() {
  const groups = Object.entries(report.ttft_phases).filter(([, group]) => group.count > 0);
  const columns = { Phase: (phase) => phase.replace("_", " ") };
  for (const [name, { phases_ms: phases }] of groups) {
    columns[`Median of ${name}`] = (phase) => formatDuration(phases[phase].p50);
    columns[`Slowest 1% of ${name}`] = (phase) => formatDuration(phases[phase].slowest);
  }
  appendTable("Where the time to first token goes", Object.keys(groups[0]?.[1].phases_ms ?? {}), columns);
  appendTable("Busy share of the devices", listEntries(report.devices), {
    Role: (row) => row.name,
    Instances: (row) => formatNumber(row.count),
    ...Object.fromEntries(["mean", "min", "p10", "p50", "p90", "max"].map((key) =>
      [key, (row) => formatShare(row.busy_share[key])])),
    "Mean with a prefill": (row) => formatShare(row.prefill_share.mean),
  });
}
