# `make help` lists the targets. The double-colon rules are extended by python/python.mk.

# Go applies the list in order, so GOEXPERIMENT=nosimd in the environment selects the portable kernels.
export GOEXPERIMENT := simd$(GOEXPERIMENT:%=,%)
export CGO_ENABLED := 0

# The first patch releases without a published vulnerability. GOTOOLCHAIN=local builds with the installed one.
GO_TOOLCHAINS ?= go1.26.12 go1.27.5
ifndef GOTOOLCHAIN
export GOTOOLCHAIN := $(shell command -v go >/dev/null && tools/select-toolchain.sh $(GO_TOOLCHAINS))
endif
# A release archive has its binaries, so that it needs no Go.
BINARIES := $(if $(wildcard python/RELEASE),bin/fedledger,build)

# Property tests draw the same cases in each run. RAPID_SEED=0 draws new ones.
export RAPID_SEED ?= 1

PREFIX ?= $(HOME)/.local
FUZZ_TIME ?= 10s
# The timeout of one package. On 2 cores, the simulator's tests can exceed Go's default of 10 minutes.
TEST_TIMEOUT ?= 30m
MUTATION_JOBS ?= $(shell echo $$(( $$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN) / 3 + 2 )))
GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := .tools/golangci-lint-$(GOLANGCI_LINT_VERSION)/golangci-lint
GOVULNCHECK_VERSION := v1.10.0
VULNERABILITY_DATABASE ?= https://vuln.go.dev
# The stock witness of cmd/fedledger's TestWitness*, which finds it by this variable.
TORCHWOOD_VERSION := v0.6.1
export LITEWITNESS := $(CURDIR)/.tools/torchwood-$(TORCHWOOD_VERSION)/litewitness

WITHOUT_SIMD := GOEXPERIMENT=nosimd
# The packages whose files depend on the experiment.
KERNEL_PACKAGES = $(sort $(dir $(shell grep -rl --include='*.go' '^//go:build.*goexperiment.simd' ./internal)))
# The state machine with its dependencies, which include the kernels, and the packages that check its results.
TOOLCHAIN_PACKAGES = $(shell go list -deps ./internal/round | grep "^$$(go list -m)/") \
	./internal/testing/replay ./internal/testing/golden ./internal/testing/architecture ./audit
# test-quick leaves out the packages that start processes or sweep over seeds, and these single tests.
SLOW_PACKAGES := /cmd/|/cli|/bench/|/(agent|ledger|validator|dashboard|catchup|deadline|investigator|migration|privacy|quorumloss|simulation)$$
SLOW_TESTS := TornLastWrite|RecordsMatchModel|NoDamagedFile|ViewOfARunningStore|CommandsOnRealLedger|NoFusedMultiplyAdd
# These tests run clusters of processes with real round deadlines, so they do not share the cores with the others.
PROCESS_PACKAGES := /cmd/|/cli/demo$$
# These tests run each scenario on one goroutine. The parallel code that they call has tests in its own packages.
SEQUENTIAL_PACKAGES := /(ledger|catchup|deadline|migration|architecture|privacy|quorumloss|simulation)$$
# The timers of a synctest bubble share one context of the race detector, which can crash if two threads run them
# (https://go.dev/issue/78156). The detector finds races between goroutines on one thread too.
VIRTUAL_TIME_DIRECTORIES = $(sort $(dir $(shell grep -rl --include='*_test.go' '"testing/synctest"' ./[a-z]*/)))
# One thread needs 20 minutes for the agent's tests or the gateway's, so each of these ranges of initials gets its own process.
AGENT_TEST_INITIALS := A-D E-Q R S T-Z
GATEWAY_TEST_INITIALS := A-E F-Q R S-Z
# These tests take minutes under the race detector, and have no real deadlines.
COMPUTE_PACKAGES := /(model|round|node|aggregator|light|pacing)$$
RACE_TEST = CGO_ENABLED=1 go test -race -vet=off -timeout $(TEST_TIMEOUT)
DIST_DIRECTORY ?= dist
DIST_COMMIT = $(shell git describe --always --dirty --exclude '*')
DIST_ROOT = $(DIST_DIRECTORY)/fedledger-$(DIST_COMMIT)-$(shell go env GOOS)-$(shell go env GOARCH)

.PHONY: help build run-tools simulator demo test test-go witness-tools test-changed test-quick test-mutations test-toolchains test-upgrade
.PHONY: golden record-ledger lint lint-go vulnerabilities vulnerability-database cross race race-virtual-time race-compute race-gateway race-real-time fuzz install dist clean

