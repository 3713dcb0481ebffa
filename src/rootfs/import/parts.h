#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "rootfs/import/stream.h"

namespace simclock::rootfs {

// The named parts of an archive from `docker save`, or of an OCI archive or layout. Failures throw InputError.
class Parts {
 public:
  explicit Parts(std::filesystem::path archive_or_folder);

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] bool has(const std::string& name) const;
  // Whether an archive has members where images keep their layers, which no root file system has.
  [[nodiscard]] bool has_layers() const;
  // For a small part that holds JSON.
  [[nodiscard]] std::string document(const std::string& name) const;
  [[nodiscard]] Stream open(const std::string& name) const;

  // In a compressed archive, each `open` would unpack all that comes before. This unpacks it once, into `scratch`.
  void prepare_to_open(const std::filesystem::path& scratch);

 private:
  struct Member {
    size_t number = 0;  // Of several with one name, the last counts.
    std::string link;   // The member that it stands for, if any.
    std::string document;
  };
  void survey_archive();
  [[nodiscard]] std::map<std::string, Member>::const_iterator find_member(const std::string& name) const;

  std::filesystem::path path_;
  bool is_folder_;
  bool is_compressed_ = false;
  std::map<std::string, Member> members_;
};

}  // namespace simclock::rootfs
