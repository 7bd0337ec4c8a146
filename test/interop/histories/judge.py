"""Says whether what an engine has read follows the rule.

A name shows what the format's stock decoder gives, with the row's own schema as writer and the subject's newest
as reader. Where no decoder defines that, the name is withheld, or shows the row's own value unchanged.

These go beyond that rule, and pass because no cell has a value that its row lacks. Each is marked "Allowed" below:
  - Under a reader's string or enum, an older value of another type shows as its exact text.
  - A field that has become a union keeps its plain column while every value is of that type.
  - An id that was inferred stays text under a later schema. One that a JSON number would round moves to text.
  - A Protobuf row keeps a symbol where the reader's decoder would give digits.
  - An integer of plain JSON that its inferred double would round stays an error of its row under a later schema.

A path leads from a row to one column. Its steps are a field's name, LIST, MAP, or BRANCH and a branch's name.
A column is a tree: ("struct", {name: column}), ("list", column), ("map", column) or ("scalar", its type).
"""

import base64
import dataclasses
import functools
import json
from dataclasses import dataclass

from model import AVRO, JSON_FORMATS, NAMES, NO_DEFAULT, NUMBERS, PLAIN, PROMOTIONS, PROTOBUF, Type, as_float32
from stock import Codec, has_presence

LIST, MAP, BRANCH = "[]", "{}", "|"
# These stand in for values. No text equals one.
RECORD, MISFIT, UNDEFINED = ("a record",), ("of another shape",), ("undefined",)
OTHER_BRANCH = ("in a branch that the reader lacks",)
PYTHON_TYPES = {"boolean": bool, "string": str, "enum": str, "bytes": bytes, "record": dict, "float": float, "double": float}
# How many more values of each writer are decoded, to learn whether a decoder defines a name for all that it can write.
PROBES = 24


def branch_step(t):
    return BRANCH + (t.name if t.kind in ("record", "enum") else t.kind)


def children(t):
    if t.item:
        return [(LIST if t.kind == "list" else MAP, t.item)]
    return [(f.name, f.type) for f in t.fields] + [(branch_step(b), b) for b in t.branches]


def paths(t, path=()):
    """Yields the path and type of each scalar and record."""
    if path and not t.item and not t.branches:
        yield path, t
    for step, child in children(t):
        yield from paths(child, path + (step,))


def column_paths(column, path=()):
    """Yields the scalars that have only fields' own names on their paths."""
    shape, inner = column
    if shape == "scalar":
        yield path, inner
    elif shape == "struct":
        for name in inner.keys() & NAMES:
            yield from column_paths(inner[name], path + (name,))
    else:
        yield from column_paths(inner, path + (LIST if shape == "list" else MAP,))


def column_at(column, path):
    """Returns None if a name on the path is withheld, and MISFIT if one has a column of another shape."""
    for step in path:
        shape, inner = column
        if shape != {LIST: "list", MAP: "map"}.get(step, "struct"):
            return MISFIT
        column = inner if shape != "struct" else inner.get(step.lstrip(BRANCH))
        if column is None:
            return None
    return column


def is_of_branch(value, step):
    name = step.lstrip(BRANCH)
    kind = {"R": "record", "E": "enum"}.get(name[0], name)
    if kind in ("string", "bytes"):  # each is promoted to the other, and no union has both
        return type(value) in (str, bytes)
    return type(value) in (int, float) if kind in NUMBERS else type(value) is PYTHON_TYPES[kind]


def only_look_alike(branch, other):
    """Reports whether two branches decode to one Python type, though no decoder reads one as the other."""
    if branch.kind == other.kind == "record":
        return branch.name != other.name
    return {branch.kind, other.kind} in ({"enum", "string"}, {"enum", "bytes"})


