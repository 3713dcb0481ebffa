#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "rootfs/import/config.h"
#include "rootfs/import/origin.h"
#include "scenario/compose/key_rules.h"
#include "scenario/compose/service.h"

namespace simclock::scenario::compose {

// Finds services' images in the folder of --images.
class Images {
 public:
  Images(std::filesystem::path folder, std::string project)
      : folder_(std::move(folder)), project_(std::move(project)) {}

  // Gives it its `image`, and returns that image's own health check.
  rootfs::Config::Health translate(Service& service, KeyRules& rules);

 private:
  [[noreturn]] void fail_for_lack_of(const std::string& name, const Field& service) const;

  std::filesystem::path folder_;
  std::string project_;
  std::map<std::string, rootfs::Origin> found_;  // By name.
};

}  // namespace simclock::scenario::compose
