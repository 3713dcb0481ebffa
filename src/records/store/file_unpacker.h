#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <vector>

#include "base/content_id.h"
#include "guest/guest.h"

namespace simclock::records {

// Writes one of the scenario's files, which records only name, into an empty file.
using CopySentFile = std::function<void(const ContentId& id, const FileDescriptor& into)>;

// Makes folders, regular files and symbolic links under `root`. Other kinds hold no data, and are left out.
class FileUnpacker final : public guest::FileSink {
 public:
  explicit FileUnpacker(CopySentFile copy_sent) : copy_sent_(std::move(copy_sent)) {}

  void use_root(std::filesystem::path root) { root_ = std::move(root); }

  void begin(std::string_view relative_path, uint32_t mode) override;
  bool end_by_reference(const ContentId& id, bool is_sent) override;
  void contents(uint64_t offset, ByteView bytes) override;
  void end(uint64_t size) override;

  // Call it last. Of equal files, only the first has been made until then.
  void make_copies() const;

 private:
  struct Place {
    std::filesystem::path path;
    uint32_t mode = 0;
  };

  static FileDescriptor create(const Place& place);
  static void make_copies(const ContentId& id, const std::vector<Place>& places);

  CopySentFile copy_sent_;
  std::filesystem::path root_;
  Place place_;
  FileDescriptor file_;
  std::string link_target_;
  ContentSummer summer_;
  std::map<ContentId, std::vector<Place>> places_;
};

}  // namespace simclock::records