def pick(value, path, shown=False, whole=False):
    """Follows a path into a decoded value, or into a row that an engine has shown. whole keeps a record's fields."""
    if value is None:
        return None
    if not path:
        return RECORD if isinstance(value, dict) and not whole else value
    step, rest = path[0], path[1:]
    if step.startswith(BRANCH) and not shown:
        return pick(value, rest, whole=whole) if is_of_branch(value, step) else None
    if not isinstance(value, list if step == LIST else dict):
        return MISFIT
    if step == LIST:
        return [pick(v, rest, shown, whole) for v in value]
    if step == MAP:
        return {key: pick(v, rest, shown, whole) for key, v in value.items()}
    return pick(value.get(step.lstrip(BRANCH)), rest, shown, whole)


def matches(shown, want, path, equal):
    """Compares what pick has given, element by element."""
    steps = [step for step in path if step in (LIST, MAP)]
    if not steps or not isinstance(want, (list, dict)):
        return equal(shown, want)
    if type(shown) is not type(want) or len(shown) != len(want):
        return False
    keys = range(len(want)) if isinstance(want, list) else want
    return all((isinstance(want, list) or key in shown) and matches(shown[key], want[key], steps[1:], equal) for key in keys)


def same(shown, want):
    """Python compares an integer with a float exactly. Text and its UTF-8 are the same value."""
    if {type(shown), type(want)} == {str, bytes}:
        shown, want = (v.encode() if isinstance(v, str) else v for v in (shown, want))
    return shown == want and isinstance(shown, bool) == isinstance(want, bool)


def scalars(value):
    if isinstance(value, (list, dict)):
        return [leaf for v in (value.values() if isinstance(value, dict) else value) for leaf in scalars(v)]
    return [value]


def fits(value, kind):
    """Reports whether a column of a kind holds a JSON value exactly."""
    if value is None:
        return True
    if kind == "record":
        return value is RECORD or isinstance(value, dict)
    if kind not in NUMBERS:
        return type(value) is PYTHON_TYPES[kind]
    if kind in ("float", "double"):
        return type(value) in (int, float) and (as_float32(value) if kind == "float" else float(value)) == value
    low, high = {"long": (-(2**63), 2**63), "ulong": (0, 2**64)}.get(kind, (-(2**31), 2**31))
    return type(value) is int and low <= value < high


def project(t, path, vary=lambda record, f: f):
    """Leaves of a reader only what is on a path, so that no other field can fail the decoder."""
    if t.item:
        return dataclasses.replace(t, item=project(t.item, path[1:], vary))
    if t.branches:
        return dataclasses.replace(t, branches=[project(b, path[1:] if path[:1] == (branch_step(b),) else (), vary) for b in t.branches])
    on_path = [vary(t, f) for f in t.fields if path[:1] == (f.name,)]
    return dataclasses.replace(t, fields=[dataclasses.replace(f, type=project(f.type, path[1:], vary)) for f in on_path])


def fields_on(t, path):
    """Yields each record on a path with its field there, as far as t has the path."""
    for step in path:
        child = dict(children(t)).get(step)
        if child is None:
            return
        if t.kind == "record":
            yield t, t.field_named(step)
        t = child


def zero_of(f):
    if has_presence(f):
        return None
    zeros = {"list": [], "map": {}, "string": "", "bytes": b"", "boolean": False, "enum": next(iter(f.type.symbols), None)}
    return zeros.get(f.type.kind, 0)


@dataclass
class Row:
    writer: int | None
    body: bytes
    own: object  # as its own schema decodes it


@dataclass(frozen=True)
class Finding:
    kind: str
    path: tuple
    reader: int
    detail: str
    offset: int | None = None


