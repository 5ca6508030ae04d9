// The header, the headline figures and the tables. Strings enter the page only as text nodes.
const data = JSON.parse(document.getElementById("data").textContent);
const report = data.report;
const MAX_TABLE_ROWS = 100;

function appendElement(parent, tag, text = "", className = "") {
  const element = document.createElement(tag);
  element.textContent = text;
  element.className = className;
  return parent.appendChild(element);
}

function formatNumber(value, maximumFractionDigits = 0) {
  return value === null ? "–" : value.toLocaleString("en-US", { maximumFractionDigits });
}

function formatDuration(ms) {
  if (ms === null) return "–";
  if (Math.abs(ms) >= 1000) return `${formatNumber(ms / 1000, ms < 10000 ? 2 : 1)}\u00a0s`;
  return `${formatNumber(ms, Math.abs(ms) < 10 ? 1 : 0)}\u00a0ms`;
}

function formatPercentile(percentiles, key) {
  return formatDuration(percentiles.count ? percentiles[key] : null);
}

// Rounds down, so that one miss never shows as 100%.
const formatShare = (share) => `${formatNumber(Math.floor(share * 1000) / 10, 1)}%`;
const formatBytes = (byteCount) => `${formatNumber(byteCount / 2 ** 20)} MiB`;
const formatTime = (ms) => `${formatNumber(ms / 1000, 3)} s`;

function renderHeader() {
  const run = data.run;
  document.getElementById("settings").textContent = [
    `${run.pods} pods × ${run.ranks_per_pod} ranks`,
    `${run.decode_workers} decode workers`,
    `${formatNumber(run.kv_bytes_per_token)} KV bytes per token`,
    run.transport,
    `liveness: ${run.liveness}`,
    `${run.cpu_count} CPUs`,
  ].join(" · ");
  const status = document.getElementById("status");
  if (report.promise_violation_count > 0) {
    status.textContent = `Promise violations: ${formatNumber(report.promise_violation_count)}`;
    status.className = "bad";
  } else if (report.promises_checked) {
    status.textContent = "No promise violation";
  } else {
    status.textContent = "No node events: only outputs were checked";
    status.className = "unchecked";
  }
}

function appendTile(label, value, detail, isBad = false) {
  const tile = appendElement(document.getElementById("tiles"), "div", "", isBad ? "tile bad" : "tile");
  appendElement(tile, "div", label, "label");
  appendElement(tile, "div", value, "value");
  appendElement(tile, "div", detail, "detail");
}

function renderTiles() {
  const affected = report.affected;
  if (affected.count + affected.refusal_miss_count > 0) {
    appendTile("Fault goodput, 500 ms", formatShare(affected.fault_goodput_500ms),
      `${formatShare(affected.fault_goodput)} within 1 s; ${formatNumber(affected.count)} affected, ` +
      `${formatNumber(affected.refusal_miss_count)} refused`,
      affected.fault_goodput_500ms < 0.99);
    appendTile("Fallback delay p99", formatPercentile(affected.fallback_delay_ms, "p99"),
      `added TTFT p99 ${formatPercentile(affected.added_ttft_ms, "p99")}`,
      affected.fallback_delay_ms.p99 > 2000);
  }
  appendTile("TTFT p99", formatPercentile(report.ttft_ms, "p99"),
    `p50 ${formatPercentile(report.ttft_ms, "p50")}, max ${formatPercentile(report.ttft_ms, "max")}`);
  appendTile("Goodput", `${formatNumber(report.goodput, 1)}/s`,
    `of ${formatNumber(report.offered_per_second, 1)} turns/s offered`);
  appendTile("Succeeded", formatNumber(report.succeeded),
    `${formatNumber(report.refused)} refused, ${formatNumber(report.failed)} failed`, report.failed > 0);
  appendTile("Wrong outputs", formatNumber(report.wrong_output),
    `of ${formatNumber(report.request_count)} requests`, report.wrong_output > 0);
  appendTile("False verdicts", report.promises_checked ? report.false_verdict_count : "–",
    `pod faults: ${affected.episode_count}`, report.false_verdict_count > 0);
}

// `columns` maps each heading to a function from a row to its cell.
function appendTable(title, rows, columns) {
  if (rows.length === 0) return;
  const section = appendElement(document.getElementById("tables"), "section");
  appendElement(section, "h2", title);
  const table = appendElement(section, "table");
  const headings = appendElement(table, "tr");
  for (const heading of Object.keys(columns)) appendElement(headings, "th", heading);
  for (const row of rows.slice(0, MAX_TABLE_ROWS)) {
    const line = appendElement(table, "tr");
    for (const getCell of Object.values(columns)) appendElement(line, "td", getCell(row));
  }
  if (rows.length > MAX_TABLE_ROWS) {
    appendElement(section, "p", `report.json has all ${rows.length} rows.`, "note");
  }
}

const listEntries = (object) => Object.entries(object).map(([name, value]) => ({ name, ...value }));

