#include "cluster/store/log_format.h"

#include <cstddef>

#include "base/hash.h"
#include "base/serialize.h"
#include "records/segment.h"

namespace simclock::cluster {

LogFrame LogFrame::of(uint32_t worker, uint64_t length) {
  LogFrame frame{length, worker};
  frame.check = static_cast<uint32_t>(hash64(bytes_of(frame).first(offsetof(LogFrame, check))));
  return frame;
}

Bytes encode_sightings(const LoggedSightings& logged) {
  const std::string fields = encode(logged);
  Bytes bytes;
  append(bytes, bytes_of(hash64(as_view(fields))));
  append(bytes, as_view(fields));
  return bytes;
}

LoggedSightings decode_sightings(uint32_t kind, ByteView bytes) {
  if (bytes.size() < sizeof(uint64_t) || load<uint64_t>(bytes.data()) != hash64(bytes.subspan(sizeof(uint64_t)))) {
    throw records::DamagedRecords("a log's list of the host's files is damaged");
  }
  return decode_stored<LoggedSightings>(std::string(as_text(bytes.subspan(sizeof(uint64_t)))),
                                        {kind == kSightingsFrame ? 4U : 3U});
}

void LogParser::feed(ByteView bytes, const OnSegment& on_segment, const std::function<void(ByteView)>& on_ledger) {
  append(pending_, bytes);
  ByteView rest = pending_;
  while (rest.size() >= sizeof(LogFrame)) {
    const auto frame = load<LogFrame>(rest.data());
    if (!frame.is_sound()) {
      throw records::DamagedRecords("a log's frame is damaged");
    }
    if (rest.size() - sizeof frame < frame.length) {
      break;
    }
    const ByteView contents = rest.subspan(sizeof frame, frame.length);
    if (frame.worker != kLedgerFrame) {
      on_segment(frame.worker, contents);
    } else if (on_ledger) {
      on_ledger(contents);
    }
    rest = rest.subspan(sizeof frame + frame.length);
    offset_ += sizeof frame + frame.length;
  }
  pending_.erase(pending_.begin(), pending_.end() - rest.size());
}

uint64_t LogParser::rewind() {
  pending_.clear();
  return offset_;
}

}  // namespace simclock::cluster
