import { get, keep, latest } from "./api.js";
import { empty, h, notice, put, table } from "./dom.js";
import { bytes, count, duration, exact, plural } from "./units.js";

export const retention = ms => ms < 0 ? "for ever" : duration(ms / 1000);

const columns = [
  ["Topic", topic => h("a", { href: "#/topics/" + topic.name }, topic.name), ".clip"],
  ["Partitions", topic => exact(topic.partitions), ".number"],
  ["Rows in table", topic => count(topic.rows), ".number"],
  ["With _kafka_extra", topic => count(topic.extra_rows), ".number"],
  ["Table files", topic => exact(topic.files), ".number"],
  ["Size", topic => bytes(topic.bytes), ".number"],
  ["Retention", topic => retention(topic.retention_ms), ".number"],
];

export function topicsPage({ signal }) {
  const total = h("span.dim"), problem = notice(), listing = h("div"), pager = h(".row");
  const search = h("input.end", { type: "search", placeholder: "Find a topic", "aria-label": "Find a topic", oninput: () => open(0) });
  let shown;
  const open = latest(signal, (signal, from) => {
    keep(signal, problem, 5000, async () => {
      const page = await get("topics?" + new URLSearchParams({ like: search.value, from }), signal);
      // Drawing the same again would take the focus from a link, or lose a click on it.
      if (shown === (shown = JSON.stringify([page, from, !search.value]))) return;
      const to = from + page.topics.length;
      total.textContent = `${plural(page.total, "topic")}, ${plural(page.partitions, "partition")}`;
      put(listing, page.total ? table(columns, page.topics) : empty(search.value ? "No topic has that in its name." : "There is no topic that you may read."));
      pager.hidden = !from && to >= page.total;
      put(pager,
        h("span.dim", `${exact(from + 1)}–${exact(to)} of ${exact(page.total)}`),
        h("button.end", { disabled: !from, onclick: () => open(Math.max(from - page.limit, 0)) }, "Previous"),
        h("button", { disabled: to >= page.total, onclick: () => open(to) }, "Next"));
    });
  });
  open(0);
  return [h(".row", h("h1", "Topics"), total, search), problem, h("section.card.topics", listing, pager)];
}