function renderPromiseTables() {
  appendTable("Violations", report.violations, {
    Time: (row) => formatTime(row.time_ms), Rule: (row) => row.rule, Message: (row) => row.message,
  });
  appendTable("False verdicts", report.false_verdicts, {
    Time: (row) => formatTime(row.time_ms), Pod: (row) => row.pod, Verdict: (row) => row.verdict,
    Evidence: (row) => row.evidence,
  });
  appendTable("Promises", report.promises, {
    Promise: (row) => row.promise,
    Result: (row) => (row.violation_count ? "violated" : row.exercised ? "held" : "not exercised"),
    Evidence: (row) => row.summary,
    Skipped: (row) => Object.entries(row.skipped).map(([cause, count]) => `${count} ${cause}`).join("; ") || "–",
  });
}

function renderFaultTables() {
  const formatFaultGoodput = (row, key) => (row.count + row.refusal_miss_count > 0 ? formatShare(row[key]) : "–");
  appendTable("Fault kinds", listEntries(report.fault_kinds), {
    Kind: (row) => row.name,
    Episodes: (row) => row.episode_count,
    Affected: (row) => formatNumber(row.count),
    Refused: (row) => formatNumber(row.refusal_miss_count),
    "Within 500 ms": (row) => formatFaultGoodput(row, "fault_goodput_500ms"),
    "Within 1 s": (row) => formatFaultGoodput(row, "fault_goodput"),
    "Detection max": (row) => formatPercentile(row.detection_ms, "max"),
    "Fallback delay p99": (row) => formatPercentile(row.fallback_delay_ms, "p99"),
    "Added TTFT p99": (row) => formatPercentile(row.added_ttft_ms, "p99"),
    "Raw TTFT p99": (row) => formatPercentile(row.ttft_ms, "p99"),
    "Bystander TTFT p99": (row) => formatPercentile(row.bystander_ttft_ms, "p99"),
    "Part of fair share after 2 s": ({ request_share: share }) =>
      (share.fair_count > 0 ? formatShare(share.assigned_count / share.fair_count) : "–"),
  });
  appendTable("Degraded pods", report.degradations, {
    Start: (row) => formatTime(row.start_ms),
    Pod: (row) => row.pod,
    Gateway: (row) => row.gateway,
    Duration: (row) => (row.end_ms === null ? "to the end" : formatDuration(row.end_ms - row.start_ms)),
  });
  appendTable("Slowest affected requests", report.slowest_affected, {
    Request: (row) => row.request_id,
    Pod: (row) => row.pod,
    Fault: (row) => row.kind,
    Sent: (row) => formatTime(row.sent_ms),
    "Input tokens": (row) => formatNumber(row.input_length),
    "Fallback reason": (row) => row.fallback_reason || "–",
    "Fallback delay": (row) => formatDuration(row.fallback_delay_ms),
    "Added TTFT": (row) => (row.added_ttft_ms === null ? row.outcome : formatDuration(row.added_ttft_ms)),
    "Raw TTFT": (row) => formatDuration(row.ttft_ms),
  });
  appendTable("Episodes", report.episodes, {
    Start: (row) => formatTime(row.start_ms),
    Pod: (row) => row.pod,
    Kind: (row) => row.kind,
    "Transfers in flight": (row) => formatNumber(row.transfers_in_flight),
    Affected: (row) => formatNumber(row.affected_count),
    Detection: (row) => formatDuration(row.detection_ms),
    "Verdict to last transfer start": (row) => formatDuration(row.verdict_to_last_transfer_start_ms),
    "Verdict to last view": (row) => formatDuration(row.verdict_to_last_view_ms),
    "Recovery to transfer": (row) => formatDuration(row.recovery_to_transfer_ms),
  });
}

function renderCostTables() {
  const latencies = listEntries({
    TTFT: report.ttft_ms,
    "TTFT minus prefill time": report.ttft_minus_prefill_ms,
    "TTFT of bystanders": report.bystander_ttft_ms,
    "Inter-token": report.inter_token_ms,
    "Inter-token outside faults": report.fault_free_inter_token_ms,
    "Inter-token of unaffected streams during faults": report.unaffected_inter_token_ms,
    "The same, until the last affected first token": report.storm_inter_token_ms,
    Refusal: report.refusal_ms,
    "Send lag of the load generator": report.send_lag_ms,
  });
  appendTable("Latency", latencies.filter((row) => row.count > 0), {
    Measure: (row) => row.name,
    Count: (row) => formatNumber(row.count),
    p50: (row) => formatDuration(row.p50),
    p99: (row) => formatDuration(row.p99),
    Max: (row) => formatDuration(row.max),
  });
  appendTable("Cost of each role", listEntries(report.roles), {
    Role: (row) => row.name,
    Processes: (row) => row.process_count,
    "Mean cores": (row) => formatNumber(row.mean_cores, 3),
    "CPU per request": (row) => `${formatNumber(row.cpu_ms_per_request, 2)} ms`,
    "Memory, start → end": (row) => `${formatBytes(row.start_rss_bytes)} → ${formatBytes(row.end_rss_bytes)}`,
    "Descriptors, start → end": (row) =>
      `${formatNumber(row.start_descriptor_count)} → ${formatNumber(row.end_descriptor_count)}`,
    "Most descriptors in a process": (row) => formatNumber(row.max_process_descriptor_count),
  });
}
