# Needs Go, make and a C compiler; the tests also Python, Java, Maven and Node.js. What
# they install goes into .tools/.

.PHONY: build demo test lint test-unit test-e2e simulate planted fuzz tools clean
.DELETE_ON_ERROR:

build:
	CGO_ENABLED=0 go build -trimpath -o bin/tarn ./cmd/tarn
	CGO_ENABLED=1 go build -trimpath -o bin/tarn-sql ./cmd/tarn-sql

# If the usual ports are taken: make demo ARGS='--port-base 19092'
demo: build
	@bin/tarn --log-level warn demo $(ARGS)

test: lint test-unit test-e2e

lint:
	@unformatted=$$(gofmt -l cmd internal test); \
	if [ -n "$$unformatted" ]; then echo "run gofmt -w on:" $$unformatted; exit 1; fi
	go vet ./...
	go tool staticcheck ./...

test-unit: tools
	go test -race -timeout 30m ./cmd/... ./internal/...

# Real processes. Go cannot see that these tests depend on the program that they
# build, hence -count. RACE=0 leaves the race detector out of the nodes.
RACE ?= 1
test-e2e: tools
	TARN_TEST_RACE=$(RACE) go test -race -count 1 -p 1 -timeout 60m ./test/...

# The long runs. docs/testing.md says what each one shows.
SEEDS ?= 10000
simulate:
	scripts/simulate 1 $(SEEDS)

planted:
	go test -v -count 1 -timeout 2h ./test/planted -run Catches -seeds 2000

FUZZ_TIME ?= 30s
fuzz:
	scripts/fuzz $(FUZZ_TIME)

tools: .tools/bin/kcat .tools/engines/installed .tools/clients/installed

.tools/engines/installed: scripts/install-engines test/interop/requirements.txt
	scripts/install-engines

.tools/clients/installed: scripts/install-clients $(wildcard test/clients/programs/go/*) \
		$(addprefix test/clients/programs/,requirements.txt package.json pom.xml)
	scripts/install-clients

.tools/bin/kcat:
	scripts/install-kcat

clean:
	rm -rf bin .tools
