#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"

// Each fuzzer defines the first two functions, and driver.cc connects them to libFuzzer.
namespace petal::fuzz {

// The driver writes these to the corpus directory at startup.
std::vector<std::string> GenerateSeeds();

// Must be deterministic.
void RunInput(ByteSpan input);

// The file name of the running program.
const std::string& GetProgramName();

// Seeds for a fuzzer that decodes every input as a valid sequence of steps.
std::vector<std::string> GenerateRandomSeeds(size_t count, size_t size);

}  // namespace petal::fuzz
