#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/content_id.h"
#include "base/result.h"
#include "base/time.h"
#include "guest/kernel/files/storage/block_sums.h"
#include "guest/sightings.h"

namespace simclock::kernel {

// The modification time that every file of the host shows, since real ones tell when a package was installed.
Duration host_file_time();

// The bytes of a regular file of the host, as they were when this worker first opened it. That reads the whole file,
// for its checksum and the sums of its blocks, unless it was sent with them. It points into the worker's memory, so a
// guest may not keep it.
class HostFile final : private SummedFile {
 public:
  // `told_size` gives the size that guests have been told. The checksum of a bundled file is not logged, but must be
  // the one that the agent gave.
  static Result<HostFile> open(std::string path, bool bundled, const std::function<Result<uint64_t>()>& told_size);

  // If it is one of the scenario's large files.
  static std::optional<ContentId> sent_as(std::string_view path);

  // A file within a packed image.
  struct Part {
    uint64_t at = 0;
    uint64_t size = 0;
    uint64_t checksum = 0;
  };
  // From now on it stands for just that.
  void narrow_to(const Part& part) { part_ = part; }

  void read(uint64_t offset, MutableByteView bytes) const;
  // The first offset from there on that lies in a block of more than zeros, or else the size.
  [[nodiscard]] uint64_t next_data(uint64_t offset) const;
  [[nodiscard]] uint64_t size() const { return part_.size; }
  [[nodiscard]] uint64_t checksum() const { return part_.checksum; }
  // Good until a few more files have been used.
  [[nodiscard]] int descriptor_for_mapping() const;

 private:
  // A kBlockSums answer has this, the stretches, and their sums.
  struct Summary {
    uint64_t size = 0;
    uint64_t checksum = 0;
    uint64_t stretches = 0;
    bool is_restamped = false;
  };
  // Of blocks that have sums. All others are zeros, of which a file may have terabytes.
  struct Stretch {
    uint64_t first_block = 0;
    uint64_t end_block = 0;
    uint64_t first_sum = 0;
  };

  explicit HostFile(std::string path) : path_(std::move(path)) {}
  [[nodiscard]] uint64_t sum_of(uint64_t block) const override;
  void read_unchecked(uint64_t offset, MutableByteView bytes) const override;

  [[nodiscard]] int try_to_open() const;
  // Returns the kBlockSums answer, and notes the kContents one.
  std::string survey(uint64_t size, bool bundled);
  // Keeps the kBlockSums answer, and returns it.
  [[nodiscard]] std::string_view read_sent_sums(const ContentId& id) const;
  [[nodiscard]] std::vector<Stretch> find_stretches(int descriptor, const ContentId& id) const;
  // The first that ends after the block.
  [[nodiscard]] std::span<const Stretch>::iterator stretch_from(uint64_t block) const;
  void note_contents(std::string_view answer, bool bundled) const;
  [[noreturn]] void has_changed() const;

  std::string path_;
  Summary summary_;
  Part part_;
  std::span<const Stretch> stretches_;
  ByteView sums_;
};

}  // namespace simclock::kernel
