package main

import (
	"regexp"
	"slices"
	"strings"
)

// A testPackage is a folder with tests.
type testPackage struct {
	dir     string // from the repository's top
	virtual bool   // some of its tests run in virtual time
}

// startsClusters reports whether the package's tests run real nodes.
func (p testPackage) startsClusters() bool {
	inTest := p.dir == "test" || strings.HasPrefix(p.dir, "test/")
	return inTest && !p.virtual && p.dir != "test/planted" && p.dir != "test/suite"
}

// onlyComputes reports whether none of the package's tests has a deadline on the real clock.
func (p testPackage) onlyComputes() bool {
	return strings.HasPrefix(p.dir, "internal/format/") || p.dir == "test/sim" || p.dir == "test/planted"
}

// A pass is one way to run tests. Most tests are in two or three.
type pass struct {
	name  string
	race  bool // the tests, and the nodes that they start, have the race detector
	tools bool // its tests on real processes wait for `make tools`
	// takes says whether a package is in the pass.
	takes func(testPackage) bool
	skips *regexp.Regexp
	flags []string
	env   []string
}

func everyPackage(testPackage) bool { return true }

func packages(dirs ...string) func(testPackage) bool {
	return func(p testPackage) bool { return slices.Contains(dirs, p.dir) }
}

// quickPass is `make test`. Under -short, rapid would cut its checks to a fifth and its steps to a
// half; the variables undo that.
var quickPass = pass{
	name: "quick", takes: everyPackage, flags: []string{"-test.short"}, env: []string{"RAPID_CHECKS=500", "RAPID_STEPS=60"},
}

// notOutside are the tests that need the stand-in store or Tarn's own catalog, two engines that
// use the same S3 client as Spark, and long tests of transactions, which ask nothing new of a store.
var notOutside = regexp.MustCompile(`^Test(Store|EverydayCommands|AnOverride|EnginesReadASecured|EnginesReadLatestAsAnOrdinaryUser|SparkLosesALoadedTable|DuckDBWithItsDefaults|TrinoAndFlink|TheDemoSays|NoTransactionIsTorn|TransactionsAreAnswered)`)

// allPasses are `make test-all`.
var allPasses = []pass{
	quickPass,
	{
		name: "race", race: true, tools: true, env: []string{"TARN_TEST_RACE=1"},
		takes: func(p testPackage) bool { return p.dir != "test/planted" },
	},
	// Only nodes without the race detector can be held to their memory bound, or filled to the default limits.
	{name: "bounds", takes: packages("test/bystander")},
	{name: "planted", takes: packages("test/planted")},
	// The same tests on servers that others wrote. moto is the more faithful, and too slow for three packages.
	{
		name: "moto", tools: true, skips: notOutside, env: []string{"TARN_TEST_OUTSIDE=moto"},
		takes: packages("test", "test/folding", "test/groups", "test/interop", "test/protocol", "test/restore", "test/sql", "test/stream"),
	},
	{
		name: "gofakes3", tools: true, skips: notOutside, env: []string{"TARN_TEST_OUTSIDE=gofakes3"},
		takes: packages("test/clients", "test/schemas", "test/upkeep"),
	},
}

// needsOneThread reports whether a test must run on one thread. In Go 1.26 the race detector can
// crash when two threads fire timers of one synctest bubble. The store's contract runs in real
// time, against real servers in its own process, and one thread would starve it.
func (p pass) needsOneThread(pkg testPackage, test string) bool {
	return p.race && pkg.virtual && test != "TestStoreContract"
}
