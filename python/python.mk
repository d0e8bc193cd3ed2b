# Included by the Makefile. Each target builds its own virtual environment under .tools/.

PYTHON ?= python3
TEST_ENVIRONMENT := .tools/python-test
EXAMPLE_ENVIRONMENT := .tools/python-examples
# The tests of test-examples have real round deadlines, so its two suites overlap only on many cores.
EXAMPLE_JOBS ?= $(shell test "$$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)" -ge 16 && echo 2 || echo 1)
OAUTH2_PROXY_VERSION := v7.15.6
OAUTH2_PROXY := .tools/oauth2-proxy-$(OAUTH2_PROXY_VERSION)/oauth2-proxy
HAS_PYTHON := $(shell $(PYTHON) -c 'import ensurepip, sys; print("yes" * (sys.version_info >= (3, 11)))' 2>/dev/null)
WITH_BINARIES := PATH="$(CURDIR)/bin:$$PATH" FLWR_TELEMETRY_ENABLED=0

.PHONY: test-python lint-python test-deployment test-examples test-frameworks test-integrations
.PHONY: test-flower-versions test-pretrained test-wine
.PHONY: wheel measure-training measure-study compare-flower compare-accuracy

test:: test-python
lint:: lint-python

# check-types ENVIRONMENT. Each example is checked alone, because their modules have the same names.
check-types = for paths in python examples/*/; do \
	$(1)/bin/mypy --config-file python/pyproject.toml --cache-dir $(1)/mypy-cache $$paths || exit; done

ifeq ($(HAS_PYTHON),yes)
test-python: build $(TEST_ENVIRONMENT)/installed ## Run the tests of the Python package that need only NumPy
	$(WITH_BINARIES) $(TEST_ENVIRONMENT)/bin/pytest -q python/tests/test_*.py

lint-python: $(TEST_ENVIRONMENT)/installed ## Check the format, lint and types of the Python code
	cd python && ../$(TEST_ENVIRONMENT)/bin/ruff format --config pyproject.toml --check . ../examples
	cd python && ../$(TEST_ENVIRONMENT)/bin/ruff check --config pyproject.toml . ../examples
	$(call check-types,$(TEST_ENVIRONMENT))
else
test-python lint-python:
	@echo "Skipped the Python $(if $(filter test-%,$@),tests,linters): $(PYTHON) is not Python 3.11 or later with the venv module."
	@test -z "$$CI"
endif

test-examples: build $(EXAMPLE_ENVIRONMENT)/installed ## Train the examples with PyTorch and Flower, and test NVFlare and the trackers (installs 6 GB)
	$(MAKE) --keep-going --jobs=$(EXAMPLE_JOBS) test-frameworks test-integrations
	$(call check-types,$(EXAMPLE_ENVIRONMENT))

test-frameworks test-integrations: test-%:
	$(WITH_BINARIES) $(EXAMPLE_ENVIRONMENT)/bin/pytest -q python/tests/$*

test-deployment: build $(OAUTH2_PROXY) .tools/python-deployment/installed ## Test the release archive and the recipes in deploy/
	PATH="$(CURDIR)/bin:$(CURDIR)/$(dir $(OAUTH2_PROXY)):$$PATH" .tools/python-deployment/bin/pytest -q python/tests/deployment

$(OAUTH2_PROXY):
	$(WITHOUT_SIMD) GOBIN="$(CURDIR)/$(@D)" go install github.com/oauth2-proxy/oauth2-proxy/v7@$(OAUTH2_PROXY_VERSION)

test-flower-versions: build .tools/python-flower-oldest/installed .tools/python-flower-newest/installed ## Test the adapter at both ends of Flower's version range
	$(WITH_BINARIES) .tools/python-flower-oldest/bin/pytest -q python/tests/flower python/tests/test_model.py
	$(WITH_BINARIES) .tools/python-flower-newest/bin/pytest -q python/tests/flower

test-pretrained: build $(EXAMPLE_ENVIRONMENT)/installed ## Train t5-small and distilgpt2 from Hugging Face (downloads 600 MB)
	$(EXAMPLE_ENVIRONMENT)/bin/pip install --quiet --requirement python/requirements/pretrained.txt
	$(WITH_BINARIES) $(EXAMPLE_ENVIRONMENT)/bin/pytest -q python/tests/pretrained

test-wine: build $(TEST_ENVIRONMENT)/installed ## Run the Windows agent and audit commands under Wine
	GOOS=windows GOARCH=amd64 go build -o bin/windows/ ./cmd/fedledger
	GOOS=windows GOARCH=amd64 go test -c -o bin/windows/ ./internal/durable
	$(WITH_BINARIES) $(TEST_ENVIRONMENT)/bin/pytest -q python/tests/windows

wheel: $(TEST_ENVIRONMENT)/installed ## Write the Python package's wheel to dist/
	$(TEST_ENVIRONMENT)/bin/pip wheel --quiet --no-deps --wheel-dir dist ./python

measure-training: build $(TEST_ENVIRONMENT)/installed ## Measure the local time and the agent's memory for large models
	$(WITH_BINARIES) $(TEST_ENVIRONMENT)/bin/python python/tools/measure_training.py $(MEASURE_FLAGS)

measure-study: build $(TEST_ENVIRONMENT)/installed ## Time the commands of a study with a large model
	$(WITH_BINARIES) $(TEST_ENVIRONMENT)/bin/python python/tools/measure_study.py $(MEASURE_FLAGS)

compare-flower: build .tools/python-flower/installed ## Time Flower's SecAgg+ and fedledger, e.g. COMPARE_FLAGS=--help
	$(WITH_BINARIES) .tools/python-flower/bin/python python/tools/compare_flower.py $(COMPARE_FLAGS)

compare-accuracy: build $(EXAMPLE_ENVIRONMENT)/installed ## Compare with plain federated averaging, e.g. COMPARE_FLAGS=resnet
	$(WITH_BINARIES) $(EXAMPLE_ENVIRONMENT)/bin/python python/tools/compare_accuracy.py $(COMPARE_FLAGS)

# The examples start PyTorch in many processes, which takes twice as long without its bytecode.
.tools/python-%/installed: python/requirements/%.txt python/pyproject.toml
	$(PYTHON) -m venv $(@D)
	$(@D)/bin/pip install --quiet $(if $(filter examples,$*),,--no-compile) --requirement $< --editable ./python
	touch $@

$(EXAMPLE_ENVIRONMENT)/installed: python/requirements/test.txt python/requirements/flower.txt
