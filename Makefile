PYTHON ?= python3
VENV ?= .venv
DIR ?= runs/pitch
BIN := $(VENV)/bin
BUILD := pyproject.toml $(wildcard src/evoring/pitch/kernel/*.[ch]) src/evoring/pitch/kernel/build.py
PYTEST := $(BIN)/pytest --numprocesses auto --maxprocesses 24 --dist worksteal

.PHONY: run test test-all test-large known-issues lint

# Runs the built-in pitch search on a local ring. Run again, it resumes; `make run DIR=runs/other` begins anew.
run: $(VENV)/.installed
	$(BIN)/evoring run --dir $(DIR)

# Some tests of every promise and every part, in under ten minutes on two cores.
test: $(VENV)/.installed-dev
	$(PYTEST) $(ARGS) $$(grep ^tests/ tests/quick.txt)

# Every test, which takes about eight hours of CPU. `make test-all ARGS=tests/peer` runs one folder.
test-all: $(VENV)/.installed-dev
	$(PYTEST) $(ARGS)

# The dearest simulations, which CI leaves out unless it has 24 cores.
test-large: $(VENV)/.installed-dev
	$(BIN)/pytest --numprocesses auto --dist load --maxschedchunk 1 --large only $(ARGS)

# Each shows a bug that docs/known-issues.md lists, and is expected to fail. They run apart, since some overload the machine.
known-issues: $(VENV)/.installed-dev
	$(BIN)/pytest --numprocesses auto --maxprocesses 8 -rxX tests/known_issues

lint: $(VENV)/.installed-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy --strict

$(BIN)/pip:
	$(PYTHON) -m venv $(VENV)

$(VENV)/.installed: $(BUILD) | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --editable '.[pitch]'
	touch $@

$(VENV)/.installed-dev: $(BUILD) | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --editable '.[pitch,dev]'
	touch $@ $(VENV)/.installed
