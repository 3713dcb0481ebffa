#pragma once

// guests/NAME/files/: what each guest left in its working folder.

#include <filesystem>
#include <functional>

#include "base/file_descriptor.h"
#include "guest/guest.h"
#include "records/store/manifest.h"

namespace simclock::records {

// Plays the recorded files back, a guest at a time, from the first tape that reached that guest's end.
// `sink_for` is called before each file. Paths are relative, and lie inside a folder that came before them.
void replay_files(const std::filesystem::path& results, const Manifest& manifest, size_t guests,
                  const std::function<guest::FileSink&(GuestId)>& sink_for);

// Makes folders, regular files and symbolic links under `root`. Other kinds hold no data, and are left out.
class FileUnpacker final : public guest::FileSink {
 public:
  void use_root(std::filesystem::path root) { root_ = std::move(root); }

  void begin(std::string_view relative_path, uint32_t mode) override;
  void contents(uint64_t offset, ByteView bytes) override;
  void end(uint64_t size) override;

 private:
  std::filesystem::path root_;
  std::filesystem::path path_;
  uint32_t mode_ = 0;
  FileDescriptor file_;
  std::string link_target_;
};

}  // namespace simclock::records