help: ## List the targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "  %-15s %s\n", $$1, $$2 }' $(MAKEFILE_LIST)

# In a clone, Go stamps the commit into the binaries; `fedledger version` prints it.
build: ## Build bin/fedledger and bin/fedledger-bench
	go build -trimpath -o bin/ ./cmd/...

simulator: ## Build bin/fedledger-simulate with hashes in place of signatures, for long runs (docs/testing.md)
	go build -trimpath -overlay internal/testing/simulation/overlay/overlay.json -o bin/ ./cmd/fedledger-simulate

run-tools: build ## Also build what tools/agent-run.sh and tools/fault-run.sh need
	go build -trimpath -o bin/ ./tools/...

demo: $(BINARIES) ## Train a model on a local consortium, e.g. DEMO_FLAGS='--validators 4 --workstations 20'
	bin/fedledger demo $(DEMO_FLAGS)

test:: test-go ## Run the tests

test-go: witness-tools ## Run the Go tests, and those of the kernels again without GOEXPERIMENT=simd
	go test -timeout $(TEST_TIMEOUT) $$(go list ./... | grep -Ev '$(PROCESS_PACKAGES)')
	go test -timeout $(TEST_TIMEOUT) $$(go list ./... | grep -E '$(PROCESS_PACKAGES)')
	$(WITHOUT_SIMD) go test $(KERNEL_PACKAGES)
	$(WITHOUT_SIMD) go test ./internal/cli/doctor -run SIMD

test-changed: witness-tools ## Run the Go tests that the changes since BASE (default: HEAD) can affect
	go test -timeout $(TEST_TIMEOUT) ./internal/testing/architecture $$(tools/list-changed-packages.sh $(or $(BASE),HEAD))

test-quick: ## Run the fast Go tests and one simulated consortium
	go test -vet=off -skip '$(SLOW_TESTS)' $$(go list ./... | grep -Ev '$(SLOW_PACKAGES)')
	go test -vet=off ./internal/testing/simulation -run RoundsWithoutFaults

test-mutations: ## Introduce known bugs one at a time, and require that the tests detect each
	go test ./internal/testing/mutation -count 1 -v -parallel $(MUTATION_JOBS) -timeout 30m -mutations

test-upgrade: .tools/fedledger-ca54d32 .tools/fedledger-b92a03e .tools/fedledger-275925f .tools/fedledger-1aee754 .tools/fedledger-472dff7 ## Upgrade running consortia of the released commits
	for binary in $^; do go test ./cmd/fedledger -run RollingUpgrade -old-binary "$$PWD/$$binary" || exit; done
	go test ./cmd/fedledger -run UpgradeAfterAHalt -old-binary "$$PWD/$(lastword $^)"

.tools/fedledger-%:
	mkdir -p $@.source
	git archive $* | tar -x -C $@.source
	go build -C $@.source -trimpath -o "$$PWD/$@" ./cmd/fedledger
	rm -r $@.source

golden: ## Rewrite the golden vectors after an intended change of a format
	go test $$(find audit internal workstation -name golden.txt | sed 's|^|./|; s|/testdata/.*||') -run GoldenVectors -update-golden

test-toolchains: ## Test the kernels and formats, and replay the stored ledger, with each supported Go version
	@set -e; for toolchain in $(GO_TOOLCHAINS); do \
		echo "$$toolchain"; GOTOOLCHAIN=$$toolchain go build ./...; GOTOOLCHAIN=$$toolchain go test -timeout $(TEST_TIMEOUT) $(TOOLCHAIN_PACKAGES); \
	done

record-ledger: ## Record the stored ledger again, after an intended change of the execution rules
	go test ./internal/testing/replay -count 1 -run TestRecordLedger -record

race: race-virtual-time race-compute race-gateway race-real-time ## Run the tests of concurrent code under the race detector (needs a C compiler)

race-virtual-time:
	printf '%s\n' '$(filter-out ./internal/agent/,$(VIRTUAL_TIME_DIRECTORIES))' \
		$(foreach initials,$(AGENT_TEST_INITIALS),'./internal/agent -run ^(Test|Fuzz)[$(initials)]') | \
		xargs -L 1 -P 6 env $(RACE_TEST) -cpu 1 -parallel 2 -skip Soak

race-compute:
	$(RACE_TEST) $$(go list ./... | grep -E '$(COMPUTE_PACKAGES)')

race-gateway:
	printf '%s\n' $(foreach initials,$(GATEWAY_TEST_INITIALS),'^(Test|Fuzz)[$(initials)]') | \
		xargs -L 1 -P 4 env $(RACE_TEST) ./internal/core/gateway -run

