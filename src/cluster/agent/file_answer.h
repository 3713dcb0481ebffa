#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "base/stream_hash.h"
#include "cluster/store/volume.h"
#include "cluster/transport/greeting.h"
#include "cluster/transport/skipped_bytes.h"

namespace simclock::cluster {

// The answer to one ReadRequest, which is worked out a little at a time.
class FileAnswer {
 public:
  using Send = std::function<void(ByteView)>;

  FileAnswer(std::filesystem::path run_folder, ReadRequest request)
      : folder_(std::move(run_folder)), left_(std::move(request)) {}

  [[nodiscard]] bool is_complete() const { return left_.length == 0; }
  // Reads about a MiB, and sends the chunks of the answer that this gives, if any. Throws if the request makes no
  // sense, or the disk fails.
  void go_on(const Send& send);

 private:
  [[nodiscard]] bool read(uint64_t offset, uint64_t length, const Send& take) const;
  // Returns false if the file cannot have the request's checksum.
  bool go_on_checking();
  void pass_on(ByteView chunk, const Send& send);
  // Returns false if the file cannot be read.
  bool go_on_omitting_zeros(const Send& send);
  // Returns false if no other volume has the log.
  bool turn_to_next_volume();

  std::filesystem::path folder_;
  ReadRequest left_;
  FilePlace place_{left_.name};
  std::optional<std::vector<FilePlace>> other_places_;
  std::optional<bool> mends_;
  StreamHash checked_;
  size_t stretches_passed_ = 0;
  SkippedBytes skipped_;
};

}  // namespace simclock::cluster