class Judge:
    def __init__(self, history):
        self.versions = history.versions
        self.codecs = [Codec(v.format, v.root) for v in self.versions]
        self.rows = [Row(None, e.value, None) if e.writer is None else self.row(e.writer, e.value) for e in history.events]
        self.probes = [self.row(i, history.value_of(v.root, v.format)) for i, v in enumerate(self.versions) for _ in range(PROBES)]
        self.paths = [dict(paths(v.root)) for v in self.versions]
        self.readings = {}
        self.decoders = functools.cache(self.decoders)
        self.may_withhold = functools.cache(self.may_withhold)

    def row(self, writer, value):
        codec = self.codecs[writer]
        body = codec.encode(value)
        return Row(writer, body, codec.decode(body, codec))

    def is_json(self, row):
        return row.writer is not None and self.versions[row.writer].format in JSON_FORMATS

    def is_contested(self, record, f):
        """Stock Avro decoders differ where an alias is also another field's name or alias, in the reader or in a writer."""
        names = {f.name, *f.aliases}
        if any(other is not f and names & {other.name, *other.aliases} for other in record.fields):
            return True
        writers = [t for v in self.versions for t in v.root.parts() if t.name == record.name]
        return any(len(names & {w.name for w in t.fields}) > 1 for t in writers)

    def decoders(self, reader, path):
        """Returns one decoder of a path, or one for each way to settle a contested name."""
        version = self.versions[reader]
        ways = [lambda f: f]
        if version.format == AVRO and any(self.is_contested(*step) for step in fields_on(version.root, path)):
            ways += [lambda f: dataclasses.replace(f, aliases=[]), lambda f: dataclasses.replace(f, name=f.name + "'", aliases=[])]
            ways += [lambda f: dataclasses.replace(f, name=f.name + "'")]
        return [Codec(version.format, project(version.root, path, lambda r, f: way(f) if self.is_contested(r, f) else f)) for way in ways]

    def decoded(self, reader, path, row):
        """Returns what stock decoders give for a row of the reader's own binary format."""
        results = []
        for decoder in self.decoders(reader, path):
            try:
                value = decoder.decode(row.body, self.codecs[row.writer])
            except Exception:  # each library has several kinds
                results.append(UNDEFINED)
                continue
            results.append(pick(without_marks(value), path))
        return results

    def own(self, reader, row):
        """Returns a row's own value under the reader's names, with the reader's defaults for the fields that it lacks."""
        return self.carry(row.own, row.writer, reader)

    def proven(self, reader, row):
        """Returns each reading of a row that the schemas' declarations prove, for where no decoder gives one.

        A field may be followed from version to version, by name, alias or number. Protobuf's zero is no declared default.
        """
        key = (reader, id(row))
        if key not in self.readings:
            self.readings[key] = []
            for zeros in (True, False):
                self.readings[key].append(self.carry(row.own, row.writer, reader, zeros))
                for all_defaults in (True, False):
                    value = row.own
                    for i in range(row.writer + 1, reader + 1):
                        value = self.carry(value, i - 1, i, zeros and (all_defaults or i == reader), all_defaults or i == reader)
                    self.readings[key].append(value)
            if self.versions[row.writer].format != self.versions[reader].format:
                self.readings[key].append(self.handed_over(reader, row))
            # A row of another format may be matched by name with any version of the reader's own.
            for i, version in enumerate(self.versions[:reader]):
                if version.format == self.versions[reader].format != self.versions[row.writer].format:
                    self.readings[key].append(self.carry(self.carry(row.own, row.writer, i, False, False), i, reader))
        return self.readings[key]

    def handed_over(self, reader, row):
        """Lets the last version of a row's own format read it as a decoder does, and the reader's format take over from that."""
        last = max((i for i in range(row.writer, reader) if self.versions[i].format == self.versions[row.writer].format), default=row.writer)
        return self.carry(self.carry(row.own, row.writer, last, False), last, reader, False)

    def carry(self, value, source, target, zeros=True, defaults=True, numbers=True):
        """Gives a value of one version the names of another. Without numbers, a Protobuf field that has another type and name is another field."""
        version, writer = self.versions[target], self.versions[source]
        by_number = version.format == writer.format == PROTOBUF
        by_alias = version.format == AVRO

        def rename(value, t, written):
            if value is None or t is None:
                return value
            are_unions = t.branches and written.branches
            t = next((b for b in t.branches if is_of_branch(value, branch_step(b))), t)
            written = next((b for b in written.branches if is_of_branch(value, branch_step(b))), written)
            if are_unions and only_look_alike(t, written):
                return OTHER_BRANCH
            if t.kind == "list" and isinstance(value, list):
                return [rename(v, t.item, written.item or written) for v in value]
            if t.kind == "map" and isinstance(value, dict):
                return {key: rename(v, t.item, written.item or written) for key, v in value.items()}
            if t.kind != "record" or not isinstance(value, dict):
                return value
            renamed, taken = {}, set()
            for f in t.fields:
                names = [f.name] + f.aliases * by_alias
                if by_number:
                    names = [w.name for w in written.fields if w.number == f.number and (numbers or w.name == f.name or w.type.kind == f.type.kind)]
                name = next((name for name in names if name in value), None)
                if name is not None:
                    taken.add(name)
                    source = written.field_named(name)
                    renamed[f.name] = rename(value[name], f.type, source.type if source else Type("unknown"))
                elif version.format == PROTOBUF and zeros:
                    renamed[f.name] = zero_of(f)
                elif f.default is not NO_DEFAULT and defaults:
                    renamed[f.name] = f.default
            # What the target has no field for keeps its name, since a later version may have one again.
            return renamed | {name: v for name, v in value.items() if name not in taken and not t.field_named(name)}

        return rename(value, version.root, writer.root)

    def is_decodable(self, reader, row):
        form = self.versions[reader].format
        return form not in JSON_FORMATS and form == self.versions[row.writer].format

    def may_withhold(self, reader, path, newest_writer):
        """Reports whether the rule leaves a name undefined for anything that the topic's writers can write."""
        version = self.versions[reader]
        kind = self.paths[reader][path].kind
        if len(self.decoders(reader, path)) > 1 or self.json_has_two_names(reader, path):
            return True
        for row in self.rows + self.probes:
            if row.writer is None or row.writer > newest_writer:
                continue
            own = elements(pick(self.own(reader, row), path), path)
            if self.is_decodable(reader, row):
                if UNDEFINED in self.decoded(reader, path, row) or version.format == PROTOBUF and self.is_reused(reader, path, row.writer):
                    return True
                # A promotion that rounds an integer need not be shown.
                if kind in ("float", "double") and not all(fits(v, kind) for v in own if type(v) is int):
                    return True
            elif not all(fits(v, kind) for v in own) and not self.is_stray(row, path):
                return True
            elif version.format != self.versions[row.writer].format:
                direct, _, followed = (pick(value, path) for value in self.proven(reader, row)[:3])
                if direct != followed or self.changes_shape(reader, path, row.writer):
                    return True
                handed = elements(pick(self.handed_over(reader, row), path), path)
                if not self.is_json(row) and not all(fits(v, kind) for v in handed):
                    return True
        return False

    def json_has_two_names(self, reader, path):
        """Reports whether JSON has had two of an Avro field's names. Any event may have both, and no decoder chooses."""
        records = [t for v in self.versions[:reader] if v.format in JSON_FORMATS for t in v.root.parts()]
        for record, f in fields_on(self.versions[reader].root, path):
            had = {w.name for t in records if t.name == record.name for w in t.fields}
            if len(had & {f.name, *f.aliases}) > 1:
                return True
        return False

    def changes_shape(self, reader, path, writer):
        """Reports whether a writer of another format declares something else on the path, whatever its values were."""
        written = self.versions[writer].root
        t = self.versions[reader].root
        for step in path:
            t, written = dict(children(t))[step], dict(children(written)).get(step)
            if written is None:
                return False
            if t.kind != written.kind and not (t.kind in NUMBERS and written.kind in NUMBERS):
                return True
        return False

    def is_stray(self, row, path):
        """Reports whether a JSON value breaks the schema that it names."""
        version = self.versions[row.writer]
        if version.format == PLAIN or not self.is_json(row):
            return False
        declared = [(p, t) for p, t in paths(version.root) if p[: len(path)] == path[: len(p)]]
        is_valid = lambda v, t: fits(v, t.kind) or t.kind == "double" and type(v) is int
        return any(not is_valid(v, t) for p, t in declared for v in elements(pick(row.own, p), p))

    def is_reused(self, reader, path, writer):
        """Protobuf's decoder reads any bytes under a number. That defines nothing if the number had another meaning."""
        written = self.versions[writer].root
        for record, f in fields_on(self.versions[reader].root, path):
            source = next((w for w in written.fields if w.number == f.number), None)
            namesake = written.field_named(f.name)
            if source is None:
                return namesake is not None
            between = [t for v in self.versions[writer:reader] for t in v.root.parts() if t.name == record.name]
            if source.name != f.name and any(all(w.number != f.number for w in t.fields) for t in between):
                return True
            old, new = source.type.item or source.type, f.type.item or f.type
            is_alike = old.kind == new.kind or (old.kind, new.kind) == ("int", "long")
            if not is_alike or (source.type.item or f.type.item) and source.type.kind != f.type.kind:
                return True
            written = old
        return False

    def accepts(self, reader, path, column_kind, row, shown, has_error):
        """Reports whether a row may show a value under one of the reader's names."""
        kind = self.paths[reader][path].kind
        if row.writer is None:
            return shown is None
        # Allowed: see above.
        is_text_id = [step for step in path if step not in (LIST, MAP)][-1].endswith("_id") and (self.versions[0].format == PLAIN or self.would_round(reader, path))
        takes_text = column_kind == "string" and (kind in ("string", "enum") or is_text_id)
        if self.is_decodable(reader, row):

            def decodes_to(got, want):
                if takes_text and is_text_id and is_text_of(got, want):
                    return True
                is_rounded = kind in ("float", "double") and type(want) in (int, float)
                return same(got, want) or is_rounded and same(got, as_float32(want) if kind == "float" else float(want))

            results = self.decoded(reader, path, row)
            if any(want is not UNDEFINED and matches(shown, want, path, decodes_to) for want in results):
                return True
            # Allowed: an id in text keeps the digits that the reader's promotion would round.
            if takes_text and is_text_id and matches(shown, pick(self.own(reader, row), path), path, is_text_of):
                return True
            # Allowed: a symbol, where the reader has dropped its number.
            has_unknown_symbol = kind == "enum" and any(str(v).isdigit() for v in scalars(results))
            if has_unknown_symbol and matches(shown, results[0], path, lambda got, want: same(got, want) or want.isdigit()):
                return True
            if self.versions[reader].format == PROTOBUF and self.is_reused(reader, path, row.writer):
                if matches(shown, pick(self.carry(row.own, row.writer, reader, numbers=False), path), path, same):
                    return True
            elif UNDEFINED not in results:
                return False

        is_loose = self.is_json(row) and (self.is_stray(row, path) or self.is_undeclared(row, path))

        def equal(got, want):
            if same(got, want) or takes_text and is_text_of(got, want):
                return True
            # Allowed: a plain row's integer that the inferred column would round.
            rounding = column_kind if self.versions[row.writer].format == PLAIN else kind
            is_rounded = type(want) is int and rounding in ("float", "double") and not fits(want, rounding)
            return got is None and has_error and (is_rounded or is_loose and not fits(want, kind))

        return any(matches(shown, pick(value, path, whole=takes_text), path, equal) for value in self.proven(reader, row))

    def would_round(self, reader, path):
        """Reports whether a JSON number has had an integer that a double cannot hold."""
        if self.versions[reader].format not in JSON_FORMATS or self.paths[reader][path].kind != "double":
            return False
        values = [v for row in self.rows if row.writer is not None for v in elements(pick(row.own, path), path)]
        return any(type(v) is int and not fits(v, "double") for v in values)

    def is_undeclared(self, row, path):
        version = self.versions[row.writer]
        return version.format == PLAIN or len(list(fields_on(version.root, path))) < sum(step in NAMES for step in path)

    def accepts_undeclared(self, reader, path, kind, row, shown, has_error):
        """Is accepts for a name that the reader lacks: one that was inferred, or removed."""
        if row.writer is None:
            return shown is None
        # An id is too important to lose to an error: it moves to text.
        is_id = self.versions[reader].format == PLAIN and path[-1].endswith("_id") and kind == "long"

        def equal(got, want):
            if same(got, want) or not self.is_json(row):
                # A row that took another branch of a union has no such member.
                return same(got, want) or got is None and want is MISFIT and self.has_union(row.writer, path)
            if kind == "string" and is_text_of(got, want):
                return True
            return got is None and has_error and not fits(want, kind) and not (is_id and type(want) in (str, int, float))

        if any(matches(shown, pick(own, path, whole=True), path, equal) for own in (row.own, self.own(reader, row))):
            return True
        # A removed field may stay as the last version that had it would read it.
        former = [i for i in range(row.writer, reader) if path in self.paths[i]]
        return any(self.accepts(i, path, kind, row, shown, has_error) for i in former)

    def has_union(self, writer, path):
        return any(f.type.branches for _, f in fields_on(self.versions[writer].root, path))

    def was_renamed(self, reader, path, writer):
        """Reports whether a writer has the field of a name that the reader lacks, under a later name."""
        steps = list(fields_on(self.versions[reader].root, path))
        names = [step for step in path if step in NAMES]
        if len(steps) == len(names) or self.versions[writer].format != self.versions[reader].format:
            return False
        parent = (steps[-1][1].type.item or steps[-1][1].type) if steps else self.versions[reader].root
        name = names[len(steps)]
        versions = [v for v in self.versions[: reader + 1] if v.format == self.versions[reader].format]
        had = [f for v in versions for t in v.root.parts() if t.name == parent.name for f in t.fields if f.name == name]
        records = [t for v in versions for t in v.root.parts() if t.name == parent.name]
        if not had:
            return False
        # A number that some version has left out since is not renamed, but reused.
        since = records[max(i for i, t in enumerate(records) if t.field_named(name)) :]
        if self.versions[reader].format == PROTOBUF and any(all(f.number != had[-1].number for f in t.fields) for t in since):
            return False
        by_number = self.versions[reader].format == PROTOBUF
        kinds = [had[-1].type.kind, *PROMOTIONS[self.versions[reader].format].get(had[-1].type.kind, ())]
        heirs = [f.name for f in parent.fields if f.type.kind in kinds and (f.number == had[-1].number if by_number else name in f.aliases)]
        written = [t for t in self.versions[writer].root.parts() if t.name == parent.name]
        return any(t.field_named(heir) and not t.field_named(name) for t in written for heir in heirs)

    def check(self, columns, shown_rows, newest, settled):
        """Judges one answer. A table may learn of a version late, so any from its rows' newest to the subject's will do as reader."""
        offsets = [row["_kafka_offset"] for row in shown_rows]
        if offsets != list(range(len(offsets))):
            return [Finding("rows", (), newest, f"the offsets are {offsets}")]
        oldest = max((self.rows[o].writer or 0 for o in offsets), default=0)
        return min((self.check_as(reader, columns, shown_rows, settled) for reader in range(newest, oldest - 1, -1)), key=len)

    def check_as(self, reader, columns, shown_rows, settled):
        version = self.versions[reader]
        findings = []

        def check_cells(path, kind, accepts):
            for offset, shown_row in enumerate(shown_rows):
                row, shown, error = self.rows[offset], pick(shown_row, path, shown=True), shown_row.get("_kafka_error")
                if not accepts(reader, path, kind, row, shown, error is not None):
                    decodable = row.writer is not None and path in declared and self.is_decodable(reader, row)
                    stock = self.decoded(reader, path, row) if decodable else "nothing"
                    own = pick(row.own, path[:1], whole=True)
                    detail = f"shows {shown!r} with the error {error!r}; the decoder gives {stock}; the row has {own!r}"
                    findings.append(Finding("undefined" if decodable and stock == [UNDEFINED] else "wrong", path, reader, detail, offset))
                    return

        declared = self.paths[reader] if version.format != PLAIN else {}
        for path, t in declared.items():
            column = column_at(columns, path)
            if column is MISFIT and self.is_still_bare(reader, columns, path, shown_rows):
                continue
            if column is MISFIT or column and (column[0] == "struct") != (t.kind == "record"):
                findings.append(Finding("shape", path, reader, f"the column is {columns[1][path[0]]}"))
            elif column:
                check_cells(path, column[1] if column[0] == "scalar" else "record", self.accepts)
            elif settled and not any(self.may_withhold(reader, p, reader) for p in declared if p == path[: len(p)] or self.goes_with(p, path)):
                findings.append(Finding("withheld", path, reader, "a decoder defines it for every writer"))

        for path, kind in column_paths(columns):
            if declared and not self.lacks_name(version.root, path):
                continue
            check_cells(path, kind, self.accepts_undeclared)
            if any(row.writer is not None and self.was_renamed(reader, path, row.writer) for row in self.rows[: len(shown_rows)]):
                findings.append(Finding("renamed", path, reader, "the old name is shown, and later rows have the field under a new one"))

        if settled and not declared:
            findings += self.missing_inferred(reader, columns)
        return findings

    def is_still_bare(self, reader, columns, path, shown_rows):
        """Allowed: a field that has become a union keeps its scalar column for as long as that has every row's value as it is."""
        last = max((i for i, step in enumerate(path) if step.startswith(BRANCH)), default=0)
        bare = path[:last]
        column = column_at(columns, bare)
        if not bare or column is MISFIT or column[0] != "scalar":
            return False
        for row, shown_row in zip(self.rows, shown_rows):
            values = [None] if row.writer is None else [pick(value, bare) for value in self.proven(reader, row)]
            if not any(matches(pick(shown_row, bare, shown=True), value, bare, same) for value in values):
                return False
        return True

    @staticmethod
    def goes_with(other, path):
        """A struct whose members are all withheld cannot be shown, and a union is withheld as a whole."""
        union = next((i for i, step in enumerate(path) if step.startswith(BRANCH)), None)
        return other[: len(path)] == path or union is not None and other[:union] == path[:union]

    @staticmethod
    def lacks_name(t, path):
        """Reports whether a path leaves a schema at a record, and not at a field of another shape."""
        for step in path:
            child = dict(children(t)).get(step)
            if child is None:
                return t.kind == "record" and step in NAMES
            t = child
        return False

    def missing_inferred(self, reader, columns):
        """In plain JSON, no stray value makes a name unavailable. An integer that a double would round may."""
        candidates = {path for v in self.versions for path, t in paths(v.root) if t.kind != "record"}
        for path in sorted(candidates):
            values = [v for row in self.rows for v in elements(pick(row.own, path), path) if type(v) in (bool, int, float, str)]
            everything = scalars([row.own and row.own.get(path[0]) for row in self.rows])
            if values and column_at(columns, path) is None and all(fits(v, "double") for v in everything if type(v) is int):
                yield Finding("withheld", path, reader, f"it has the values {values}")


