"""Cuts published JSON into events, for scripts/install-json-sets: json_sets.py FOLDER.

It reads the packages in the current folder, and writes NAME.jsonl for each set. Half
are written compactly in UTF-8, and half as Python does by default, spaced and escaped.
"""

import json
import re
import sys
from pathlib import Path


def load(path):
    return json.loads(Path(path).read_text(encoding="utf-8"))


def vega(name):
    return load(f"vega-datasets/data/{name}.json")


def sets():
    yield "github", [example for kind in load("webhooks-examples/api.github.com/index.json") for example in kind["examples"]]
    yield "countries", load("world-countries/countries.json")
    yield "earthquakes", vega("earthquakes")["features"]
    yield "movies", vega("movies")
    yield "cars", vega("cars")
    yield "budget", vega("budget")  # years for names
    yield "penguins", vega("penguins")  # brackets and spaces in names
    yield "shapes", vega("world-110m")["objects"]["countries"]["geometries"]  # lists of varying depth
    yield "emoji", load("emojibase-data/en/data.json")
    # No top-level key occurs twice.
    yield "mime", [{name: facts} for name, facts in load("mime-db/db.json").items()]
    # A tree whose nested keys seldom repeat, and whose values are now objects, now lists.
    yield "browsers", [{"element": name, **facts} for name, facts in load("browser-compat-data/data.json")["html"]["elements"].items()]
    if Path("fastjson").exists():
        yield "tweets", load("fastjson/twitter.json")["statuses"]
        yield "concerts", load("fastjson/citm_catalog.json")["performances"]


for i, (name, events) in enumerate(sets()):
    style = {} if i % 2 else {"separators": (",", ":"), "ensure_ascii": False}
    lines = "".join(json.dumps(event, **style) + "\n" for event in events)
    Path(sys.argv[1], name + ".jsonl").write_text(lines, encoding="utf-8")


def github_schemas():
    """Cuts GitHub's one schema into one for each kind of event, with the definitions that it uses."""
    whole = load("webhooks-schemas/schema.json")
    examples = {kind["name"]: kind["examples"] for kind in load("webhooks-examples/api.github.com/index.json")}
    for kind, events in examples.items():
        root = next(name for name in (kind + "_event", kind + "$event") if name in whole["definitions"])
        used, waiting = {}, [root]
        while waiting:
            name = waiting.pop()
            if name not in used:
                used[name] = whole["definitions"][name]
                waiting += re.findall(r'"\$ref": "#/definitions/([^"]+)"', json.dumps(used[name]))
        schema = {"$schema": whole["$schema"], "$ref": "#/definitions/" + root, "definitions": used}
        compact = {"separators": (",", ":")}
        yield {"kind": kind, "schema": json.dumps(schema, **compact), "events": [json.dumps(event, **compact) for event in events]}


Path(sys.argv[1], "github-schemas.json").write_text(json.dumps(list(github_schemas())))
