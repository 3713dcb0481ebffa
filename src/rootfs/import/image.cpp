#include "rootfs/import/image.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <deque>

#include "base/error.h"

namespace simclock::rootfs {

namespace fs = std::filesystem;

Image::Image(Packed packed) : packed_(std::move(packed)), file_(FileDescriptor::open(packed_.file, O_RDONLY)) {
  const auto footer = load<Footer>(as_view(read_bytes(packed_.id.size - sizeof(Footer), sizeof(Footer))).data());
  index_ = read_bytes(footer.index_at, footer.index_size);
  config_ = parse_config(read_bytes(footer.index_at + footer.index_size, footer.config_size));
}

// The disk may have changed them, and a scenario must not be read by a wrong index.
std::string Image::read_bytes(uint64_t offset, uint64_t size) const {
  const auto blocks_up_to = [](uint64_t end) { return (end + kSummedBytes - 1) / kSummedBytes; };
  const uint64_t first = offset / kSummedBytes;
  const uint64_t count = blocks_up_to(offset + size) - first;
  const auto read_at = [&](uint64_t at, uint64_t length) {
    Bytes bytes(length);
    file_.seek(at);
    bytes.resize(file_.read_fully(bytes));
    return bytes;
  };
  const Bytes blocks = read_at(first * kSummedBytes, count * kSummedBytes);
  Bytes sums;
  for (size_t at = 0; at + kSummedBytes <= blocks.size(); at += kSummedBytes) {
    append(sums, bytes_of(block_sum(ByteView(blocks).subspan(at))));
  }
  const uint64_t sums_at = blocks_up_to(packed_.id.size) * kSummedBytes + first * sizeof(uint64_t);
  if (blocks.size() != count * kSummedBytes || sums != read_at(sums_at, count * sizeof(uint64_t))) {
    fs::remove(packed_.file);
    throw InputError(packed_.file.string() + " was damaged, and has been removed; run again to pack it anew");
  }
  return std::string(as_text(ByteView(blocks).subspan(offset % kSummedBytes, size)));
}

std::string Image::read(const Entry& file, uint64_t most) const {
  return read_bytes(file.at, std::min(file.size, most));
}

Image::Place Image::resolve(const fs::path& path) const {
  constexpr int kMostLinks = 40;
  const Index index(as_view(index_));
  std::vector<Place> way{{"/", &index[Index::kRoot]}};
  std::deque<fs::path> steps(path.begin(), path.end());
  for (int links = 0; !steps.empty();) {
    const fs::path step = std::move(steps.front());
    steps.pop_front();
    if (step == "/" || step == "..") {
      way.resize(step == "/" ? 1 : std::max<size_t>(way.size() - 1, 1));
    } else if (!step.empty() && step != ".") {
      const Place& folder = way.back();
      const Entry* entry = folder.entry != nullptr ? index.find(*folder.entry, step.native()) : nullptr;
      if (entry != nullptr && S_ISLNK(entry->mode) && ++links <= kMostLinks) {
        const fs::path target = index.target_of(*entry);
        steps.insert(steps.begin(), target.begin(), target.end());
      } else {
        const bool is_below_file = folder.entry != nullptr ? !S_ISDIR(folder.entry->mode) : folder.is_below_file;
        way.push_back({folder.path / step, entry, is_below_file});
      }
    }
  }
  return way.back();
}

std::shared_ptr<const Image> open_image(const Origin& origin) try {
  return std::make_shared<const Image>(find_or_pack(origin));
} catch (const InputError& error) {
  throw InputError(fmt::format("the image {}: {}", origin.path.string(), error.what()));
}

}  // namespace simclock::rootfs