def elements(picked, path):
    """Flattens what pick has given, but not an array that is itself the value."""
    steps = [step for step in path if step in (LIST, MAP)]
    if not steps or not isinstance(picked, (list, dict)):
        return [picked]
    return [e for v in (picked.values() if isinstance(picked, dict) else picked) for e in elements(v, steps[1:])]


def without_marks(value):
    """Undoes the renaming by which a decoder was kept from matching a field by its name."""
    if isinstance(value, dict):
        return {key.rstrip("'"): without_marks(v) for key, v in value.items()}
    return [without_marks(v) for v in value] if isinstance(value, list) else value


def is_text_of(text, value):
    if not isinstance(text, str) or isinstance(value, str) or value is None:
        return False
    try:
        return same_document(json.loads(text), value)
    except ValueError:
        return False


def same_document(parsed, value):
    """Compares JSON with a value of any format. A member that is null may be left out, bytes are base64, and a float has its shortest digits."""
    if isinstance(value, dict):
        return isinstance(parsed, dict) and all(same_document(parsed.get(key), value.get(key)) for key in parsed.keys() | value.keys())
    if isinstance(value, list):
        return isinstance(parsed, list) and len(parsed) == len(value) and all(map(same_document, parsed, value))
    if isinstance(value, bytes):
        return parsed == base64.b64encode(value).decode()
    return same(parsed, value) or type(value) is float and type(parsed) is float and as_float32(parsed) == value
