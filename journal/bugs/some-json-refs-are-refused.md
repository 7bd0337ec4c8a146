# The registry refuses some valid `$ref`s (open)

**How it showed.** An independent tester of the clients found it. A JSON Schema gets 422, "leads nowhere", if a `$ref` points at `#/components/schemas/A`, as OpenAPI writes it, or is relative to an `$id`:
`/schemas/addr`, `../b/m.json`, or `#/$defs/x` inside a bundled schema. Python's `jsonschema` follows them all.

**Cause.** `format/idl` makes targets only under the keywords that it knows, and resolves no URIs. `format/shred` looks for `#/...` in the whole document, and not under the nearest `$id`.

**Why it is open.** No fix was tried. A broker parses a subject's stored versions again to compare the next one with them, so one of an earlier release could not go on from a version that a later release had taken.
Taking them therefore needs a format level. Nothing is lost: the producer is told before it sends.

**Test.** `TestAJSONSchemasRefMayPointAnywhere` is expected to fail.
