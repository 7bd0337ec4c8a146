import { keep, lines } from "./api.js";
import { card, empty, h, notice, put, table } from "./dom.js";
import { plot } from "./plot.js";
import { bytes, count, duration, plural } from "./units.js";

const plots = [
  { title: "Rate", unit: "events/s", format: count, least: 10,
    lines: [["events", "Acknowledged", "teal"], ["refused", "Refused batches", "red"]] },
  { title: "Produce latency", unit: "p99", format: duration, least: 0.1,
    lines: [["produce_p99_s", "p99", "violet"], ["produce_p50_s", "Median", "teal"]] },
  { title: "Table lag", unit: "in the slowest table", format: duration, least: 16, limit: 15,
    lines: [["table_lag_s", "Oldest event not in its table", "amber"]] },
  { title: "Traffic", unit: "/s in", format: bytes, least: 10000,
    lines: [["bytes_in", "In", "teal"], ["bytes_out", "Out", "violet"]] },
  { title: "Store requests", unit: "/s", format: count, least: 4, total: 3, steps: 5,
    lines: [["store_puts", "PUT", "teal"], ["store_gets", "GET", "violet"], ["store_others", "Other", "amber"], ["store_failures", "Failed", "red"]] },
  { title: "Catalog commits", unit: "/s", format: count, least: 4, steps: 5,
    lines: [["catalog_txns", "Transactions", "teal"]] },
];

// fewNodes is how many are listed. More than that become tiles.
const fewNodes = 6;
const words = { up: "up", unready: "not ready", silent: "not answering", unknown: "not heard from" };
const ailing = node => node.health === "silent" || node.health === "unready";
const avoided = node => node.health === "avoided";
const ifHeard = cell => node => node.health === "silent" || node.health === "unknown" ? "" : cell(node);
const describe = node => [node.name, node.address, node.zone, node.trouble || words[node.health]].filter(Boolean).join(" · ");
const name = heading => [heading, node => h("span", { title: describe(node) }, h("i.dot." + node.health), node.name), ".clip"];
const workers = work => [
  name("Name"),
  [work, ifHeard(node => count(Math.round(node.events))), ".number"],
  ["Cores", ifHeard(node => node.cores.toFixed(2)), ".number"],
  ["Memory", ifHeard(node => bytes(node.memory_bytes)), ".number"],
  ["Up for", ifHeard(node => duration(node.age_s)), ".number"],
];
const members = [
  name("Address"),
  ["Role", ifHeard(member => member.role)],
  ["Term", ifHeard(member => member.term), ".number"],
  ["Size", ifHeard(member => bytes(member.bytes)), ".number"],
];

function nodeCard(role, title, columns) {
  const state = h("span.end"), body = h(".stack.nodes"), listing = h(".scroll");
  let nodes = [], all = false;
  const toggle = h("button.quiet", { hidden: true, onclick() { all = !all; draw(nodes); } });
  const tiles = h(".tiles"), troubles = h(".small");
  put(body, tiles, listing, troubles);

  function draw(next) {
    nodes = next;
    const up = nodes.filter(node => node.health === "up" || avoided(node)).length, bad = nodes.filter(ailing), many = nodes.length > fewNodes;
    const hue = bad.length || !nodes.length ? "silent" : up < nodes.length ? "unknown" : "up";
    put(state, h("span.pill." + hue, hue === "unknown" && !up ? words.unknown : `${up} of ${nodes.length} up`));
    const noted = [...bad, ...nodes.filter(avoided)];
    const busiest = Math.max(1, ...nodes.map(node => node.events ?? 0));
    put(tiles, nodes.map(node => h("i." + node.health, { title: describe(node), style: { opacity: node.health === "up" ? 0.35 + 0.65 * (node.events ?? 0) / busiest : 1 } })));
    const listed = many && !all ? nodes.toSorted((a, b) => ailing(b) - ailing(a) || b.events - a.events).slice(0, fewNodes) : nodes;
    put(listing, nodes.length ? table(columns, listed) : empty("None is listed."));
    put(troubles, noted.slice(0, fewNodes).map(node => h("p.clip", h("i.dot." + node.health), `${node.name}: ${node.trouble || words[node.health]}`)));
    toggle.textContent = all ? "Show fewer" : "Show all";
    tiles.hidden = toggle.hidden = !many;
    troubles.hidden = !noted.length;
  }
  const element = card(title, [toggle, state], body);
  element.dataset.role = role;
  return { element, role, draw };
}

function verdict(view, nodes) {
  const bad = nodes.filter(ailing).length;
  if (view.read_only) return ["unready", "Read-only after a restore"];
  if (view.blind) return ["silent", "The catalog is not answering"];
  if (bad) return ["silent", plural(bad, "node") + " in trouble"];
  if (nodes.some(avoided)) return ["avoided", plural(nodes.filter(avoided).length, "node") + " avoided"];
  if (!view.settled) return ["unknown", "Asking the nodes…"];
  return nodes.some(node => node.role === "compactor") ? ["up", "All nodes are up"] : ["unready", "No compactor is running"];
}

export function clusterPage({ signal, session }) {
  if (!session.cluster) {
    return h("section.card", empty([`${session.user} may not describe the cluster. `, h("a", { href: "#/topics" }, "See your topics")]));
  }
  const state = h("span", { id: "verdict" }), source = h("span.end.dim.small"), problem = notice(), cards = plots.map(plot);
  const roles = [nodeCard("broker", "Brokers", workers("Events/s")), nodeCard("compactor", "Compactors", workers("Rows/s")), nodeCard("catalog", "Catalog", members)];
  let shownAt = -Infinity;
  keep(signal, problem, 500, async () => {
    for await (const view of lines("cluster", signal, 6000)) {
      problem.textContent = "";
      // A broker that has just begun to ask knows less than the page shows.
      if (!view.settled && !view.blind && performance.now() - shownAt < 8000) continue;
      if (view.settled) shownAt = performance.now();
      const nodes = [...view.nodes, ...view.members.map(member => ({ ...member, kind: "catalog" }))];
      const [hue, text] = verdict(view, nodes);
      put(state, h("span.pill." + hue, text));
      const lacking = view.nodes.some(node => node.health === "silent") ? "The plots lack the nodes that are not answering. " : "";
      source.textContent = `${lacking}Served by ${view.broker}`;
      for (const c of cards) c.draw(view);
      for (const c of roles) c.draw(nodes.filter(node => (node.kind ?? node.role) === c.role));
    }
  });
  return [
    h(".row", h("h1", "Cluster"), state, source), problem,
    h(".thirds", cards.map(c => c.element), roles.map(c => c.element)),
  ];
}
