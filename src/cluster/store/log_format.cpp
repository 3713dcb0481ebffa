#include "cluster/store/log_format.h"

#include <cstddef>

#include "base/hash.h"
#include "base/serialize.h"
#include "records/segment.h"

namespace simclock::cluster {

namespace {

uint32_t check_of(const LogFrame& frame, uint64_t seed) {
  return static_cast<uint32_t>(hash64(bytes_of(frame).first(offsetof(LogFrame, check)), seed));
}

}  // namespace

LogFrame LogFrame::of(std::string_view log, uint32_t worker, uint64_t length) {
  return {length, worker, check_of({length, worker}, hash64(as_view(log)))};
}

std::optional<LogFrame> LogFrame::from(ByteView bytes) {
  return bytes.size() < sizeof(LogFrame) ? std::nullopt : std::optional(load<LogFrame>(bytes.data()));
}

bool LogFrame::is_of(std::string_view log, FrameAge age) const {
  return check == of(log, worker, length).check || (age == FrameAge::kAny && check == check_of(*this, 0));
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

void LogParser::feed(ByteView bytes, const OnFrame& on_frame) {
  append(pending_, bytes);
  ByteView rest = pending_;
  while (rest.size() >= sizeof(LogFrame)) {
    const auto frame = load<LogFrame>(rest.data());
    if (!frame.is_of(log_, age_)) {
      throw records::DamagedRecords("a log's frame is damaged");
    }
    if (rest.size() - sizeof frame < frame.length) {
      break;
    }
    on_frame(frame, rest.subspan(sizeof frame, frame.length));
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
