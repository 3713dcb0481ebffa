#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/content_id.h"
#include "guest/guest.h"
#include "records/store/folder_tree.h"

namespace simclock::records {

// Writes one of the scenario's files, which records only name, into an empty file. Throws
// std::runtime_error if no sound copy is left.
using CopySentFile = std::function<void(const ContentId& id, const FileDescriptor& into)>;

// Makes folders, regular files and symbolic links under `root`. Other kinds hold no data, and are left out.
// An entry that cannot be had, or that this file system cannot hold, costs only itself. Trouble with the disk throws.
class FileUnpacker final : public guest::FileSink {
 public:
  struct Missing {
    std::filesystem::path root;
    std::string path;
    std::string why;
  };

  explicit FileUnpacker(CopySentFile copy_sent) : copy_sent_(std::move(copy_sent)) {}

  void use_root(const std::filesystem::path& root);

  void begin(std::string_view relative_path, uint32_t mode) override;
  bool end_by_reference(const ContentId& id, bool is_sent) override;
  void contents(uint64_t offset, ByteView bytes) override;
  void end(uint64_t size) override;

  // Call it last. Of equal files, only the first has been made until then.
  void make_copies();

  [[nodiscard]] const std::vector<Missing>& missing() const { return missing_; }

 private:
  struct Place {
    std::filesystem::path root;
    std::string path;
    uint32_t mode = 0;
    bool has_failed = false;
  };

  EntryAt locate(const Place& place);
  FileDescriptor create(const Place& place);
  void remove(const Place& place);
  void attempt(Place& place, const std::function<void()>& work);
  void give_up(Place& place, std::string why);
  void make_copies(const ContentId& id, std::vector<Place>& places);

  CopySentFile copy_sent_;
  std::optional<FolderCursor> cursor_;
  Place place_;
  FileDescriptor file_;
  std::string link_target_;
  ContentSummer summer_;
  std::map<ContentId, std::vector<Place>> places_;
  std::map<ContentId, std::string> why_lost_;
  std::vector<Missing> missing_;
};

}  // namespace simclock::records
