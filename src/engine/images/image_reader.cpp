#include "engine/images/image_reader.h"

#include <numeric>
#include <stdexcept>

#include "base/hash.h"

namespace simclock::engine {
namespace {

// Each pack is read in order, but for chunks that several guests share.
constexpr size_t kFramesKept = 256;
constexpr size_t kFramesKeptForAPack = 2;

constexpr size_t kPagesBorrowedAtOnce = 64;
constexpr const char* kCutShort = "a guest's checkpoint is cut short";

// For one read, since a guest's new process would inherit them.
class FewOpenPacks final : public blocks::OpenPacks {
 public:
  int find(uint64_t serial) override { return open_.contains(serial) ? open_[serial].get() : -1; }
  void keep(uint64_t serial, int descriptor) override {
    constexpr size_t kMostOpen = 16;
    open_.size() == kMostOpen ? open_.clear() : void();
    open_[serial] = FileDescriptor(descriptor);
  }

 private:
  std::map<uint64_t, FileDescriptor> open_;
};

ChunkSpan take_first(std::span<ChunkSpan>& spans) {
  if (spans.empty()) {
    throw std::runtime_error(kCutShort);
  }
  ChunkSpan& rest = spans.front();
  const ChunkSpan first{rest.pack, rest.first, 1};
  rest = {rest.pack, rest.first + first.count, rest.count - first.count};
  spans = spans.subspan(rest.count == 0 ? 1 : 0);
  return first;
}

}  // namespace

ImageReader::ImageReader(ImageMemory& memory, const std::vector<std::string>& pieces, Instant at)
    : memory_(memory), at_(at) {
  for (const std::string& path : pieces) {
    if (const auto pack = pack_at(path)) {
      paths_.emplace(*pack, path);
    }
  }
}

void ImageReader::restore(GuestId guest, const std::vector<ChunkSpan>& recipe,
                          const std::function<void(ByteSource&)>& restore) {
  guest_ = guest;
  begin({.chunks = recipe});
  begin(Recipe::read_from(*this));
  if (!recipe_.block_packs.empty()) {
    blocks::PackIds packs;
    for (const auto& [number, id] : recipe_.block_packs) {
      packs[number] = id;
    }
    (adoption_ ? *adoption_ : adoption_.emplace(blocks::host_store(), std::bind_front(&ImageReader::path_of, this)))
        .begin(packs, guest);
  }
  restore(*this);
}

void ImageReader::begin(Recipe recipe) {
  recipe_ = std::move(recipe);
  chunks_ = recipe_.chunks;
  patched_ = recipe_.patched;
  patches_ = recipe_.patches;
  second_blocks_ = recipe_.second_blocks;
  chunks_read_ = 0;
  loans_.clear();
  loans_used_ = 0;
  unread_ = {};
}

void ImageReader::read(MutableByteView bytes) {
  while (!bytes.empty()) {
    if (unread_.empty()) {
      unread_ = next_chunk();
    }
    const size_t size = std::min(bytes.size(), unread_.size());
    copy_bytes(unread_.first(size), bytes.data());
    unread_ = unread_.subspan(size);
    bytes = bytes.subspan(size);
  }
}

void ImageReader::read_blocks(std::span<uint32_t> blocks) {
  std::vector<blocks::Place> places(blocks.size());
  read({reinterpret_cast<uint8_t*>(places.data()), blocks.size_bytes()});
  adoption_.value().adopt(places, blocks);
}

const std::string& ImageReader::path_of(PackId pack) const {
  if (!paths_.contains(pack)) {
    throw std::runtime_error("a checkpoint does not list " + pack_name(pack) + ", which it needs");
  }
  return paths_.at(pack);
}

void ImageReader::read_borrowed() {
  std::vector<uint32_t> shifts;
  std::vector<blocks::Place> places;
  for (const ChunkSpan& span : chunks_) {
    for (uint32_t page = 0; span.is_borrowed() && page < span.count && shifts.size() < kPagesBorrowedAtOnce; ++page) {
      shifts.push_back(span.pack);
      places.push_back(span.first + page);
      if (span.pack != 0) {
        places.push_back(second_blocks_.empty() ? throw std::runtime_error(kCutShort) : second_blocks_.front());
        second_blocks_ = second_blocks_.subspan(1);
      }
    }
    if (!span.is_borrowed() || shifts.size() == kPagesBorrowedAtOnce) {
      break;
    }
  }
  std::vector<blocks::BlockId> blocks(places.size());
  adoption_.value().adopt(places, blocks);
  Bytes bytes(blocks.size() * kLongestChunk);
  FewOpenPacks open;
  blocks::host_store().read(blocks, bytes, open);
  borrowed_.clear();
  loans_.clear();
  loans_used_ = 0;
  for (size_t block = 0; const uint32_t shift : shifts) {
    append(borrowed_, ByteView(bytes).subspan(block * kLongestChunk + shift, kLongestChunk));
    loans_.push_back({blocks::HeldBlock(blocks[block++])});
    loans_.back()[1] = blocks::HeldBlock(shift != 0 ? blocks[block++] : blocks::kZeros);
  }
}

ByteView ImageReader::next_chunk() {
  if (!chunks_.empty() && chunks_.front().is_borrowed() && loans_used_ == loans_.size()) {
    read_borrowed();
  }
  StoredPage page{.parts = {take_first(chunks_)}};
  const ChunkSpan& place = page.parts[0];
  ByteView chunk;
  if (place.is_borrowed()) {
    chunk = ByteView(borrowed_).subspan(loans_used_ * kLongestChunk, kLongestChunk);
    page.blocks = std::move(loans_[loans_used_++]);
    memory_.borrowed_bytes += kLongestChunk;
  } else {
    chunk = chunk_at(place);
    memory_.chunks.add_chunk(place.pack, place.first, ChunkHash::of(chunk, guest_), chunk.size());
  }
  if (const uint32_t number = chunks_read_++; !patched_.empty() && patched_.front() == number) {
    patched_ = patched_.subspan(1);
    return patch(std::move(page), chunk);
  }
  for (blocks::HeldBlock& block : page.blocks) {
    block ? memory_.restored_blocks.push_back(std::move(block)) : void();
  }
  return chunk;
}

ByteView ImageReader::patch(StoredPage page, ByteView base) {
  copy_bytes(base, page_.data());
  page.parts[1] = take_first(patches_);
  page.base_lines = std::make_unique<LineHashes>(hash_lines(page_.data()));
  page.checkpoints_unchanged = 0;
  const ByteView patch = chunk_at(page.parts[1]);
  memory_.chunks.add_chunk(page.parts[1].pack, page.parts[1].first, std::nullopt, patch.size());
  const PatchHeader header = apply_patch(patch, page_);
  page.position = header.position;
  page.hash = ChunkHash::of(page_, guest_);
  if (long_hash64(page_) != header.check) {
    throw std::runtime_error("a guest's checkpoint has a patch that does not fit its page");
  }
  memory_.pages[guest_].push_back(std::move(page));
  return page_;
}

ByteView ImageReader::chunk_at(const ChunkSpan& place) {
  const PackReader& pack = open(place.pack);
  const uint32_t number = pack.frame_of(place.first);
  return frame(place.pack, number).chunks[place.first - pack.table().frames[number].first_chunk];
}

const PackReader& ImageReader::open(PackId pack) {
  if (const auto opened = packs_.find(pack); opened != packs_.end()) {
    return opened->second;
  }
  const PackReader& reader = packs_.try_emplace(pack, path_of(pack)).first->second;
  const std::vector<uint16_t>& lengths = reader.table().chunk_lengths;
  memory_.chunks.add_pack(pack, at_);
  memory_.chunks.set_size(pack, reader.stored_bytes(), std::accumulate(lengths.begin(), lengths.end(), uint64_t{0}));
  return reader;
}

const ImageReader::Frame& ImageReader::frame(PackId pack, uint32_t number) {
  if (const auto kept = frames_by_place_.find({pack, number}); kept != frames_by_place_.end()) {
    frames_.splice(frames_.begin(), frames_, kept->second);
    return frames_.front();
  }
  if (frames_.size() == kFramesKept + kFramesKeptForAPack * packs_.size()) {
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
