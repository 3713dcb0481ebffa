#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

namespace corvid {

inline constexpr uint32_t kMembers = 3;

struct Options {
  // HOST:PORT of a group's primary and two replicas. A % stands for the group's number.
  std::array<std::string, kMembers> members{"primary%:6379", "second%:6379", "third%:6379"};
  uint32_t groups = 200;
  uint32_t first_group = 0;
  uint32_t client = 0;
  uint32_t clients = 1;
  uint32_t keys = 1'000'000;
  uint32_t value_size = 256;
  uint32_t seed = 1;
  double skew = 0.99;
  double rate = 1000;
  double writes = 0.1;
  double start = 2;
  double seconds = 10;
  double patience = 10;
  std::vector<double> bursts;
  uint32_t burst_bytes = 64'000;
  uint32_t burst_stride = 1;
};

// Ends the program with status 2 if the arguments are wrong.
Options parse_options(int argc, char** argv);

}  // namespace corvid
