# A manual by task, with a budget

**Status:** partly. The layout and the budget stand. The stored formats have since moved under `docs/internals/`.

## The problem

The README and `docs/` had grown to 98,000 words, with 109 commit hashes and 416 names of tests. The README's speed figures came from seven commits, none of them the present one.
"Throughput", "capacity", "troubleshoot" and "permission" occurred in no guide, and 70 of 142 metrics were not named. Each fixed bug had left a sentence, often with a condition on the format level.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| The order of pages | By what the reader came to do: start, concepts, use, operate, reference, internals | By component, as before. A reader had to know the design to find a page |
| Past runs | Moved whole to the journal (`runs-*.md`), with one short page of measurements | Deleted. They are the evidence for other entries |
| Flags and topic settings | Generated by tests from the parser's model and the table of settings | Pasting `--help`, which hides a default wherever a flag has a placeholder |
| Metrics | Read out of the source, and held against a running cluster by a second test | Scraping alone. It shows no metric whose labels have had no value, and those count the failures |
| The status of each promise | Known issues name the promises that they affect, and their list is generated | A column of test names, which changed in 131 of 556 commits |
| Faults that Kafka has too | A table on the page of compatibility, with the evidence | Known issues, where they hid the bugs that Tarn can fix |
| Keeping it short | A test with a budget of words, which also refuses commit hashes | A guideline |

These were argued, and only the chosen ones were built.

## What it costs

A change of a flag, a metric or a known issue fails a test until `make docs` has run. The reader of metrics understands only the ways in which they are declared today, and fails loudly on another.
Detail that only a maintainer needs, such as the thresholds of merging and of health checks, is now found only in the code and in this journal.
`docs/formats/` stayed where it was, since comments all over the code name its pages.

## A wrong guess

Most metrics were expected to be literals that a pattern could find. Many are put together by small local functions, so the reader has to evaluate those.
