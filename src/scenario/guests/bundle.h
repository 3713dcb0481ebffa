#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "rootfs/import/image.h"
#include "scenario/scenario.h"

namespace simclock::scenario {

// Collects the files that are sent to the hosts. Their names in the bundle do not depend on where the scenario lies,
// since guests can see them.
class Bundle {
 public:
  Bundle(std::filesystem::path scenario_file, std::vector<BundledFile>& files)
      : scenario_file_(std::move(scenario_file)), files_(files) {}

  // Where a path that the scenario gives is, on this machine.
  [[nodiscard]] std::filesystem::path source_of(const std::string& written) const;
  [[nodiscard]] const std::filesystem::path& source_of_bundled(const std::string& name) const {
    return sources_.at(name);
  }

  // Adds a file, or a folder with all that it holds, and returns its name in the bundle. Throws InputError.
  const std::string& add(const std::string& written);
  // The same, but the symbolic links in a folder stay links.
  const std::string& add_with_links(const std::string& written);
  // As the first, under a name of the caller's choice.
  enum class Links : uint8_t { kFollow, kKeep };
  void add_as(const std::filesystem::path& source, const std::filesystem::path& name, Links links = Links::kFollow);
  // Packs an image, adds that, and returns its name in the bundle. Throws InputError.
  const std::string& add_image(const rootfs::Origin& origin);
  [[nodiscard]] const rootfs::Image& image_named(const std::string& name) const { return *images_.at(name); }
  // Null if it has none.
  [[nodiscard]] const rootfs::Image* image_of(const Guest& guest) const;

  // Whether all of that file or folder has been added.
  [[nodiscard]] bool has(const std::string& name) const { return whole_.contains(name); }
  [[nodiscard]] bool is_link(const std::string& name) const { return links_.contains(name); }
  [[nodiscard]] const std::vector<BundledFile>& files() const { return files_; }

 private:
  std::filesystem::path name_for(const std::string& written);
  void add_link(const std::filesystem::path& source, const std::filesystem::path& name);
  void add_tree(const std::filesystem::path& source, const std::filesystem::path& name, Links links);
  void add_entry(const std::filesystem::path& source, const std::filesystem::path& name);

  std::filesystem::path scenario_file_;
  std::vector<BundledFile>& files_;
  std::map<std::string, std::string> names_;                                          // By what was written.
  std::map<std::string, std::filesystem::path> sources_;                              // By name in the bundle.
  std::map<std::pair<std::filesystem::path, std::string>, std::string> image_names_;  // By origin.
  std::map<std::string, std::shared_ptr<const rootfs::Image>> images_;                // By name in the bundle.
  std::map<std::string, std::string> names_with_links_;
  std::set<std::string> whole_;
  std::set<std::string> links_;
  uint32_t outsiders_ = 0;
};

}  // namespace simclock::scenario
