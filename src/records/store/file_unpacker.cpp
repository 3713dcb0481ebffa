#include "records/store/file_unpacker.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/deferred_signals.h"
#include "base/disk_reserve.h"
#include "base/error.h"
#include "base/parallel.h"
#include "records/format/damaged_records.h"

namespace simclock::records {
namespace {

// A change to one hard link changes them all, so copies that take no more than this together are real ones.
constexpr uint64_t kMostCopiedBytes = 8 << 20;
constexpr uint64_t kLargestUnshared = 4096;
constexpr uint32_t kWriteBits = S_IWUSR | S_IWGRP | S_IWOTH;
constexpr size_t kFillingThreads = 8;

// These say that the entry is at fault, so that neither waiting nor making room would help.
constexpr std::array kErrorsOfAnEntry{EFBIG, EINVAL,     ENAMETOOLONG, EILSEQ, EEXIST,
                                      EPERM, EOPNOTSUPP, EMLINK,       ENOENT, ENOTDIR};

void set_size(const FileDescriptor& file, uint64_t size) {
  check_call(ftruncate(file.get(), static_cast<off_t>(size)), "cannot set the size of a guest's file");
}

}  // namespace

bool is_in_place(const std::filesystem::path& root, const LeftFile& file) try {
  // Other files may refer to contents that are in the records.
  if (file.contents != LeftFile::Contents::kOnHosts && file.contents != LeftFile::Contents::kAsSent) {
    return false;
  }
  FolderCursor cursor(root);
  const EntryAt entry = cursor.locate(file.path);
  const auto status = entry.status();
  return status && S_ISREG(status->st_mode) && ((status->st_mode ^ file.mode) & S_IXUSR) == 0 &&
         static_cast<uint64_t>(status->st_size) == file.id.size &&
         content_id_of(entry.open(O_RDONLY), file.id.size) == file.id;
} catch (const std::system_error&) {
  return false;
}

EntryAt FileUnpacker::Cursor::locate(const Place& place) {
  if (!in_ || in_->first != place.guest) {
    in_.emplace(place.guest, root_of_(place.guest));
  }
  return in_->second.locate(place.path);
}

// The owner must be able to read and remove the results, whatever the guest allowed.
FileDescriptor FileUnpacker::Cursor::create(const Place& place) {
  return locate(place).open(O_WRONLY | O_CREAT | O_EXCL, (place.mode & ACCESSPERMS) | S_IRUSR);
}

FileDescriptor FileUnpacker::Cursor::reopen(const Place& place) {
  if ((place.mode & S_IWUSR) != 0) {
    return locate(place).open(O_WRONLY);
  }
  remove(place);
  return create(place);
}

void FileUnpacker::Cursor::remove(const Place& place) {
  const EntryAt entry = locate(place);
  check_call(unlinkat(entry.folder, entry.name.c_str(), 0), "cannot remove " + entry.name);
}

std::optional<std::string> FileUnpacker::attempt(const std::function<void()>& work) const {
  DeferredSignals::throw_if_pending();
  try {
    work();
    return std::nullopt;
  } catch (const std::system_error& error) {
    const bool is_left_out = misfit_ == Misfit::kIsLeftOut && is_lack_of_room(error);
    return is_left_out || std::ranges::count(kErrorsOfAnEntry, error.code().value()) > 0 ? error.code().message()
                                                                                         : throw;
  } catch (const std::runtime_error& loss) {
    DeferredSignals::throw_if_pending();
    return loss.what();
  }
}

void FileUnpacker::add_contents(const LeftFile& file, uint64_t offset, ByteView bytes) {
  if (!failure_) {
    failure_ = attempt([&] {
      if (!file_) {
        file_ = cursor_.create({file.guest, file.path, file.mode});
      }
      file_.seek(offset);
      file_.write_all(bytes);
    });
  }
}

void FileUnpacker::add(const LeftFile& file) {
  const Place place{file.guest, file.path, file.mode, file.number};
  if (file.contents == LeftFile::Contents::kAsEarlier && !large_.contains(file.id)) {
    require(why_lost_.contains(file.id), "a file refers to contents that are not there");
    failure_ = why_lost_.at(file.id);
  }
  if (!failure_) {
    failure_ = attempt([&] {
      const EntryAt entry = cursor_.locate(place);
      if (S_ISDIR(file.mode)) {
        check_call(mkdirat(entry.folder, entry.name.c_str(), (file.mode & ACCESSPERMS) | S_IRWXU),
                   "cannot make " + entry.name);
      } else if (S_ISLNK(file.mode)) {
        check_call(symlinkat(file.link_target.c_str(), entry.folder, entry.name.c_str()), "cannot make " + entry.name);
      } else if (S_ISREG(file.mode)) {
        add_regular(file, place);
      }
    });
  }
  const bool was_made = static_cast<bool>(std::exchange(file_, {}));
  if (const auto why = std::exchange(failure_, std::nullopt)) {
    missing_.push_back({file.guest, file.path, *why});
    why_lost_[file.id] = *why;
    // Part of a file would pass for the whole.
    was_made ? cursor_.remove(place) : void();
  }
}

void FileUnpacker::add_regular(const LeftFile& file, const Place& place) {
  // Even one that is filled later takes its name now, so that nothing else can.
  if (!file_) {
    file_ = cursor_.create(place);
  }
  const bool is_filled = file.contents == LeftFile::Contents::kInRecords;
  if (is_filled) {
    set_size(file_, large_.contains(file.id) ? 0 : file.id.size);
  }
  if (file.id.size > kLargestUnshared || file.contents == LeftFile::Contents::kAsEarlier) {
    large_.try_emplace(file.id, Namesakes{.is_filled = is_filled}).first->second.places.push_back(place);
  } else if (!is_filled) {
    small_.emplace_back(file.id, place);
  }
}

void FileUnpacker::give_up(Cursor& cursor, const Place& place, const std::string& why) {
  cursor.remove(place);
  const std::scoped_lock lock(mutex_);
  missing_.push_back({place.guest, place.path, why});
}

std::vector<FileUnpacker::Equals> FileUnpacker::sort_by_location(const ContentId& id,
                                                                 const std::vector<Place>& places) const {
  std::vector<Equals> groups;
  std::map<std::string, size_t> by_location;
  for (const Place& place : places) {
    const std::optional<std::string> location =
        place.number == 0 || places.size() == 1 ? "" : supply_.locate({place.guest, place.number, id});
    const size_t group = location ? by_location.try_emplace(*location, groups.size()).first->second : groups.size();
    (group == groups.size() ? groups.emplace_back() : groups[group]).push_back(place);
  }
  return groups;
}

void FileUnpacker::fill(Cursor& cursor, const ContentId& id, const Namesakes& namesakes) {
  std::vector<Equals> kinds;
  for (Equals& group : sort_by_location(id, namesakes.places)) {
    const Place& first = group.front();
    const auto failure = attempt([&] {
      if (!namesakes.is_filled) {
        supply_.copy({first.guest, first.number, id}, cursor.reopen(first));
      }
    });
    if (failure) {
      std::ranges::for_each(group, [&](const Place& place) { give_up(cursor, place, *failure); });
      continue;
    }
    const auto kind = std::ranges::find_if(kinds, [&](const Equals& earlier) {
      const FileDescriptor model = cursor.locate(earlier.front()).open(O_RDONLY);
      return have_same_bytes(model, cursor.locate(first).open(O_RDONLY), id.size);
    });
    if (kind == kinds.end()) {
      kinds.push_back(std::move(group));
    } else {
      cursor.remove(first);  // Its room may be needed for the next.
      cursor.create(first);
      kind->insert(kind->end(), group.begin(), group.end());
    }
  }
  for (const Equals& kind : kinds) {
    kind.size() > 1 ? make_copies(cursor, id, kind) : void();
  }
}

void FileUnpacker::fill_small(Cursor& cursor, const ContentId& id, const Place& place) {
  if (const auto failure = attempt([&] { supply_.copy({place.guest, place.number, id}, cursor.reopen(place)); })) {
    give_up(cursor, place, *failure);
  }
}

std::vector<FileUnpacker::Missing> FileUnpacker::finish() {
  constexpr uint64_t kBytesInABatch = 8 << 20;
  struct Job {
    const ContentId* id;
    const Place* place;
    const Namesakes* namesakes = nullptr;
    FileSupply::Position position;
  };
  std::vector<Job> jobs;
  for (const auto& [id, namesakes] : large_) {
    jobs.push_back({&id, &namesakes.places.front(), &namesakes});
  }
  for (const auto& [id, place] : small_) {
    jobs.push_back({&id, &place});
  }
  // The supply finds files quickest in the order in which they were listed.
  std::ranges::sort(jobs, {},
                    [](const Job& job) { return std::tie(job.place->guest, job.place->number, job.place->path); });
  for (Job& job : jobs) {
    if (job.namesakes == nullptr || !job.namesakes->is_filled) {
      DeferredSignals::throw_if_pending();
      job.position = supply_.position_of({job.place->guest, job.place->number, *job.id});
    }
  }
  // One thread takes several in turn that are neighbours on the hosts.
  std::ranges::stable_sort(jobs, {}, &Job::position);
  std::vector<size_t> ends{0};
  for (uint64_t bytes = 0, count = 0; const Job& job : jobs) {
    if (++count == jobs.size() || (bytes += std::max(job.id->size, kLargestUnshared)) >= kBytesInABatch) {
      ends.push_back(count);
      bytes = 0;
    }
  }
  // Side by side, each file might be left out for the room that the others' beginnings take.
  in_parallel(ends.size() - 1, misfit_ == Misfit::kIsLeftOut ? 1 : kFillingThreads, [&](size_t batch, size_t) {
    Cursor cursor(root_of_);
    for (const Job& job : std::span(jobs).subspan(ends[batch], ends[batch + 1] - ends[batch])) {
      job.namesakes != nullptr ? fill(cursor, *job.id, *job.namesakes) : fill_small(cursor, *job.id, *job.place);
    }
  });
  std::ranges::sort(missing_, {}, [](const Missing& each) { return std::tie(each.guest, each.path); });
  return std::move(missing_);
}

void FileUnpacker::make_copies(Cursor& cursor, const ContentId& id, const Equals& places) {
  const FileDescriptor original = cursor.locate(places.front()).open(O_RDONLY);
  const bool may_link = id.size > kMostCopiedBytes / (places.size() - 1);
  std::map<uint32_t, const Place*> whole_by_mode{{places.front().mode, &places.front()}};
  const auto make_copy = [&](const Place& place) {
    cursor.remove(place);
    FileDescriptor copy = cursor.create(place);
    // Where the file system has them, clones share their blocks until one is changed.
    if (ioctl(copy.get(), FICLONE, original.get()) == 0) {
      return;
    }
    if (const auto whole = whole_by_mode.find(place.mode); may_link && whole != whole_by_mode.end()) {
      cursor.remove(place);
      Cursor beside_whole(root_of_);
      const EntryAt from = beside_whole.locate(*whole->second);
      const EntryAt to = cursor.locate(place);
      if (linkat(from.folder, from.name.c_str(), to.folder, to.name.c_str(), 0) == 0) {
        struct stat status {};
        const FileDescriptor linked = to.open(O_RDONLY);
        check_call(fstat(linked.get(), &status), "cannot look at " + to.name);
        check_call(fchmod(linked.get(), status.st_mode & ACCESSPERMS & ~kWriteBits), "cannot protect " + to.name);
        return;
      }
      copy = cursor.create(place);
    }
    for_each_data(original, id.size, [&](uint64_t offset, ByteView bytes) {
      copy.seek(offset);
      copy.write_all(bytes);
    });
    set_size(copy, id.size);
    whole_by_mode[place.mode] = &place;
  };
  for (const Place& place : std::span(places).subspan(1)) {
    if (const auto failure = attempt([&] { make_copy(place); })) {
      give_up(cursor, place, *failure);
    }
  }
}

}  // namespace simclock::records
