// Command suite runs the project's tests: `make test-all`, `make test-crowded` with -crowded, and `make test` with -quick.
//
// Most tests on real processes wait far more than they compute, and a few unit tests compute for
// minutes. `go test` knows neither, and leaves the cores idle behind each package's longest test.
// So this builds every program once, and puts all tests into one queue, which goes by what each cost
// when it was last recorded.
//
// By default the builds end first, and each test then has CPUs of its own, so its verdict does not
// depend on what runs beside it. A crowded run shares the cores. It is quicker, and finds races that
// only a starved node shows.
//
// No test is ever tried twice, except by a survey, which counts failures and passes nothing.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"syscall"
)

func main() {
	if len(os.Args) > 3 && os.Args[1] == keepCommand {
		exit(keepBinary(os.Args[2], os.Args[3]))
	}
	quick := flag.Bool("quick", false, "run only the quick tier, which needs nothing but Go and a C compiler")
	crowded := flag.Bool("crowded", false, "let the tests share the cores, as -quick does")
	only := flag.String("only", "", "run only the tests whose 'PASS PACKAGE TEST' matches this pattern, such as '^race test/groups'")
	record := flag.Bool("record", false, "run every test by itself, and write what each costs to "+costsFile)
	survey := flag.Int("survey", 0, "run each test this many times, count and keep its failures, and pass nothing")
	cores := flag.Int("cores", runtime.GOMAXPROCS(0), "how many cores to fill")
	flag.Parse()

	pattern, err := regexp.Compile(*only)
	if err != nil {
		exit(fmt.Errorf("-only: %w", err))
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err = runSuite(ctx, options{quick: *quick, crowded: *crowded || *quick, only: pattern, record: *record, survey: max(*survey, 0), cores: *cores})
	stop()
	exit(err)
}

func exit(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "suite:", err)
		os.Exit(1)
	}
	os.Exit(0)
}
