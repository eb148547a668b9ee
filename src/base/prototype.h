#pragma once
#include <cstdlib>
#define PROTOTYPE(name) ([] { static const int value = std::getenv(name) ? std::atoi(std::getenv(name)) : 0; return value; }())
