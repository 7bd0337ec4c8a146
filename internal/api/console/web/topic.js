import { get, keep } from "./api.js";
import { card, empty, h, json, notice, put, table } from "./dom.js";
import { eventsCard } from "./events.js";
import { indexCard } from "./offsets.js";
import { retention } from "./topics.js";
import { bytes, count, duration, exact, plural } from "./units.js";

const languages = { AVRO: "Avro", JSON: "JSON Schema", PROTOBUF: "Protobuf" };

function flatten(columns, depth = 0) {
  return columns.flatMap(column => [{ ...column, depth }, ...flatten(column.children ?? [], depth + 1)]);
}

function schemaCard({ schema, columns, table_columns }) {
  const listing = table([
    ["Column", c => h("span.mono" + (c.own ? ".dim" : ""), { title: c.name, style: { paddingLeft: 14 * c.depth + "px" } }, c.name), ".clip"],
    ["Type", c => h("span.mono.dim", c.type)],
  ], flatten(columns));
  const body = h(".scroll", listing);
  const source = schema && h("pre", schema.type === "PROTOBUF" ? schema.text : json(schema.text, true));
  const toggle = schema && h("button.end", { onclick() {
    toggle.textContent = listing.isConnected ? "Columns" : "Source";
    put(body, listing.isConnected ? source : listing);
  } }, "Source");
  const described = schema ? `${languages[schema.type]}, version ${schema.version}` : "None";
  const whole = table_columns === "none" || !schema && table_columns === "schema";
  const about = described + (whole ? ": values are kept as bytes" : schema ? "" : ": columns are inferred from JSON objects");
  return Object.assign(card("Schema", [h("span.dim.small", about), toggle], body), { id: "schema" });
}

// followSchema draws the card again whenever events have brought new columns.
function followSchema(signal, path, problem, topic) {
  let element = schemaCard(topic), shown = JSON.stringify(topic);
  keep(signal, problem, 5000, async () => {
    const now = await get(path, signal);
    if (JSON.stringify(now) === shown) return;
    const next = schemaCard(now);
    element.replaceWith(next);
    element = next;
    shown = JSON.stringify(now);
  });
  return element;
}

function describeLag({ worst_lag, worst_partition, uncommitted }) {
  const worst = `At most ${exact(worst_lag)} in one partition (${worst_partition})`;
  return uncommitted ? `${worst}. Partitions without a committed offset (${exact(uncommitted)}) count with all their events` : worst;
}

function groupsCard(signal, path) {
  const body = h(".scroll"), progress = h("span.dim.small"), problem = notice();
  const columns = [
    ["Group", g => h("span", { title: `${g.name} · ${g.phase}` }, h("i.dot." + (g.phase === "Stable" ? "up" : g.members ? "unready" : "unknown")), g.name), ".clip"],
    ["Members", g => exact(g.members), ".number"],
    ["Lag", g => h("b", { title: describeLag(g) }, exact(g.lag)), ".number"],
  ];
  keep(signal, problem, 2000, async () => {
    const { groups, complete } = await get(path + "/groups", signal);
    progress.textContent = complete ? "Lag is in events" : "Looking for more…";
    put(body, groups.length ? table(columns, groups) : empty("No group reads this topic."));
  });
  return Object.assign(card("Consumer groups", progress, problem, body), { id: "groups" });
}

function describeBackfill({ rows, columns }) {
  const most = 12, more = columns.length > most ? ` and ${exact(columns.length - most)} more` : "";
  return `Backfill: ${plural(rows, "older row")} to go. Incomplete until then: ${columns.slice(0, most).join(", ")}${more}.`;
}

export function topicPage({ signal, topic: name }) {
  const path = "topics/" + encodeURIComponent(name), problem = notice(), body = h(".stack"), query = h("span.end");
  const loading = new AbortController();
  keep(AbortSignal.any([signal, loading.signal]), problem, 2000, async () => {
    const topic = await get(path, signal);
    loading.abort();
    const facts = h("section.card.facts");
    const backfill = h("p.warning", { id: "backfill", role: "status" });
    const showIndex = index => {
      showFacts(index);
      put(backfill, index.backfill && describeBackfill(index.backfill));
    };
    const showFacts = index => put(facts, [
      ["Partitions", exact(topic.partitions)],
      ["Events in table files", count(index?.in_table)],
      ["Events still in the log", count(index?.in_log)],
      ["Rows with _kafka_extra", count(index?.extra_rows)],
      ["Table files", count(index?.files)],
      ["Table size", bytes(index?.bytes)],
      ["Retention", retention(topic.retention_ms)],
      ["Table lag allowed", duration(topic.table_lag_ms / 1000)],
    ].map(([label, value]) => h("div", h("p.dim.small", label), h("p.big", value))));
    showFacts();
    const events = eventsCard(signal, path, topic.partitions);
    put(query, h("a", { href: "#/sql/" + topic.name }, "Query it in SQL →"));
    put(body, facts, backfill, h(".split",
      h(".stack", indexCard(signal, path, topic.partitions, showIndex, events.follow), events.element),
      h(".stack", groupsCard(signal, path), followSchema(signal, path, problem, topic))));
  });
  return [h(".row", h("h1", h("a.dim", { href: "#/topics" }, "Topics / "), name), query), problem, body];
}
