#include "records/store/file_unpacker.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/error.h"
#include "records/format/damaged_records.h"

namespace simclock::records {
namespace {

namespace fs = std::filesystem;

// A change to one hard link changes them all, so copies that take no more than this together are real ones.
constexpr uint64_t kMostCopiedBytes = 8 << 20;
constexpr uint32_t kWriteBits = S_IWUSR | S_IWGRP | S_IWOTH;

void set_size(const FileDescriptor& file, uint64_t size, const fs::path& path) {
  check_call(ftruncate(file.get(), static_cast<off_t>(size)), "cannot set the size of " + path.string());
}

}  // namespace

// The owner must be able to read and remove the results, whatever the guest allowed.
FileDescriptor FileUnpacker::create(const Place& place) {
  return FileDescriptor::open(place.path, O_WRONLY | O_CREAT | O_EXCL, (place.mode & ACCESSPERMS) | S_IRUSR);
}

void FileUnpacker::begin(std::string_view relative_path, uint32_t mode) {
  place_ = {root_ / relative_path, mode};
  link_target_.clear();
  if (S_ISDIR(mode) && mkdir(place_.path.c_str(), (mode & ACCESSPERMS) | S_IRWXU) != 0) {
    throw_errno("cannot make " + place_.path.string());
  }
  // Even one that becomes a copy takes its name now, so that nothing else can.
  file_ = S_ISREG(mode) ? create(place_) : FileDescriptor();
}

bool FileUnpacker::end_by_reference(const ContentId& id, bool is_sent) {
  require(S_ISREG(place_.mode) && (places_.contains(id) || (is_sent && copy_sent_)),
          "a file refers to contents that are not there");
  if (!places_.contains(id)) {
    copy_sent_(id, file_);
  }
  places_[id].push_back(place_);
  file_ = {};
  return true;
}

void FileUnpacker::contents(uint64_t offset, ByteView bytes) {
  if (S_ISLNK(place_.mode)) {
    link_target_ += as_text(bytes);
  } else if (S_ISREG(place_.mode)) {
    file_.seek(offset);
    file_.write_all(bytes);
    summer_.add(offset, bytes);
  }
}

void FileUnpacker::end(uint64_t size) {
  const ContentId id = summer_.finish(size);
  if (S_ISLNK(place_.mode)) {
    fs::create_symlink(link_target_, place_.path);
  } else if (S_ISREG(place_.mode)) {
    set_size(file_, places_.contains(id) ? 0 : size, place_.path);
    if (size > kLargestUnshared) {
      places_[id].push_back(place_);
    }
  }
  file_ = {};
}

void FileUnpacker::make_copies() const {
  for (const auto& [id, places] : places_) {
    if (places.size() > 1) {
      make_copies(id, places);
    }
  }
}

void FileUnpacker::make_copies(const ContentId& id, const std::vector<Place>& places) {
  const auto original = FileDescriptor::open(places.front().path, O_RDONLY);
  const bool may_link = id.size > kMostCopiedBytes / (places.size() - 1);
  std::map<uint32_t, fs::path> whole_by_mode{{places.front().mode, places.front().path}};
  for (const Place& place : std::span(places).subspan(1)) {
    fs::remove(place.path);
    FileDescriptor copy = create(place);
    // Where the file system has them, clones share their blocks until one is changed.
    if (ioctl(copy.get(), FICLONE, original.get()) == 0) {
      continue;
    }
    if (const auto whole = whole_by_mode.find(place.mode); may_link && whole != whole_by_mode.end()) {
      fs::remove(place.path);
      if (link(whole->second.c_str(), place.path.c_str()) == 0) {
        fs::permissions(place.path, fs::perms{kWriteBits}, fs::perm_options::remove);
        continue;
      }
      copy = create(place);
    }
    for_each_data(original, id.size, [&](uint64_t offset, ByteView bytes) {
      copy.seek(offset);
      copy.write_all(bytes);
    });
    set_size(copy, id.size, place.path);
    whole_by_mode[place.mode] = place.path;
  }
}

}  // namespace simclock::records
