"""Makes a random history of one topic's schemas, and its events, from a seed."""

import copy
import dataclasses
import random
import struct
from dataclasses import dataclass, field

AVRO, PROTOBUF, JSON_SCHEMA, PLAIN = "avro", "protobuf", "json-schema", "plain"
FORMATS = [AVRO, PROTOBUF, JSON_SCHEMA, PLAIN]
JSON_FORMATS = (JSON_SCHEMA, PLAIN)

# Few names, so that they collide. None is another with a suffix that Tarn gives to a spare column.
NAMES = ["price", "tip", "city", "note", "place", "stops", "order_id", "user_id", "flag", "total"]

SCALARS = {
    AVRO: ["boolean", "int", "int", "long", "float", "double", "string", "string", "bytes", "enum"],
    PROTOBUF: ["boolean", "int", "int", "long", "sint", "ulong", "float", "double", "string", "string", "bytes", "enum"],
    JSON_SCHEMA: ["boolean", "long", "long", "double", "string"],
    PLAIN: ["boolean", "long", "long", "double", "string"],
}
PROMOTIONS = {
    AVRO: {"int": ["long", "float", "double"], "long": ["float", "double"], "float": ["double"], "string": ["bytes"], "bytes": ["string"]},
    PROTOBUF: {"int": ["long"], "string": ["bytes"], "boolean": ["int"]},
    JSON_SCHEMA: {"long": ["double"]},
    PLAIN: {"long": ["double"]},
}
# What a kind becomes in a format that lacks it.
NEAREST = {"int": "long", "sint": "long", "ulong": "long", "float": "double", "bytes": "string", "enum": "string"}
NUMBERS = ("int", "long", "sint", "ulong", "float", "double")
NO_DEFAULT = ...


@dataclass
class Type:
    kind: str
    name: str = ""  # of a record or an enum
    fields: list = field(default_factory=list)
    item: "Type | None" = None  # of a list or a map
    branches: list = field(default_factory=list)
    symbols: dict = field(default_factory=dict)  # their numbers, by name

    def field_named(self, name):
        return next((f for f in self.fields if f.name == name), None)

    def parts(self):
        yield self
        for part in [f.type for f in self.fields] + self.branches + [self.item] * (self.item is not None):
            yield from part.parts()

    def __str__(self):
        inner = self.fields or self.branches or list(self.symbols) or [self.item] * (self.item is not None)
        return self.kind + (f"<{', '.join(map(str, inner))}>" if inner else "")


@dataclass
class Field:
    name: str
    type: Type
    number: int
    optional: bool = False
    default: object = NO_DEFAULT
    aliases: list = field(default_factory=list)

    def __str__(self):
        text = f"{self.name}#{self.number}: {self.type}" + "?" * self.optional
        text += f" = {self.default!r}" if self.default is not NO_DEFAULT else ""
        return text + (f" aka {self.aliases}" if self.aliases else "")


@dataclass
class Version:
    format: str
    root: Type
    changes: list


@dataclass
class Event:
    writer: int | None  # the index of its version, or None for bytes that are of no format
    value: object
    step: int  # the index of the newest version when it is sent


def as_float32(x):
    return struct.unpack("f", struct.pack("f", x))[0]


