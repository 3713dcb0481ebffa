#include "rootfs/import/image.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <deque>

#include "base/error.h"
#include "rootfs/import/stream.h"

namespace simclock::rootfs {

namespace fs = std::filesystem;

Image::Image(Packed packed) : packed_(std::move(packed)) {
  const auto footer = load<Footer>(as_view(read_bytes(packed_.id.size - sizeof(Footer), sizeof(Footer))).data());
  index_ = read_bytes(footer.index_at, footer.index_size);
  config_ = parse_config(read_bytes(footer.index_at + footer.index_size, footer.config_size));
}

// The disk may have changed them, and a scenario must not be read by a wrong index.
std::string Image::read_bytes(uint64_t offset, uint64_t size) const {
  const auto blocks_up_to = [](uint64_t end) { return (end + kSummedBytes - 1) / kSummedBytes; };
  const uint64_t first = offset / kSummedBytes;
  const uint64_t count = blocks_up_to(offset + size) - first;
  // A scenario may have more images than this process may have descriptors.
  const FileDescriptor file = open_to_read(packed_.file);
  const auto read_at = [&](uint64_t at, uint64_t length) {
    Bytes bytes(length);
    file.seek(at);
    bytes.resize(file.read_fully(bytes));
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

const Entry* Image::find(const fs::path& path) const {
  const Index index(as_view(index_));
  const Entry* entry = &index[Index::kRoot];
  for (const fs::path& step : path.relative_path()) {
    entry = entry != nullptr ? index.find(*entry, step.native()) : nullptr;
  }
  return entry;
}

std::vector<std::string> Image::names_in(const Entry& folder) const {
  const Index index(as_view(index_));
  std::vector<std::string> names;
  for (const Entry& entry : index.entries_in(folder)) {
    names.emplace_back(index.name_of(entry));
  }
  return names;
}

std::string Image::target_of(const Entry* entry) const {
  return entry != nullptr && S_ISLNK(entry->mode) ? std::string(Index(as_view(index_)).target_of(*entry)) : "";
}

Image::Place Image::resolve(const fs::path& path) const {
  const fs::path place = follow_links(path, [&](const fs::path& each) { return target_of(find(each)); });
  return {place, find(place)};
}

fs::path follow_links(const fs::path& path, const std::function<fs::path(const fs::path&)>& target_at) {
  constexpr int kMostLinks = 40;
  fs::path place = "/";
  std::deque<fs::path> steps(path.begin(), path.end());
  for (int links = 0; !steps.empty();) {
    const fs::path step = std::move(steps.front());
    steps.pop_front();
    if (step == "/" || step == "..") {
      place = step == "/" ? step : place.parent_path();
    } else if (!step.empty() && step != ".") {
      if (const fs::path target = target_at(place / step); !target.empty() && ++links <= kMostLinks) {
        steps.insert(steps.begin(), target.begin(), target.end());
      } else {
        place /= step;
      }
    }
  }
  return place;
}

std::shared_ptr<const Image> open_image(const Origin& origin) try {
  return std::make_shared<const Image>(find_or_pack(origin));
} catch (const InputError& error) {
  throw InputError(fmt::format("the image {}: {}", origin.path.string(), error.what()));
}

}  // namespace simclock::rootfs