# The tests of fedledger-bench only run binaries that they build without the detector. The auditor's random histories
# are sequential, apart from the replay that its other tests cover.
race-real-time: witness-tools
	$(RACE_TEST) -skip RandomHistories \
		$$(go list ./... | grep -Ev '/gateway$$|$(SEQUENTIAL_PACKAGES)|$(COMPUTE_PACKAGES)|$(PROCESS_PACKAGES)' | \
		grep -Fxv "$$(go list $(VIRTUAL_TIME_DIRECTORIES))")
	$(RACE_TEST) $$(go list ./... | grep -E '$(PROCESS_PACKAGES)' | grep -v '/fedledger-bench$$')
	$(RACE_TEST) ./internal/agent ./internal/testing/simulation -run 'Soak|RoundsWithoutFaults|SeedReplaysExactly'

fuzz: ## Run each fuzz target for FUZZ_TIME
	@set -e; for target in $$(git grep -o '^func Fuzz[A-Za-z0-9_]*' -- '*_test.go' | sed 's|/[^/]*:func |:|'); do \
		echo "$$target"; go test "./$${target%:*}" -run '^$$' -fuzz "^$${target#*:}$$" -fuzztime $(FUZZ_TIME); \
	done

lint:: lint-go ## Check formatting and run the linters

lint-go: $(GOLANGCI_LINT) ## Lint the Go code with and without GOEXPERIMENT=simd
	$(GOLANGCI_LINT) run ./...
	$(WITHOUT_SIMD) $(GOLANGCI_LINT) run ./...

$(GOLANGCI_LINT):
	$(WITHOUT_SIMD) GOBIN="$(CURDIR)/$(@D)" go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

# It scans the source, because it misses Go's own vulnerabilities in a binary whose version names an experiment.
vulnerabilities: vulnerability-database ## Scan for published vulnerabilities (needs VULNERABILITY_DATABASE)
	$(WITHOUT_SIMD) go run golang.org/x/vuln/cmd/govulncheck@$(GOVULNCHECK_VERSION) \
		-db $(VULNERABILITY_DATABASE) ./cmd/fedledger ./workstation ./audit

vulnerability-database:
	curl --fail --silent --show-error --max-time 20 --output /dev/null $(VULNERABILITY_DATABASE)/index/db.json

witness-tools:
	test -x "$(LITEWITNESS)" || $(WITHOUT_SIMD) GOBIN="$$(dirname "$(LITEWITNESS)")" go install \
		filippo.io/torchwood/cmd/witnessctl@$(TORCHWOOD_VERSION) filippo.io/torchwood/cmd/litewitness@$(TORCHWOOD_VERSION)

cross: ## Build and vet for arm64, and build the product for Windows and macOS
	GOOS=windows GOARCH=amd64 go build -o /dev/null ./cmd/fedledger
	GOOS=darwin GOARCH=arm64 go build -o /dev/null ./cmd/fedledger
	GOARCH=arm64 go build ./...
	GOARCH=arm64 go vet ./...

install: $(BINARIES) ## Install the binaries in PREFIX/bin (default: ~/.local/bin)
	install -d "$(DESTDIR)$(PREFIX)/bin"
	install bin/fedledger bin/fedledger-bench "$(DESTDIR)$(PREFIX)/bin"

# The manual links to the source and runs its commands, so the archive has every tracked file.
dist: .tools/python-test/installed ## Write a release archive and a wheel with the binary to dist/ (set GOOS and GOARCH for another platform)
	rm -rf $(DIST_ROOT)
	go build -trimpath -o $(DIST_ROOT)/bin/ $(if $(filter linux,$(shell go env GOOS)),./cmd/...,./cmd/fedledger)
	git ls-files | tar -c -T - | tar -x -C $(DIST_ROOT)
	echo $(DIST_COMMIT) $$(go env GOOS GOARCH) > $(DIST_ROOT)/python/RELEASE
	PYTHONDONTWRITEBYTECODE=1 $(TEST_ENVIRONMENT)/bin/pip wheel --quiet --no-deps --wheel-dir $(DIST_ROOT)/dist $(DIST_ROOT)/python
	cp $(DIST_ROOT)/dist/*.whl $(DIST_DIRECTORY)
	tar -czf $(DIST_ROOT).tar.gz -C $(DIST_DIRECTORY) $(notdir $(DIST_ROOT))
	rm -rf $(DIST_ROOT)

clean:: ## Remove the build output and the installed tools
	rm -rf bin dist .tools

-include python/python.mk
