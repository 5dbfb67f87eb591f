PYTHON ?= python3
BIN := .venv/bin
INSTALL := $(BIN)/pip install --quiet --constraint constraints.txt
AS_ROOT := $(if $(filter 0,$(shell id -u)),,sudo)

# pytest-xdist's "auto" counts the machine's cores, not those that this process may use.
WORKERS ?= $(shell $(BIN)/python -c "import os; print(min(12, len(os.sched_getaffinity(0))))")

PROGRAMS := $(if $(shell command -v etcd),,$(BIN)/etcd)
PROGRAMS += $(if $(shell command -v promtool),,$(BIN)/promtool)
PROGRAMS += $(if $(AS_ROOT)$(shell command -v ip),,iproute2)

WINDOWS_TESTS ?= tests/windows/test_windows_office.py tests/windows/test_windows_installer.py

.PHONY: demo reference test test-system-python test-windows windows-installer lint iproute2 wine

demo: .venv/installed
	$(BIN)/splitlap demo

test: .venv/installed-dev $(PROGRAMS)
	$(BIN)/pytest --numprocesses $(WORKERS) --dist worksteal $(TESTS)

# Offices run the system's Python, whose `re`, `email` and `csv` can differ from a later patch's.
# It borrows the packages of .venv, so both must be of one minor version.
test-system-python: .venv/installed-dev
	/usr/bin/python3 -m venv --clear --without-pip .venv/system
	rm -r .venv/system/lib && ln -s ../lib .venv/system/lib
	.venv/system/bin/python -P -m pytest --numprocesses $(WORKERS) --dist worksteal tests/records

# An office in Windows' Python, under Wine. Its tests share one Wine, so they take turns.
test-windows: .venv/installed-dev wine
	tests/windows/install .venv/windows
	SPLITLAP_WINDOWS=.venv/windows $(BIN)/pytest -p no:cacheprovider $(WINDOWS_TESTS)

# The download for offices on Windows: docs/windows.md.
windows-installer: | $(BIN)/pip
	@command -v makensis >/dev/null || { echo "Install Debian's nsis, then try again."; exit 1; }
	deploy/windows/gather .venv/installer
	deploy/windows/pack .venv/installer dist

reference: .venv/installed-dev
	$(BIN)/python docs/generate.py

lint: .venv/installed-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

# Unpacked and not installed, so that no system service starts. The tests start them themselves.
$(BIN)/etcd: PACKAGE := etcd-server
$(BIN)/promtool: PACKAGE := prometheus
$(BIN)/etcd $(BIN)/promtool: | $(BIN)/pip
	@command -v apt-get >/dev/null || { echo "Install $(@F), then try again."; exit 1; }
	rm -rf .venv/$(@F) && mkdir .venv/$(@F)
	cd .venv/$(@F) && { apt-get -qq download $(PACKAGE) || \
	    { $(AS_ROOT) apt-get -qq update && apt-get -qq download $(PACKAGE); }; }
	dpkg-deb --extract .venv/$(@F)/*.deb .venv/$(@F)
	ln -sf ../$(@F)/usr/bin/$(@F) $@

# For the packet shaper, whose tests run only as root.
iproute2:
	apt-get -qq update && apt-get -qq install --no-install-recommends iproute2

wine:
	@{ test -x /usr/lib/wine/wine64 && command -v x86_64-w64-mingw32-gcc && command -v makensis; } \
	    >/dev/null || { $(AS_ROOT) apt-get -qq update && \
	    $(AS_ROOT) env DEBIAN_FRONTEND=noninteractive apt-get -qq install --no-install-recommends \
	    gcc-mingw-w64-x86-64-win32 nsis wine64 >/dev/null; }

$(BIN)/pip:
	$(PYTHON) -m venv .venv

.venv/installed: pyproject.toml constraints.txt | $(BIN)/pip
	$(INSTALL) --editable .
	@touch $@

.venv/installed-dev: pyproject.toml constraints.txt | $(BIN)/pip
	$(INSTALL) --editable '.[dev]'
	@touch $@ .venv/installed
