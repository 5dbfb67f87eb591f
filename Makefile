PYTHON ?= python3
BIN := .venv/bin
INSTALL := $(BIN)/pip install --quiet --constraint constraints.txt
AS_ROOT := $(if $(filter 0,$(shell id -u)),,sudo)

# pytest-xdist's "auto" counts the machine's cores, not those that this process may use.
WORKERS ?= $(shell $(BIN)/python -c "import os; print(min(8, len(os.sched_getaffinity(0))))")

.PHONY: demo test lint programs

demo: .venv/installed
	$(BIN)/splitlap demo

test: .venv/installed-dev programs
	$(BIN)/pytest --numprocesses $(WORKERS) --dist worksteal $(TESTS)

lint: .venv/installed-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

# The tests start etcd themselves, and the packet shaper needs ip and tc.
MISSING := $(if $(shell command -v etcd),,etcd-server) \
           $(if $(shell PATH="$$PATH:/usr/sbin:/sbin" command -v tc),,iproute2)

programs:
ifneq ($(strip $(MISSING)),)
	@command -v apt-get >/dev/null || { echo "Install $(strip $(MISSING)), then try again."; exit 1; }
	$(AS_ROOT) apt-get update -qq
	$(AS_ROOT) env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends $(MISSING)
endif

$(BIN)/pip:
	$(PYTHON) -m venv .venv

.venv/installed: pyproject.toml constraints.txt | $(BIN)/pip
	$(INSTALL) --editable .
	@touch $@

.venv/installed-dev: pyproject.toml constraints.txt | $(BIN)/pip
	$(INSTALL) --editable '.[dev]'
	@touch $@ .venv/installed
