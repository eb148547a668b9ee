#include "simulation/seed_pool.h"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <nlohmann/json.hpp>

#include "base/check.h"

namespace petal {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SeedResult, failure, trace_hash, counts)

namespace {

// Ends a livelock, in which events repeat and simulated time stands still.
constexpr rlim_t kCpuLimitSeconds = 240;

struct Child {
  uint64_t seed;
  int result_descriptor = memfd_create("result", 0);
  int error_descriptor = memfd_create("stderr", 0);
};

std::string ReadAndClose(int descriptor) {
  std::string text(lseek(descriptor, 0, SEEK_END), '\0');
  PETAL_CHECK(pread(descriptor, text.data(), text.size(), 0) == std::ssize(text));
  close(descriptor);
  return text;
}

[[noreturn]] void RunChild(const Child& child, absl::FunctionRef<SeedResult(uint64_t)> run_seed) {
  const rlimit cpu_limit{kCpuLimitSeconds, kCpuLimitSeconds + 1};
  const rlimit core_limit{0, 0};
  setrlimit(RLIMIT_CPU, &cpu_limit);
  setrlimit(RLIMIT_CORE, &core_limit);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(child.error_descriptor, STDERR_FILENO);
  const std::string text = nlohmann::json(run_seed(child.seed)).dump();
  PETAL_CHECK(write(child.result_descriptor, text.data(), text.size()) == std::ssize(text));
  std::exit(0);  // Unlike _exit, runs the leak check.
}

SeedResult CollectResult(const Child& child, int wait_status) {
  const std::string text = ReadAndClose(child.result_descriptor);
  const std::string errors = ReadAndClose(child.error_descriptor);
  if (wait_status == 0) return nlohmann::json::parse(text);
  const std::string cause = WIFSIGNALED(wait_status)
                                ? strsignal(WTERMSIG(wait_status))
                                : fmt::format("exit status {}", WEXITSTATUS(wait_status));
  return {.failure = fmt::format("crashed ({}): {}", cause, errors)};
}

}  // namespace

void RunSeedsInChildProcesses(uint64_t first_seed, uint64_t last_seed, size_t job_count,
                              absl::FunctionRef<SeedResult(uint64_t)> run_seed,
                              absl::FunctionRef<void(uint64_t, const SeedResult&)> on_result) {
  std::map<pid_t, Child> children;
  const auto wait_for_child = [&] {
    int wait_status = 0;
    const Child child = children.extract(wait(&wait_status)).mapped();
    on_result(child.seed, CollectResult(child, wait_status));
  };
  for (uint64_t seed = first_seed;; ++seed) {
    if (children.size() >= job_count) wait_for_child();
    const Child child{seed};
    std::fflush(nullptr);  // A child would print the buffered output again.
    const pid_t pid = fork();
    PETAL_CHECK(pid >= 0);
    if (pid == 0) RunChild(child, run_seed);
    children.emplace(pid, child);
    if (seed == last_seed) break;
  }
  while (!children.empty()) wait_for_child();
}

}  // namespace petal
