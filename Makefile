# Entry points. CMake describes the build itself.
#
#   make build   the optimized build/petal
#   make run     start a local cluster in .cluster, attach a disk and print its NBD URI
#   make stop    stop that cluster, and keep its data
#   make package the Debian package, in build/
#   make install install under PREFIX, which is /usr/local by default
#   make test    every test, also under ASan and UBSan, a short run of each fuzzer and benchmark,
#                and make lint
#   make lint    clang-format, clang-tidy, flake8, mypy and shellcheck; FILES="A B" or
#                SINCE=COMMIT limits them to those files or to the files changed since COMMIT

# One job per core, and per 1.5 GiB of available memory.
JOBS ?= $(shell awk -v cores="$$(nproc)" '/^MemAvailable:/ { jobs = int($$2 / 1572864); \
	print (jobs < 1 ? 1 : jobs < cores ? jobs : cores) }' /proc/meminfo)
# Each integration test runs about ten processes.
TEST_JOBS ?= $(shell echo $$(( $(JOBS) >= 32 ? 12 : ($(JOBS) + 3) / 4 )))
PREFIX ?= /usr/local
CLUSTER_DIRECTORY ?= .cluster
CLUSTER_OPTIONS ?= --servers 4 --device-size 16G

PETAL = build/petal --config "$(CLUSTER_DIRECTORY)/petal.toml"
CTEST = ctest --parallel $(JOBS) --output-on-failure --no-tests=error
PYTEST = /usr/bin/python3 -m pytest --numprocesses $(TEST_JOBS) -m "not benchmark_program" tests
CONFIGURE = cmake -S . -G Ninja -DPETAL_UNITY=ON \
	$(if $(shell command -v ccache),-DCMAKE_CXX_COMPILER_LAUNCHER=ccache) \
	$(if $(shell command -v mold),-DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold)

.PHONY: build package install run stop test test-release test-sanitize test-fuzz lint \
	build-release build-sanitize build-fuzz unit-release unit-sanitize integration-release \
	integration-sanitize test-benchmarks build-packages test-packages build-old-releases
.NOTPARALLEL:

build: build-packages
	$(CONFIGURE) -B build $(if $(wildcard build/build.ninja),,-DPETAL_BUILD_TESTS=OFF)
	cmake --build build --parallel $(JOBS) --target petal

package: build
	cd build && cpack

install: build
	cmake --install build --prefix "$(PREFIX)"

run: build
	@build/petal cluster up --dir "$(CLUSTER_DIRECTORY)" $(CLUSTER_OPTIONS)
	@$(PETAL) disk show demo >/dev/null 2>&1 || $(PETAL) disk create demo --size 200G
	@echo "'make stop' stops the cluster. The NBD URI of the disk demo is:"
	@$(PETAL) disk attach demo --gateway gateway-0

stop:
	@build/petal cluster down --dir "$(CLUSTER_DIRECTORY)"

test: test-packages
	@tests/run-stages

build-release: test-packages
	$(CONFIGURE) -B build -DPETAL_BUILD_TESTS=ON
	cmake --build build --parallel $(JOBS)

build-sanitize: test-packages
	$(CONFIGURE) -B build-sanitize -DPETAL_SANITIZE=ON
	cmake --build build-sanitize --parallel $(JOBS)

build-fuzz: test-packages
	$(CONFIGURE) -B build-fuzz -DCMAKE_CXX_COMPILER=clang++-16 -DPETAL_FUZZ=ON -DPETAL_SANITIZE=ON
	cmake --build build-fuzz --parallel $(JOBS) --target fuzzers

build-old-releases: test-packages
	tests/build-releases $(JOBS)

# test-VARIANT is the unit tests, the simulator and the integration tests of one build.
test-release: unit-release integration-release
test-sanitize: unit-sanitize integration-sanitize

unit-release: build-release
	$(CTEST) --test-dir build

unit-sanitize: build-sanitize
	$(CTEST) --test-dir build-sanitize

integration-release: build-release build-old-releases
	PETAL_BINARY=build/petal $(PYTEST)

integration-sanitize: build-sanitize build-old-releases
	PETAL_BINARY=build-sanitize/petal $(PYTEST)

test-fuzz: build-fuzz
	rm -rf build-fuzz/tests/fuzz/corpus
	$(CTEST) --test-dir build-fuzz/tests/fuzz

test-benchmarks: build-release
	PETAL_BINARY=build/petal /usr/bin/python3 -m pytest --numprocesses $$(( ($(JOBS) + 7) / 8 )) \
		-m benchmark_program tests

# clang-tidy compiles each file alone, and so finds the missing includes that a unity build hides.
lint: test-packages
	cmake -S . -B build-lint -G Ninja
	cmake --build build-lint --target generated_sources
	.ci/lint $(JOBS) $(if $(SINCE),--since $(SINCE),$(FILES))

build-packages:
	@packaging/install-packages packaging/build-packages.txt

test-packages:
	@packaging/install-packages packaging/build-packages.txt packaging/packages.txt
