#include "cluster/agent/thin_fetch.h"

#include <fcntl.h>
#include <unistd.h>

#include <deque>

#include "base/disk_wait.h"
#include "cluster/store/disk.h"
#include "cluster/transport/channel.h"
#include "cluster/transport/skipped_bytes.h"
#include "engine/images/pack.h"

namespace simclock::cluster {
namespace {

// A smaller one is sent in about the time that asking for its table takes.
constexpr uint64_t kLeastThinBytes = 512 << 10;
// Each takes a descriptor, in each thread that fetches.
constexpr size_t kMostOwnPacks = 48;

// Of the other host's pack, or of this host's blocks. The plain fetch finds out which.
struct ThinFetchFails : std::exception {};

class ThinFetch {
 public:
  ThinFetch(const StoredFile& file, const AskForBytes& ask, const TakeChunk& take)
      : request_{file.name, 0, file.length}, ask_(ask), take_(take) {}

  // Returns whether this host has any of its blocks.
  bool plan(KnownPacks& known) {
    read_table();
    std::unordered_map<uint64_t, uint32_t> lacking;
    for (uint32_t slot = 0; slot < wanted_->table().size(); ++slot) {
      lacking.emplace(wanted_->table()[slot].sum, slot);
    }
    lacking.erase(0);
    for (const std::filesystem::path& path : known.like(*wanted_)) {
      own_packs_.size() < kMostOwnPacks ? find_in(path, lacking) : void();
    }
    for (const auto& [slot, own] : own_blocks_) {
      const uint64_t start = wanted_->start_of(slot);
      if (request_.skipped.empty() || request_.skipped.back().end != start) {
        request_.skipped.push_back({start});
      }
      request_.skipped.back().end = wanted_->table()[slot].end;
    }
    return !own_blocks_.empty();
  }

  // The last bytes wait for the digest, since the file's checksum may be the same for wrong blocks.
  bool fetch() {
    next_own_ = own_blocks_.begin();
    if (!ask_(request_, std::bind_front(&ThinFetch::take_sent, this)) || !is_sound_ ||
        !std::ranges::equal(digest_, skipped_.finish())) {
      return false;
    }
    take_(unsent_);
    return true;
  }

 private:
  struct OwnBlock {
    const blocks::PackFile* pack = nullptr;
    uint32_t slot = 0;
  };

  void read_table() try {
    wanted_.emplace(request_.name, request_.length, [this](uint64_t offset, MutableByteView bytes) {
      if (!ask_({request_.name, offset, bytes.size()},
                [to = bytes.data()](ByteView chunk) mutable { to = copy_bytes(chunk, to); })) {
        throw ThinFetchFails();
      }
    });
  } catch (const NetworkError&) {
    throw;
  } catch (const std::runtime_error&) {
    throw ThinFetchFails();
  }

  // The pack stays open, in case it loses its name.
  void find_in(const std::filesystem::path& path, std::unordered_map<uint64_t, uint32_t>& lacking) try {
    const DiskWait waiting(path);
    const auto file = std::make_shared<FileDescriptor>(FileDescriptor::open(path, O_RDONLY));
    const blocks::PackFile& pack =
        own_packs_.emplace_back(path, std::filesystem::file_size(path), [file](uint64_t offset, MutableByteView bytes) {
          if (pread(file->get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) != std::ssize(bytes)) {
            throw std::runtime_error("a pack is cut short");
          }
        });
    const size_t found_before = own_blocks_.size();
    for (uint32_t slot = 0; slot < pack.table().size(); ++slot) {
      if (const auto found = lacking.extract(pack.table()[slot].sum)) {
        own_blocks_[found.mapped()] = {&pack, slot};
      }
    }
    own_blocks_.size() == found_before ? own_packs_.pop_back() : void();
  } catch (const std::runtime_error&) {
    // It has gone.
  }

  void add_own_block() try {
    const auto& [slot, own] = *next_own_++;
    const size_t size = wanted_->table()[slot].end - done_;
    done_ += size;
    unsent_.resize(unsent_.size() + size);
    const DiskWait waiting(request_.name);
    is_sound_ = is_sound_ && own.pack->read_as_stored(own.slot, std::span(unsent_).last(size));
    skipped_.add(std::span(unsent_).last(size));
  } catch (const std::runtime_error&) {
    is_sound_ = false;
  }

  void take_sent(ByteView chunk) {
    while (!chunk.empty() && done_ < request_.length) {
      if (unsent_.size() > kChunkBytes) {
        take_(std::span(unsent_).first(kChunkBytes));
        unsent_.erase(unsent_.begin(), unsent_.begin() + kChunkBytes);
      }
      const uint64_t until = next_own_ == own_blocks_.end() ? request_.length : wanted_->start_of(next_own_->first);
      const ByteView part = chunk.first(std::min(chunk.size(), until - done_));
      part.empty() ? add_own_block() : append(unsent_, part);
      chunk = chunk.subspan(part.size());
      done_ += part.size();
    }
    append(digest_, chunk);
  }

  ReadRequest request_;
  const AskForBytes& ask_;
  const TakeChunk& take_;
  std::optional<blocks::PackFile> wanted_;
  std::deque<blocks::PackFile> own_packs_;
  std::map<uint32_t, OwnBlock> own_blocks_;  // By the wanted pack's slots.
  decltype(own_blocks_)::iterator next_own_;
  uint64_t done_ = 0;
  Bytes unsent_;
  SkippedBytes skipped_;
  Bytes digest_;
  bool is_sound_ = true;
};

}  // namespace

bool may_be_fetched_thinly(const StoredFile& file, KnownPacks& known) {
  return file.length >= kLeastThinBytes && engine::pack_at(file.name) && known.has_any();
}

bool fetch_thinly(const StoredFile& file, KnownPacks& known, const AskForBytes& ask, const TakeChunk& take) try {
  ThinFetch thin(file, ask, take);
  return thin.plan(known) && thin.fetch();
} catch (const ThinFetchFails&) {
  return false;
}

}  // namespace simclock::cluster
