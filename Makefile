# Needs Go, make and a C compiler; test-all also Python, Java, Maven and Node.js. What
# it installs goes into .tools/. See test/README.md.

.PHONY: build bench bench-analysts demo test test-all test-rest nodes lint test-unit test-formats test-virtual test-e2e test-bounds test-outside test-long promises simulate planted fuzz modules tools clean
.DELETE_ON_ERROR:

build:
	CGO_ENABLED=0 go build -trimpath -o bin/tarn ./cmd/tarn
	CGO_ENABLED=0 go build -trimpath -o bin/tarn-lab ./cmd/tarn-lab
	CGO_ENABLED=1 go build -trimpath -o bin/tarn-sql ./cmd/tarn-sql

# If the usual ports are taken: make demo ARGS='--port-base 19092'
demo: build
	@bin/tarn --log-level warn demo $(ARGS)

# docs/benchmarks.md and benchmarks-kafka.md, in over an hour. At the default scale the largest runs fill 32 cores.
SCALE ?= 0.45
RUN_SECONDS ?= 60
KAFKA_SHARE ?= $(shell awk "BEGIN {print ($(SCALE) < 0.45 ? $(SCALE) / 0.45 : 1)}")
bench: build
	@bench/all $(SCALE) $(RUN_SECONDS) 2>bin/bench.log | tee bin/bench.csv
	@bench/kafka/all $(KAFKA_SHARE) 2>>bin/bench.log | tee bin/bench-kafka.csv
	@$(MAKE) --no-print-directory bench-analysts

# docs/benchmarks-analysts.md, in half an hour.
bench-analysts: build .tools/engines/installed .tools/jvm/installed
	@bench/analysts/run --topic-config order_events:table.bloom.columns=order_id $(ARGS) 2>>bin/bench.log | tee bin/bench-analysts.csv

CORES := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)

