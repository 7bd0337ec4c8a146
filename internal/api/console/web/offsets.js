import { get, keep, latest } from "./api.js";
import { card, h, notice, put } from "./dom.js";
import { bytes, count, exact, plural } from "./units.js";

const span = (from, to) => to - from === 1 ? exact(from) : `${exact(from)}–${exact(to - 1)}`;
const width = (part, whole) => ({ width: 100 * part / whole + "%" });

// describe gives a single partition's offsets, and otherwise only how many there are.
function describe(row, first, end, events, where) {
  return (row.to - row.from === 1 && events ? "Offsets " + span(first, end) : plural(events, "event")) + " in " + where;
}

function tableBar(row, most) {
  return h(".bar.teal", row.pieces.map(piece => {
    const title = describe(row, piece.first, piece.end, piece.events, piece.bytes ? "a table file of " + bytes(piece.bytes) : "several table files");
    return h("i", { title, style: width(piece.events, most) });
  }));
}

// indexCard draws the offset index. Offsets run from left to right, and all rows
// are lined up where their table ends. A week's table would leave its log no
// pixel, so the two sides have a scale each.
export function indexCard(signal, path, partitions, showFacts, follow) {
  const picture = h(".index"), trail = h("span.end"), problem = notice();
  const open = latest(signal, (signal, ranges) => {
    const [from, to] = ranges.at(-1);
    put(trail, ranges.length > 1 && h("button", { onclick: () => open(ranges.slice(0, -1)) }, "← Zoom out"));
    const buttons = [], heading = h(".dim");
    keep(signal, problem, 1500, async () => {
      const index = await get(`${path}/index?from=${from}&to=${to}`, signal), rows = index.rows;
      const mostTable = Math.max(...rows.map(row => row.in_table)), mostLog = Math.max(...rows.map(row => row.in_log));
      const numbers = rows[0].to - rows[0].from === 1
        ? [["Log begins", row => exact(row.log_start)], ["Next offset", row => exact(row.end)]]
        : [["In table", row => count(row.in_table)], ["In log", row => count(row.in_log)]];
      showFacts(index);
      put(heading, h("span", "Partition"),
        h("span.teal.clip", h("i.swatch"), `In table files, up to ${count(mostTable)}`),
        h("span.amber.clip", h("i.swatch"), `In the log, up to ${count(mostLog)}`), numbers.map(([label]) => h("span.right", label)));
      // The buttons stay, so that a refresh takes neither a click nor the focus.
      if (!buttons.length) {
        buttons.push(...rows.map(row => h("button", { onclick: () => row.to - row.from > 1 ? open([...ranges, [row.from, row.to]]) : follow(row.from) })));
        put(picture, heading, buttons);
      }
      rows.forEach((row, i) => put(buttons[i],
        h("span.clip", span(row.from, row.to)), tableBar(row, mostTable),
        h(".bar.amber", row.in_log > 0 && h("i", { title: describe(row, row.log_start, row.end, row.in_log, "the log"), style: width(row.in_log, mostLog) })),
        numbers.map(([, cell]) => h("span.right.dim", cell(row)))));
    });
  });
  open([[0, partitions]]);
  return Object.assign(card("Offset index", [h("span.dim.small", "Oldest on the left. Each side has its own scale. Click a row to look closer."), trail], problem, picture), { id: "index" });
}
