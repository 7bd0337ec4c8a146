# Two changes of a number's type gave wrong answers

Independent testing of change capture found both.

## A widened float was filtered as a float

**How it showed.** After a float became a double, `rate = 0.1` also found 0.10000000149, in DuckDB and PyIceberg.

**Cause.** Old files kept floats, and those engines round a filter's constant to the file's type.

**Fix.** The widening starts a backfill, which replaces each file that has the float, and the name waits for it. The upgrade's backfill replaces such files too.

**Not chosen.** A second column. It was built, and is one line, but a running stream would then get nulls [where it now fails](widening-stops-a-stream.md).

**Cost.** The name is unavailable until the table has been written again.

**What is left.** A table that was widened before the upgrade keeps its name during that backfill, and snapshots from before keep their files.

**Test.** `TestAFloatThatBecomesADoubleIsADoubleInEveryFile`.

## A retyped Protobuf integer showed the writer's value

**How it showed.** After `int64` became `int32`, an old row showed 4294967301 where the decoder gives 5. A change of sign did the same.

**Cause.** A name went to a column that holds both types, and nothing converted the values.

**Fix.** If the reader's type lacks some of the writer's values, the name passes to a column whose Fill keeps the bits that the decoder keeps. The old column has the writer's values.

**Not chosen.** Withholding the name, which would take it for good from tables whose values all fit.

**Cost.** The name is unavailable until its backfill ends. Fills have a new member, `read_as`.

**What is left.** The keys of a map are not converted.

**Tests.** `TestARetypedProtobufFieldShowsWhatItsDecoderGives` compares each pair of types with Google's decoder. `TestAStoredFillReadsAnIntegerAsItsNewestType` pins the format.