class History:
    def __init__(self, seed):
        self.seed = seed
        self.random = random.Random(seed)
        self.format = FORMATS[seed % len(FORMATS)]
        self.counter = 0
        self.removed = {}  # fields, by their record's name
        self.versions = [Version(self.format, self.new_record(0), ["first"])]
        for _ in range(self.random.randint(2, 4)):
            self.add_version()
        self.events = [event for step in range(len(self.versions)) for event in self.events_of(step)]

    def chance(self, p):
        return self.random.random() < p

    def next_number(self):
        self.counter += 1
        return self.counter

    def new_record(self, depth):
        record = Type("record", f"R{self.next_number()}" if depth else "Root")
        for name in self.random.sample(NAMES, self.random.randint(1, 3) if depth else self.random.randint(2, 5)):
            record.fields.append(self.new_field(name, depth))
        return record

    def new_scalar(self):
        scalar = Type(self.random.choice(SCALARS[self.format]))
        if scalar.kind == "enum":
            scalar.name = f"E{self.next_number()}"
            scalar.symbols = {f"{scalar.name}_{letter}": i for i, letter in enumerate("ABC")}
        return scalar

    def new_type(self, depth):
        if depth >= 2 or self.chance(0.68):
            return self.new_scalar()
        kind = self.random.choice(["record", "record", "list"] + ["map"] * (self.format != PLAIN) + ["union"] * (self.format == AVRO))
        if kind == "record":
            return self.new_record(depth + 1)
        inner = self.new_record(depth + 1) if self.chance(0.4) else self.new_scalar()
        return self.union_with(inner) if kind == "union" else Type(kind, item=inner)

    def union_with(self, first):
        """A decoded value must tell its branch, so no two branches decode to one Python type."""
        is_text = first.kind in ("string", "bytes", "enum")
        return Type("union", branches=[first, Type(self.random.choice(["int", "long", "double"]) if is_text else "string")])

    def new_field(self, name, depth):
        made = Field(name, self.new_type(depth), self.next_number(), optional=self.chance(0.3))
        self.choose_default(made)
        return made

    def choose_default(self, f):
        f.default = NO_DEFAULT
        if self.format != AVRO or self.chance(0.15):
            return
        if f.optional:
            f.default = None
        elif f.type.kind in ("list", "map"):
            f.default = [] if f.type.kind == "list" else {}
        elif f.type.kind in NUMBERS:
            f.default = self.random.randint(1, 9)
        elif f.type.kind in ("boolean", "string", "enum"):
            f.default = self.value_of(f.type, AVRO)

    def add_version(self):
        previous = self.versions[-1]
        root, changes = copy.deepcopy(previous.root), []
        # A subject's schemas cannot be taken back, so no history returns to plain JSON.
        if self.chance(0.2 if self.format == PLAIN else 0.06):
            self.format = self.random.choice([f for f in FORMATS if f not in (PLAIN, self.format)])
            self.removed.clear()
            self.convert(root)
            changes.append("to " + self.format)
        wanted = self.random.randint(1, 3)
        # Registering an earlier schema again would make no new version.
        while len(changes) < wanted or any(v.format == self.format and self.outline(v.root) == self.outline(root) for v in self.versions):
            record = self.random.choice([root] * 2 + [t for t in root.parts() if t.kind == "record"])
            change = self.random.choice(self.CHANGES)
            target = self.random.choice(record.fields)
            if change(self, record, target):
                changes.append(f"{change.__name__} in {record.name}")
        self.versions.append(Version(self.format, root, changes))

    def outline(self, t):
        """Has only what every registry takes for a difference between two schemas of the format."""
        fields = sorted((f.name, f.number * (self.format == PROTOBUF), self.outline(f.type)) for f in t.fields)
        return repr((t.kind, fields, t.item and self.outline(t.item), [self.outline(b) for b in t.branches], list(t.symbols)))

    def convert(self, t):
        if t.kind == "union":
            vars(t).update(vars(t.branches[0]))
        if t.kind in NEAREST and t.kind not in SCALARS[self.format]:
            t.kind = NEAREST[t.kind]
            t.symbols = {}
        if t.item:
            self.convert(t.item)
        for f in t.fields:
            self.convert(f.type)
            f.aliases = []
            self.choose_default(f)

    # Each change reports whether it could be made.

    def free_name(self, record):
        free = [name for name in NAMES if not record.field_named(name)]
        return self.random.choice(free) if free else None

    def add(self, record, _):
        name = self.free_name(record)
        if name:
            record.fields.insert(self.random.randint(0, len(record.fields)), self.new_field(name, 0 if record.name == "Root" else 2))
        return name

    def remove(self, record, target):
        if len(record.fields) == 1:
            return False
        record.fields.remove(target)
        self.removed.setdefault(record.name, []).append(target)
        return True

    def add_again(self, record, _):
        """Brings back a removed field, or only its name, or only its number."""
        gone = self.removed.get(record.name)
        if not gone:
            return False
        old = gone.pop(self.random.randrange(len(gone)))
        how = self.random.choice(["whole", "name", "name", "number"])
        name = self.free_name(record) if how == "number" else old.name
        if not name or record.field_named(name):
            return False
        back = self.new_field(name, 2) if self.chance(0.4) else dataclasses.replace(copy.deepcopy(old), name=name, aliases=[])
        back.number = self.next_number() if how == "name" else old.number
        self.choose_default(back)
        record.fields.append(back)
        return True

    def rename(self, record, target):
        name = self.free_name(record)
        if not name:
            return False
        if self.format == AVRO:
            earlier = [alias for alias in target.aliases if alias != name] if self.chance(0.7) else []
            aliases = earlier + [target.name] * self.chance(0.8)
            # Avro's specification lets no two fields share an alias, and the registry refuses that.
            taken = {alias for f in record.fields if f is not target for alias in f.aliases}
            target.aliases = [alias for alias in aliases if alias not in taken]
        target.name = name
        return True

    def swap_names(self, record, target):
        other = self.random.choice(record.fields)
        target.name, other.name = other.name, target.name
        target.aliases = []
        other.aliases = []
        return other is not target

    def promote(self, _, target):
        t = target.type.item or (self.random.choice(target.type.branches) if target.type.branches else target.type)
        wider = PROMOTIONS[self.format].get(t.kind)
        if wider:
            t.kind = self.random.choice(wider)
            self.choose_default(target)
        return wider

    def retype(self, _, target):
        target.type = self.new_type(1)
        self.choose_default(target)
        return True

    def toggle_null(self, _, target):
        target.optional = not target.optional
        self.choose_default(target)
        return True

    def change_default(self, _, target):
        self.choose_default(target)
        return self.format == AVRO

    def toggle_union(self, _, target):
        if self.format != AVRO or target.type.item:
            return False
        target.type = self.random.choice(target.type.branches) if target.type.branches else self.union_with(target.type)
        self.choose_default(target)
        return True

    def change_symbols(self, _, target):
        t = target.type.item or target.type
        if t.kind != "enum":
            return False
        # The first stays: it is Protobuf's zero.
        last = list(t.symbols)[-1]
        how = self.random.choice(["add", "rename", "remove"]) if len(t.symbols) > 1 else "add"
        number = self.next_number() + 3 if how == "add" else t.symbols.pop(last)
        if how != "remove":
            t.symbols[f"{t.name}_S{self.next_number()}"] = number
        self.choose_default(target)
        return True

    def reorder(self, record, _):
        self.random.shuffle(record.fields)
        return True

    CHANGES = [add, remove, add_again, rename, promote, change_symbols] * 3 + [add_again, swap_names, retype, toggle_null, change_default, toggle_union, reorder]

    def events_of(self, step):
        """Most follow the newest version. Some come from producers that lag."""
        newest = self.versions[step]
        takes_plain = newest.format in JSON_FORMATS
        lagging = [i for i, v in enumerate(self.versions[:step]) if v.format != PLAIN or takes_plain]
        for i in range(self.random.randint(3, 6)):
            writer = self.random.choice(lagging) if i > 0 and lagging and self.chance(0.2) else step
            if i > 0 and self.chance(0.02):
                yield Event(None, self.random.choice([b"test test", b"\x08\x01", b"\x02\x02\x02\x02"]), step)
            else:
                version = self.versions[writer]
                yield Event(writer, self.value_of(version.root, version.format, strays=i > 0), step)

    def value_of(self, t, form, strays=False):
        r = self.random
        if strays and form in JSON_FORMATS and t.name != "Root" and self.chance(0.02):
            return r.choice(["n/a", 17, 2.5, True, [1], {"tip": 1}, 2**53 + 1, 2**70 + 1])
        match t.kind:
            case "record":
                values = {f.name: None if f.optional and self.chance(0.3) else self.value_of(f.type, form, strays) for f in t.fields}
                # JSON has two ways to have no value.
                return {name: v for name, v in values.items() if v is not None or form not in JSON_FORMATS or self.chance(0.5)}
            case "list":
                return [self.value_of(t.item, form, strays) for _ in range(r.randint(0, 3))]
            case "map":
                return {key: self.value_of(t.item, form, strays) for key in r.sample(["k1", "k2", "k3"], r.randint(0, 2))}
            case "union":
                return self.value_of(r.choice(t.branches), form)
            case "enum":
                return r.choice(list(t.symbols))
            case "boolean":
                return self.chance(0.5)
            case "int" | "sint":
                return r.choice([0, -1, 2**24 + 1, -(2**31)]) if self.chance(0.2) else r.randint(1, 999)
            case "long":
                return r.choice([0, -1, 2**53 + 1, 2**53 + 3, 2**63 - 1, -(2**63)]) if self.chance(0.12) else r.randint(1, 999)
            case "ulong":
                return r.choice([0, 2**64 - 1, 2**53 + 1, r.randint(1, 999)])
            case "float":
                return as_float32(r.randint(-999, 999) / 10)
            case "double":
                return r.randint(-9999, 9999) / 100 + 0.001
            case "string":
                return r.choice(["", "é\"\\", "x"]) if self.chance(0.2) else f"s{r.randint(0, 999)}"
            case "bytes":
                return b"\xff\x00" if self.chance(0.1) else b"b%d" % r.randint(0, 999)
        raise ValueError(t.kind)
