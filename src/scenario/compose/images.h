#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "rootfs/import/catalog.h"
#include "scenario/compose/key_rules.h"
#include "scenario/compose/service.h"

namespace simclock::scenario::compose {

// Finds services' images in the folder of --images.
class Images {
 public:
  Images(std::filesystem::path folder, std::string project)
      : folder_(std::move(folder)), project_(std::move(project)) {}

  // Gives it its image.
  void translate(Service& service, KeyRules& rules);

 private:
  using Wish = std::pair<std::string, int>;  // A name, and a level of x86-64.
  using Opened = std::pair<rootfs::FoundImage, std::shared_ptr<const rootfs::Image>>;

  [[nodiscard]] Opened find(const Wish& wish, const Field& service, const Field& source, KeyRules& rules);
  [[noreturn]] void fail_for_lack_of(const std::string& name, const Field& service) const;

  std::filesystem::path folder_;
  std::string project_;
  std::optional<rootfs::Catalog> catalog_;  // Once an image has been sought there.
  std::map<Wish, Opened> found_;
};

}  // namespace simclock::scenario::compose
