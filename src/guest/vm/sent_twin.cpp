#include "guest/vm/sent_twin.h"

#include <fcntl.h>

#include <algorithm>

namespace simclock::vm {

SentTwin::SentTwin(const ContentId& id, const std::filesystem::path& path)
    : id_(id), file_(FileDescriptor::open(path, O_RDONLY)) {}

bool SentTwin::goes_on_with(uint64_t offset, ByteView bytes) {
  if (offset < agreed_ || offset + bytes.size() > id_.size) {
    return false;
  }
  bool skips_only_zeros = true;
  for_each_data(
      file_, offset, [&](uint64_t, ByteView) { skips_only_zeros = false; }, agreed_);
  room_.resize(bytes.size());
  file_.seek(offset);
  if (!skips_only_zeros || file_.read_fully(room_) != room_.size() || !std::ranges::equal(room_, bytes)) {
    return false;
  }
  agreed_ = offset + bytes.size();
  return true;
}

void SentTwin::hand_over(guest::FileSink& sink) const {
  for_each_data(file_, agreed_, [&](uint64_t offset, ByteView bytes) { sink.contents(offset, bytes); });
}

}  // namespace simclock::vm
