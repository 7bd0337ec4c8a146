version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - durationcheck
    - errorlint
    - makezero
    - misspell
    - nilnesserr
    - reassign
    - unconvert
    - wastedassign
  disable:
    - staticcheck # `make lint-static` runs it on all of the code
  settings:
    errorlint:
      errorf: false # %v in place of %w keeps a cause from being taken for the error's class
  exclusions:
    presets:
      - std-error-handling

issues:
  # Older lines are not linted. This commit moved the packages to where they are.
  new-from-rev: 3f05878
  max-issues-per-linter: 0
  max-same-issues: 0

run:
  allow-parallel-runners: true
