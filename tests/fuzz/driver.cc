#include "fuzz/driver.h"

#include <google/protobuf/stubs/logging.h>
#include <spdlog/spdlog.h>

#include <filesystem>
#include <fstream>

#include "simulation/environment/random.h"

namespace petal::fuzz {
namespace {

std::string program_name;

void WriteSeeds(const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory);
  size_t index = 0;
  for (const std::string& seed : GenerateSeeds()) {
    std::ofstream(directory / fmt::format("seed-{}", index++)) << seed;
  }
}

}  // namespace

const std::string& GetProgramName() { return program_name; }

std::vector<std::string> GenerateRandomSeeds(size_t count, size_t size) {
  Random random(1);
  std::vector<std::string> seeds(count, std::string(size, '\0'));
  for (std::string& seed : seeds) {
    for (char& byte : seed) byte = static_cast<char>(random.DrawBits());
  }
  return seeds;
}

// The first argument that is not a flag is the corpus directory, or an input to reproduce.
extern "C" int LLVMFuzzerInitialize(const int* argument_count, char*** argument_values) {
  const std::vector<std::string> arguments(*argument_values, *argument_values + *argument_count);
  program_name = std::filesystem::path(arguments[0]).filename();
  spdlog::set_level(spdlog::level::off);
  google::protobuf::SetLogHandler(nullptr);
  const auto path = std::find_if(arguments.begin() + 1, arguments.end(),
                                 [](const std::string& text) { return !text.starts_with('-'); });
  if (path != arguments.end() && !std::filesystem::is_regular_file(*path)) WriteSeeds(*path);
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  RunInput({data, size});
  return 0;
}

}  // namespace petal::fuzz
