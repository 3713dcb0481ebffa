#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace simclock::rootfs {

// What an image's configuration says. What it leaves out is empty or zero.
struct Config {
  struct Health {
    std::vector<std::string> test;  // Led by CMD, CMD-SHELL or NONE.
    Duration interval{};
    Duration timeout{};
    Duration start_period{};
    Duration start_interval{};
    int64_t retries = 0;
  };

  std::vector<std::string> layer_digests;  // Of the layers without their compression.
  std::vector<std::string> entrypoint;
  std::vector<std::string> command;
  std::vector<std::string> environment;  // As NAME=value.
  std::string user;
  std::string working_folder;
  std::string stop_signal;
  std::vector<std::string> volumes;
  Health health;
};

// Throws InputError.
Config parse_config(const std::string& json);

}  // namespace simclock::rootfs
