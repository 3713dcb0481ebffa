#include "guest/kernel/files/storage/host_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/hash.h"
#include "base/secrets.h"
#include "base/task.h"
#include "guest/host_view.h"
#include "guest/kernel/files/storage/descriptor_cache.h"
#include "guest/kernel/files/storage/host_io.h"
#include "guest/mapped_copy.h"
#include "guest/sent_file.h"
#include "guest/world.h"

namespace simclock::kernel {
namespace {

using guest::Sighting;

// No guest has these numbers.
constexpr uint64_t kHostOwner = ~uint64_t{0};
constexpr uint64_t kCopyOwner = kHostOwner - 1;

}  // namespace

Duration host_file_time() { return guest::host_file_time(guest::world().scenario().epoch_seconds); }

Result<HostFile> HostFile::open(std::string path, bool bundled, const std::function<Result<uint64_t>()>& told_size) {
  HostFile file(std::move(path));
  std::optional<std::string_view> known = guest::sightings::recall(Sighting::Kind::kBlockSums, file.path_);
  if (!known) {
    const std::optional<ContentId> sent = sent_as(file.path_);
    if (sent) {
      known = file.read_sent_sums(*sent);
    } else {
      const std::string answer = file.survey(TRY(told_size()), bundled);
      known = guest::sightings::remember(Sighting::Kind::kBlockSums, file.path_, answer, false);
    }
  }
  if (*known == Sighting::kClosed) {
    return Errno{EACCES};
  }
  file.summary_ = load<Summary>(as_view(*known).data());
  file.part_ = {0, file.summary_.size, file.summary_.checksum};
  file.stretches_ = {reinterpret_cast<const Stretch*>(known->data() + sizeof(Summary)), file.summary_.stretches};
  file.sums_ = as_view(*known).subspan(sizeof(Summary) + file.stretches_.size_bytes());
  return file;
}

std::optional<ContentId> HostFile::sent_as(std::string_view path) {
  const auto answer = guest::sightings::recall(Sighting::Kind::kSentAs, path);
  return answer ? std::optional(load<ContentId>(as_view(*answer).data())) : std::nullopt;
}

std::vector<HostFile::Stretch> HostFile::find_stretches(int descriptor, const ContentId& id) const {
  const uint64_t start = guest::sums_offset_in(id);
  const uint64_t blocks = guest::blocks_in(id);
  std::vector<Stretch> stretches;
  for (uint64_t block = 0, sums = 0; block < blocks;) {
    const off_t data = lseek(descriptor, static_cast<off_t>(start + block * sizeof(uint64_t)), SEEK_DATA);
    if (data < 0 && errno == ENXIO) {
      break;
    }
    const off_t hole = data < 0 ? data : lseek(descriptor, data, SEEK_HOLE);
    if (hole < 0) {
      host_failed("find the data in", path_);
    }
    const uint64_t first = std::min((data - start) / sizeof(uint64_t), blocks);
    block = std::min((hole - start + sizeof(uint64_t) - 1) / sizeof(uint64_t), blocks);
    stretches.push_back({first, block, std::exchange(sums, sums + block - first)});
  }
  return stretches;
}

std::string_view HostFile::read_sent_sums(const ContentId& id) const {
  const int descriptor = try_to_open();
  if (descriptor < 0) {
    host_failed("read", path_);
  }
  const std::vector<Stretch> stretches = find_stretches(descriptor, id);
  const Stretch last = stretches.empty() ? Stretch{} : stretches.back();
  const ByteView table(reinterpret_cast<const uint8_t*>(stretches.data()), stretches.size() * sizeof(Stretch));
  const MutableByteView answer = guest::sightings::make_room(
      Sighting::Kind::kBlockSums, path_,
      sizeof(Summary) + table.size() + (last.first_sum + last.end_block - last.first_block) * sizeof(uint64_t));
  // The id's hash alone is the same for files that differ only in the zeros at their end.
  const Summary summary{.size = id.size, .checksum = hash64(bytes_of(id)), .stretches = stretches.size()};
  uint8_t* const all_sums = copy_bytes(table, copy_bytes(bytes_of(summary), answer.data()));
  ContentSummer summer;
  for (const auto& [first, end, first_sum] : stretches) {
    const MutableByteView sums(all_sums + first_sum * sizeof(uint64_t), (end - first) * sizeof(uint64_t));
    if (!read_exactly(descriptor, guest::sums_offset_in(id) + first * sizeof(uint64_t), sums)) {
      host_failed("read", path_);
    }
    for (uint64_t block = first; block < end; ++block) {
      summer.add_sum(block, load<uint64_t>(sums.data() + (block - first) * sizeof(uint64_t)));
    }
  }
  if (summer.finish(id.size) != id) {
    has_changed();
  }
  return as_text(answer);
}

int HostFile::try_to_open() const {
  const descriptor_cache::Key key{kHostOwner, hash64(as_view(path_))};
  int descriptor = descriptor_cache::find(key);
  // It may have been replaced by a FIFO, which would wait for a writer.
  if (descriptor < 0 && (descriptor = ::open(path_.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK)) >= 0) {
    descriptor_cache::insert(key, descriptor);
  }
  return descriptor;
}

std::string HostFile::survey(uint64_t size, bool bundled) {
  const Doing doing(Task::kHostFiles);
  const auto close_to_guests = [&] {
    note_contents(Sighting::kClosed, bundled);
    return std::string(Sighting::kClosed);
  };
  const int descriptor = try_to_open();
  if (!bundled && descriptor < 0 && (errno == EACCES || errno == EPERM)) {
    return close_to_guests();
  }
  struct stat before {};
  if (descriptor < 0 || fstat(descriptor, &before) != 0) {
    host_failed("open", path_);
  }
  summary_ = {.size = size, .stretches = 1, .is_restamped = !bundled && guest::is_current_bytecode(path_, descriptor)};
  std::string answer(sizeof(Summary), '\0');
  answer += as_text(bytes_of(Stretch{.end_block = (size + kSummedBytes - 1) / kSummedBytes}));
  XXH3_state_t whole;
  XXH3_64bits_reset(&whole);
  KeyFinder finder;
  std::array<uint8_t, kChunkBytes> chunk;
  for (uint64_t at = 0; at < size; at += chunk.size()) {
    const size_t length = std::min(chunk.size(), size - at);
    const auto blocks = std::span(chunk).first((length + kSummedBytes - 1) / kSummedBytes * kSummedBytes);
    read_unchecked(at, blocks);
    XXH3_64bits_update(&whole, blocks.data(), length);
    finder.add(as_text(blocks.first(length)));
    for (size_t block = 0; block < blocks.size(); block += kSummedBytes) {
      answer += as_text(bytes_of(block_sum(blocks.subspan(block))));
    }
  }
  const bool has_key = !bundled && finder.has_found_in_whole(descriptor);
  struct stat after {};
  if (fstat(descriptor, &after) != 0 || static_cast<uint64_t>(after.st_size) != size ||
      after.st_mtim.tv_sec != before.st_mtim.tv_sec || after.st_mtim.tv_nsec != before.st_mtim.tv_nsec) {
    has_changed();
  }
  if (has_key) {
    return close_to_guests();
  }
  summary_.checksum = XXH3_64bits_digest(&whole);
  note_contents(as_text(bytes_of(summary_.checksum)), bundled);
  return answer.replace(0, sizeof(Summary), as_text(bytes_of(summary_)));
}

void HostFile::note_contents(std::string_view answer, bool bundled) const {
  if (guest::sightings::recall(Sighting::Kind::kContents, path_).value_or(answer) != answer ||
      guest::sightings::differs_from_earlier(Sighting::Kind::kContents, path_, answer)) {
    has_changed();
  }
  guest::sightings::remember(Sighting::Kind::kContents, path_, answer, !bundled);
}

std::span<const HostFile::Stretch>::iterator HostFile::stretch_from(uint64_t block) const {
  return std::ranges::upper_bound(stretches_, block, {}, &Stretch::end_block);
}

uint64_t HostFile::sum_of(uint64_t block) const {
  const auto stretch = stretch_from(block);
  if (stretch == stretches_.end() || block < stretch->first_block) {
    return 0;
  }
  return load<uint64_t>(sums_.data() + (stretch->first_sum + block - stretch->first_block) * sizeof(uint64_t));
}

// It goes by the sums, since stretches depend on the host's file system.
uint64_t HostFile::next_data(uint64_t offset) const {
  const uint64_t from = part_.at + offset;
  const uint64_t end = part_.at + size();
  for (auto stretch = stretch_from(from / kSummedBytes); stretch != stretches_.end(); ++stretch) {
    for (uint64_t block = std::max(from / kSummedBytes, stretch->first_block); block < stretch->end_block; ++block) {
      if (block * kSummedBytes >= end || sum_of(block) != 0) {
        return std::min(std::max(block * kSummedBytes, from), end) - part_.at;
      }
    }
  }
  return size();
}

// Always of whole blocks.
void HostFile::read_unchecked(uint64_t offset, MutableByteView bytes) const {
  const int descriptor = try_to_open();
  const size_t length = std::min(bytes.size(), summary_.size - offset);
  if (descriptor < 0 || !read_exactly(descriptor, offset, bytes.first(length))) {
    host_failed("read", path_);
  }
  std::ranges::fill(bytes.subspan(length), 0);
  if (offset == 0 && summary_.is_restamped) {
    guest::restamp_bytecode(bytes, host_file_time());
  }
}

void HostFile::read(uint64_t offset, MutableByteView bytes) const {
  if (offset + bytes.size() > size() || !read_checked(part_.at + offset, bytes)) {
    has_changed();
  }
}

int HostFile::descriptor_for_mapping() const {
  const descriptor_cache::Key key{kCopyOwner, checksum()};
  int copy = descriptor_cache::find(key);
  if (copy < 0) {
    const auto fill = [this](int empty) {
      std::array<uint8_t, kChunkBytes> chunk;
      for (uint64_t at = 0; at < size(); at += chunk.size()) {
        const auto bytes = std::span(chunk).first(std::min(chunk.size(), size() - at));
        read(at, bytes);
        if (!write_exactly(empty, at, bytes)) {
          return false;
        }
      }
      return true;
    };
    copy =
        guest::open_mapped_copy(guest::world().folders().scratch, checksum(), descriptor_cache::path_for_others, fill);
    if (copy < 0) {
      host_failed("find memory to map", path_);
    }
    descriptor_cache::insert(key, copy);
  }
  return copy;
}

void HostFile::has_changed() const {
  // Without its sums, its agent asks for it again. The rest may be the last copy, which parity can mend.
  if (const auto sent = sent_as(path_);
      sent && truncate(path_.c_str(), static_cast<off_t>(guest::sums_offset_in(*sent))) != 0) {
    host_failed("discard the damaged", path_);
  }
  end_worker_for_changed(path_);
}

}  // namespace simclock::kernel