# $(call packages,PATTERNS,) lists those whose tests use virtual time, and with -v the others.
packages = $$(go list -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' $(1) | grep $(2) testing/synctest | cut -d ' ' -f 1)
UNITS = ./cmd/... ./internal/... ./bench/...

# No test needs debugging information, and a cold build is a seventh shorter without it.
LEAN = -gcflags=all=-dwarf=false
GO_TEST = go test $(LEAN) -vet=off

# $(call e2e,NAME) runs tests on real processes, with the nodes that are in bin/NAME. Go cannot see that
# they depend on those, hence -count. All packages start at once, and the harness limits their clusters.
e2e = TARN_TEST_BINARY=$(CURDIR)/bin/$(1)/tarn TARN_TEST_SLOTS=$(CURDIR)/bin/slots $(GO_TEST) -count 1 -p 32

nodes: modules
	go build $(LEAN) -ldflags=-w -buildvcs=false -o bin/test/ ./cmd/...

# The quick tier: all but the tests that test/tier marks. Real nodes have deadlines, so they
# come last, when nothing else fills the cores. Many of the others wait, hence more than one a core.
# Under -short, rapid would cut its checks to a fifth and its steps to a half; the variables undo that.
test: nodes
	RAPID_CHECKS=500 RAPID_STEPS=60 $(GO_TEST) -short -p $$(($(CORES) + 2)) $(UNITS) $(call packages,./test/...,); units=$$?; \
	$(call e2e,test) -short -timeout 15m $(call packages,./test/...,-v) && exit $$units

test-all: test
	$(MAKE) test-rest

# What test-all adds. Every suite runs, even after one has failed. test/clients runs franz-go's own tests too.
test-rest: modules
	$(call twice,go list -deps -test github.com/twmb/franz-go/pkg/kgo >/dev/null && go list -deps tool >/dev/null)
	($(call twice,$(MAKE) tools)) & tools=$$!; \
	$(MAKE) test-formats & formats=$$!; \
	$(MAKE) --keep-going --jobs $$(($(CORES) / 12 + 1)) test-virtual test-unit lint; units=$$?; \
	wait $$tools && $(MAKE) --keep-going test-e2e test-bounds test-outside; e2e=$$?; \
	wait $$formats && exit $$((units | e2e))

lint:
	@unformatted=$$(gofmt -l bench cmd internal test); \
	if [ -n "$$unformatted" ]; then echo "run gofmt -w on:" $$unformatted; exit 1; fi
	go vet ./...
	go tool staticcheck ./...

test-unit:
	$(GO_TEST) -race -timeout 30m $$(echo "$(call packages,$(UNITS),-v)" | grep -v /internal/format/)

# These only compute, some for ten minutes with the race detector, so they run beside all the rest.
test-formats:
	$(GO_TEST) -race -timeout 60m -exec $(CURDIR)/scripts/each-test-apart $(call packages,./internal/format/...,-v)

# In Go 1.26, the race detector can crash when two threads fire timers of one
# synctest bubble. So each test gets one thread. The store's contract runs in
# real time, against real servers in its own process, and one would starve it.
test-virtual:
	$(GO_TEST) -race -timeout 60m -cpu 1 -exec $(CURDIR)/scripts/each-test-apart -skip '^TestStoreContract$$' $(call packages,./...,)
	$(GO_TEST) -race -timeout 30m -run '^TestStoreContract$$' ./internal/storage/objstore

# Every test on real processes. RACE=0 leaves the race detector out of the nodes.
RACE ?= 1
test-e2e: tools nodes
	go build $(LEAN) -ldflags=-w -race=$(RACE) -buildvcs=false -o bin/race/ ./cmd/tarn ./cmd/tarn-lab
	cp -f bin/test/tarn-sql bin/race/
	TARN_TEST_RACE=$(RACE) $(call e2e,race) -race -timeout 4h $(call packages,./test/...,-v)

# The attacks again, on nodes without the race detector: only those can be held to their memory bound, or filled to the default limits.
test-bounds: nodes
	$(call e2e,test) -timeout 1h ./test/bystander

# The end-to-end tests again, on servers that others wrote. docs/testing.md says why some are left out.
outside = $(call e2e,test) -timeout 2h -skip '^Test(Store|EverydayCommands|AnOverride|EnginesReadASecured|DuckDBWithItsDefaults|TrinoAndFlink|TheDemoSays)'
test-outside: tools nodes
	TARN_TEST_OUTSIDE=gofakes3,etcd $(outside) ./test/clients ./test/schemas ./test/upkeep & gofakes3=$$!; \
	TARN_TEST_OUTSIDE=moto,etcd $(outside) ./test $(addprefix ./test/,folding groups interop protocol restore sql stream); \
	moto=$$?; wait $$gofakes3 && exit $$moto

# The long runs. docs/testing.md says what each one shows.
test-long: nodes tools
	TARN_TEST_LONG=1 $(call e2e,test) -v -timeout 1h ./test/long $(ARGS)

promises:
	scripts/check-promises $(SEED)

SEEDS ?= 10000
simulate:
	scripts/simulate 1 $(SEEDS)

planted:
	go test -v -count 1 -timeout 2h ./test/planted -run Catches -seeds 2000

FUZZ_TIME ?= 30s
fuzz:
	scripts/fuzz $(FUZZ_TIME)

# A download that fails once says nothing about the code. No test gets a second try.
twice = $(1) || { sleep 30; $(1); }

modules:
	$(call twice,go list -deps -test ./... >/dev/null)

# The oldest release from which a cluster can be upgraded.
OLDEST = 0abc5be

TOOLS = .tools/bin/kcat .tools/bin/chromium .tools/bin/etcd .tools/bin/moto_server .tools/bin/gofakes3 .tools/bin/promtool \
	.tools/bin/kubernetes-validate .tools/bin/tarn-$(OLDEST) .tools/engines/installed .tools/clients/installed \
	.tools/json-sets/installed

# Trino and Flink take as long as all the others together, so they are installed beside them.
tools:
	$(MAKE) --no-print-directory .tools/jvm/installed & jvm=$$!; \
	$(MAKE) --no-print-directory $(TOOLS); others=$$?; \
	wait $$jvm && exit $$others

.tools/engines/installed: scripts/install-engines test/interop/requirements.txt
	scripts/install-engines

.tools/jvm/installed: scripts/install-jvm-engines $(wildcard test/interop/jvm/*)
	scripts/install-jvm-engines

.tools/json-sets/installed: scripts/install-json-sets test/interop/json_sets.py
	scripts/install-json-sets

.tools/clients/installed: scripts/install-clients $(wildcard test/clients/programs/go/*) \
		$(addprefix test/clients/programs/,requirements.txt package.json pom.xml)
	scripts/install-clients

.tools/bin/tarn-$(OLDEST):
	rm -rf .tools/$(OLDEST) && mkdir -p .tools/$(OLDEST)
	git archive $(OLDEST) go.mod go.sum cmd internal | tar -x -C .tools/$(OLDEST)
	go build -C .tools/$(OLDEST) -buildvcs=false -o $(CURDIR)/$@ ./cmd/tarn
	rm -rf .tools/$(OLDEST)

.tools/bin/etcd: go.mod
	go build -o $@ go.etcd.io/etcd/server/v3

.tools/bin/moto_server: test/outside/requirements.txt
	python3 -m venv .tools/moto
	.tools/moto/bin/pip install --quiet --requirement $<
	mkdir -p $(@D) && cp .tools/moto/bin/moto_server $@

.tools/bin/gofakes3:
	GOBIN=$(CURDIR)/.tools/bin go install github.com/johannesboyne/gofakes3/cmd/gofakes3@v1.2.0

.tools/bin/kubernetes-validate: test/ops/requirements.txt
	python3 -m venv .tools/kubernetes
	.tools/kubernetes/bin/pip install --quiet --requirement $<
	mkdir -p $(@D) && cp .tools/kubernetes/bin/kubernetes-validate $@

.tools/bin/promtool:
	scripts/install-prometheus

.tools/bin/chromium: scripts/install-browser
	scripts/install-browser

.tools/bin/kcat:
	scripts/install-kcat

clean:
	rm -rf bin .tools
