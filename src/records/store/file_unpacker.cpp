#include "records/store/file_unpacker.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/error.h"
#include "records/format/damaged_records.h"

namespace simclock::records {
namespace {

namespace fs = std::filesystem;

// A change to one hard link changes them all, so copies that take no more than this together are real ones.
constexpr uint64_t kMostCopiedBytes = 8 << 20;
constexpr uint32_t kWriteBits = S_IWUSR | S_IWGRP | S_IWOTH;

// These say that the entry is at fault, so that neither waiting nor making room would help.
constexpr std::array kErrorsOfAnEntry{EFBIG, EINVAL,     ENAMETOOLONG, EILSEQ, EEXIST,
                                      EPERM, EOPNOTSUPP, EMLINK,       ENOENT, ENOTDIR};

void set_size(const FileDescriptor& file, uint64_t size) {
  check_call(ftruncate(file.get(), static_cast<off_t>(size)), "cannot set the size of a guest's file");
}

}  // namespace

void FileUnpacker::use_root(const fs::path& root) { place_.root = root; }

EntryAt FileUnpacker::locate(const Place& place) {
  if (!cursor_ || cursor_->root().native() != place.root.native()) {
    cursor_.emplace(place.root);
  }
  return cursor_->locate(place.path);
}

// The owner must be able to read and remove the results, whatever the guest allowed.
FileDescriptor FileUnpacker::create(const Place& place) {
  return locate(place).open(O_WRONLY | O_CREAT | O_EXCL, (place.mode & ACCESSPERMS) | S_IRUSR);
}

void FileUnpacker::remove(const Place& place) {
  const EntryAt entry = locate(place);
  check_call(unlinkat(entry.folder, entry.name.c_str(), 0), "cannot remove " + entry.name);
}

void FileUnpacker::attempt(Place& place, const std::function<void()>& work) try {
  if (!place.has_failed) {
    work();
  }
} catch (const std::system_error& error) {
  if (std::ranges::count(kErrorsOfAnEntry, error.code().value()) == 0) {
    throw;
  }
  give_up(place, error.code().message());
}

void FileUnpacker::give_up(Place& place, std::string why) {
  place.has_failed = true;
  missing_.push_back({place.root, place.path, std::move(why)});
  // Part of a file would pass for the whole.
  if (std::exchange(file_, {})) {
    remove(place);
  }
}

void FileUnpacker::begin(std::string_view relative_path, uint32_t mode) {
  place_.path = relative_path;
  place_.mode = mode;
  place_.has_failed = false;
  link_target_.clear();
  file_ = {};
  attempt(place_, [&] {
    if (S_ISDIR(mode)) {
      const EntryAt entry = locate(place_);
      check_call(mkdirat(entry.folder, entry.name.c_str(), (mode & ACCESSPERMS) | S_IRWXU),
                 "cannot make " + entry.name);
    } else if (S_ISREG(mode)) {
      // Even one that becomes a copy takes its name now, so that nothing else can.
      file_ = create(place_);
    }
  });
}

bool FileUnpacker::end_by_reference(const ContentId& id, bool is_sent) {
  require(S_ISREG(place_.mode) && (places_.contains(id) || why_lost_.contains(id) || (is_sent && copy_sent_)),
          "a file refers to contents that are not there");
  attempt(place_, [&] {
    if (!places_.contains(id) && !why_lost_.contains(id)) {
      try {
        copy_sent_(id, file_);
      } catch (const std::system_error&) {
        throw;
      } catch (const std::runtime_error& loss) {
        why_lost_[id] = loss.what();
      }
    }
    if (!places_.contains(id) && why_lost_.contains(id)) {
      give_up(place_, why_lost_[id]);
    } else {
      places_[id].push_back(place_);
    }
  });
  file_ = {};
  return true;
}

void FileUnpacker::contents(uint64_t offset, ByteView bytes) {
  if (S_ISLNK(place_.mode)) {
    link_target_ += as_text(bytes);
  } else if (S_ISREG(place_.mode)) {
    summer_.add(offset, bytes);
    attempt(place_, [&] {
      file_.seek(offset);
      file_.write_all(bytes);
    });
  }
}

void FileUnpacker::end(uint64_t size) {
  const ContentId id = summer_.finish(size);
  attempt(place_, [&] {
    if (S_ISLNK(place_.mode)) {
      const EntryAt entry = locate(place_);
      check_call(symlinkat(link_target_.c_str(), entry.folder, entry.name.c_str()), "cannot make " + entry.name);
    } else if (S_ISREG(place_.mode)) {
      set_size(file_, places_.contains(id) ? 0 : size);
      if (size > kLargestUnshared) {
        places_[id].push_back(place_);
      }
    }
  });
  if (place_.has_failed && S_ISREG(place_.mode)) {
    why_lost_[id] = missing_.back().why;
  }
  file_ = {};
}

void FileUnpacker::make_copies() {
  for (auto& [id, places] : places_) {
    if (places.size() > 1) {
      make_copies(id, places);
    }
  }
}

void FileUnpacker::make_copies(const ContentId& id, std::vector<Place>& places) {
  const FileDescriptor original = locate(places.front()).open(O_RDONLY);
  const bool may_link = id.size > kMostCopiedBytes / (places.size() - 1);
  std::map<uint32_t, const Place*> whole_by_mode{{places.front().mode, &places.front()}};
  for (Place& place : std::span(places).subspan(1)) {
    remove(place);
    FileDescriptor copy = create(place);
    // Where the file system has them, clones share their blocks until one is changed.
    if (ioctl(copy.get(), FICLONE, original.get()) == 0) {
      continue;
    }
    if (const auto whole = whole_by_mode.find(place.mode); may_link && whole != whole_by_mode.end()) {
      remove(place);
      FolderCursor beside_whole(whole->second->root);
      const EntryAt from = beside_whole.locate(whole->second->path);
      const EntryAt to = locate(place);
      if (linkat(from.folder, from.name.c_str(), to.folder, to.name.c_str(), 0) == 0) {
        struct stat status {};
        const FileDescriptor linked = to.open(O_RDONLY);
        check_call(fstat(linked.get(), &status), "cannot look at " + to.name);
        check_call(fchmod(linked.get(), status.st_mode & ACCESSPERMS & ~kWriteBits), "cannot protect " + to.name);
        continue;
      }
      copy = create(place);
    }
    for_each_data(original, id.size, [&](uint64_t offset, ByteView bytes) {
      copy.seek(offset);
      copy.write_all(bytes);
    });
    set_size(copy, id.size);
    whole_by_mode[place.mode] = &place;
  }
}

}  // namespace simclock::records
