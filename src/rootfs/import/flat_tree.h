#pragma once

#include <deque>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "rootfs/index.h"

namespace simclock::rootfs {

// The tree that an image's layers add up to, as the OCI specification defines it. It exists only in memory, so nothing
// that a layer names can reach this machine's files. Failures throw InputError.
class FlatTree {
 public:
  FlatTree();

  void begin_layer() { ++layer_; }
  // Takes the mode, owner, time and place of the contents from `facts`. A folder keeps what it holds.
  void add(const std::string& path, const Entry& facts, std::string link_target = {});
  void add_hard_link(const std::string& path, const std::string& existing);
  // If the path is a whiteout, this removes what it names in the lower layers.
  bool apply_if_whiteout(const std::string& path);

  // As Index reads it.
  [[nodiscard]] Bytes index() const;

 private:
  struct File;
  struct Name {
    File* file = nullptr;
    uint32_t layer = 0;  // The last that had it, or anything below it.
  };
  struct File {
    Entry facts;
    std::string link_target;
    std::map<std::string, Name> names;
  };
  enum class Missing : uint8_t { kMake, kRefuse };

  File& folder_of(const std::filesystem::path& path, Missing missing);
  void enter(std::vector<File*>& folders, const std::filesystem::path& steps, Missing missing, int& links_left);
  void hide_lower_layers_in(File& folder);
  bool stays(Name& name);

  std::deque<File> files_;  // The root comes first.
  uint32_t layer_ = 0;
};

}  // namespace simclock::rootfs
