#include "engine/images/image_reader.h"

#include <numeric>
#include <stdexcept>

namespace simclock::engine {
namespace {

// Each pack is read in order, but for chunks that several guests share.
constexpr size_t kFramesKept = 256;

}  // namespace

ImageReader::ImageReader(ChunkIndex& index, const std::vector<std::string>& pieces, Instant at)
    : index_(index), at_(at) {
  for (const std::string& path : pieces) {
    if (const auto pack = pack_at(path)) {
      paths_.emplace(*pack, path);
    }
  }
}

void ImageReader::restore(GuestId guest, const std::vector<ChunkSpan>& recipe,
                          const std::function<void(ByteSource&)>& restore) {
  guest_ = guest;
  begin(recipe);
  Bytes encoded;
  for (ByteView chunk = next_chunk(); !chunk.empty(); chunk = next_chunk()) {
    append(encoded, chunk);
  }
  std::vector<ChunkSpan> spans(encoded.size() / sizeof(ChunkSpan));
  copy_bytes(ByteView(encoded).first(spans.size() * sizeof(ChunkSpan)), reinterpret_cast<uint8_t*>(spans.data()));
  begin(std::move(spans));
  restore(*this);
}

void ImageReader::begin(std::vector<ChunkSpan> spans) {
  spans_ = std::move(spans);
  next_span_ = 0;
  unread_ = {};
}

void ImageReader::read(MutableByteView bytes) {
  while (!bytes.empty()) {
    if (unread_.empty() && (unread_ = next_chunk()).empty()) {
      throw std::runtime_error("a guest's checkpoint is cut short");
    }
    const size_t size = std::min(bytes.size(), unread_.size());
    copy_bytes(unread_.first(size), bytes.data());
    unread_ = unread_.subspan(size);
    bytes = bytes.subspan(size);
  }
}

ByteView ImageReader::next_chunk() {
  if (next_span_ == spans_.size()) {
    return {};
  }
  ChunkSpan& span = spans_[next_span_];
  const PackReader& pack = open(span.pack);
  const uint32_t number = pack.frame_of(span.first);
  const ByteView chunk = frame(span.pack, number).chunks[span.first - pack.table().frames[number].first_chunk];
  index_.add_chunk(span.pack, span.first++, ChunkHash::of(chunk, guest_), chunk.size());
  next_span_ += --span.count == 0 ? 1 : 0;
  return chunk;
}

const PackReader& ImageReader::open(PackId pack) {
  if (const auto opened = packs_.find(pack); opened != packs_.end()) {
    return opened->second;
  }
  if (!paths_.contains(pack)) {
    throw std::runtime_error("a checkpoint does not list " + pack_name(pack) + ", which it needs");
  }
  const PackReader& reader = packs_.try_emplace(pack, paths_.at(pack)).first->second;
  const std::vector<uint16_t>& lengths = reader.table().chunk_lengths;
  index_.add_pack(pack, at_);
  index_.set_size(pack, reader.stored_bytes(), std::accumulate(lengths.begin(), lengths.end(), uint64_t{0}));
  return reader;
}

const ImageReader::Frame& ImageReader::frame(PackId pack, uint32_t number) {
  if (const auto kept = frames_by_place_.find({pack, number}); kept != frames_by_place_.end()) {
    frames_.splice(frames_.begin(), frames_, kept->second);
    return frames_.front();
  }
  if (frames_.size() == kFramesKept) {
    frames_by_place_.erase({frames_.back().pack, frames_.back().number});
    frames_.pop_back();
  }
  Frame& read = frames_.emplace_front(Frame{pack, number, packs_.at(pack).read_frame(number)});
  frames_by_place_[{pack, number}] = frames_.begin();
  ByteView rest = as_view(read.bytes);
  for (const uint16_t length : packs_.at(pack).lengths_in(number)) {
    read.chunks.push_back(rest.first(length));
    rest = rest.subspan(length);
  }
  return read;
}

}  // namespace simclock::engine
