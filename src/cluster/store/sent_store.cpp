#include "cluster/store/sent_store.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/disk_reserve.h"
#include "base/disk_wait.h"
#include "base/error.h"
#include "base/on_exit.h"
#include "base/parallel.h"
#include "cluster/store/disk.h"
#include "cluster/store/parity.h"
#include "guest/sent_file.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

constexpr size_t kSyncsAtOnce = 16;
constexpr uint64_t kBytesBetweenFlushes = 8 << 20;
constexpr uint64_t kBytesBetweenSeeks = 1 << 20;
// Other runs' records need the last of the disk.
constexpr uint64_t kLeastFreeBytes = 2 * kBytesBetweenFlushes;

// Writes a file and its sums, which lie far apart, and its parity.
class Intake {
 public:
  Intake(const fs::path& run_folder, const fs::path& path, const std::string& parity, const ContentId& id)
      : id_(id),
        file_(FileDescriptor::open(path, O_WRONLY | O_CREAT | O_EXCL)),
        run_folder_(run_folder),
        parity_name_(parity),
        parity_(std::in_place, run_folder, parity) {
    fs::resize_file(path, guest::kept_size_of(id));
  }

  void add(uint64_t offset, ByteView bytes) {
    is_orderly_ = is_orderly_ && offset >= end_ && offset <= id_.size && bytes.size() <= id_.size - offset;
    if (!is_orderly_) {
      return;
    }
    file_.seek(offset);
    file_.write_all(bytes);
    summer_.add(offset, bytes);
    end_ = offset + bytes.size();
    received_ += bytes.size();
    if (parity_) {
      parity_->skip_to(offset);
      parity_->add(bytes);
    }
    // The last sync then has little to wait for, and other files keep their place in the page cache.
    if (end_ - flushed_ >= kBytesBetweenFlushes) {
      write_sums();
      // Linux reports a failed write once, so the last sync would not.
      check_call(sync_file_range(file_.get(), 0, static_cast<off_t>(end_),
                                 SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE),
                 "cannot write");
      flushed_ = end_;
      drop_parity_if_cramped();
      if (disk_space(run_folder_).free_bytes < kLeastFreeBytes) {
        throw std::system_error(ENOSPC, std::generic_category());
      }
    }
  }

  bool finish() {
    const bool is_whole = summer_.finish(id_.size) == id_ && is_orderly_;
    write_sums();
    if (parity_) {
      parity_->skip_to(id_.size);
      parity_->flush();
    }
    drop_parity_if_cramped();
    return is_whole;
  }

 private:
  // Every host has the file, so its parity must not be what keeps a run from fitting.
  void drop_parity_if_cramped() {
    if (parity_ && !has_room(RoomFor::kSpare, run_folder_, received_)) {
      parity_.reset();
      fs::remove(run_folder_ / parity_name_);
    }
  }

  void add_sum(uint64_t block, uint64_t sum) {
    if (block != first_block_ + sums_.size() / sizeof sum) {
      write_sums();
      first_block_ = block;
    }
    append(sums_, bytes_of(sum));
  }

  void write_sums() {
    file_.seek(guest::sums_offset_in(id_) + first_block_ * sizeof(uint64_t));
    file_.write_all(sums_);
    first_block_ += sums_.size() / sizeof(uint64_t);
    sums_.clear();
  }

  ContentId id_;
  FileDescriptor file_;
  fs::path run_folder_;
  std::string parity_name_;
  std::optional<ParityWriter> parity_;
  uint64_t received_ = 0;
  ContentSummer summer_{[this](uint64_t block, uint64_t sum) { add_sum(block, sum); }};
  uint64_t end_ = 0;
  uint64_t flushed_ = 0;
  uint64_t first_block_ = 0;
  Bytes sums_;
  bool is_orderly_ = true;
};

// Leaves out holes, of which a file may have terabytes.
bool read_data(const fs::path& path, uint64_t from, uint64_t end, const OnData& on_data) {
  std::optional<DiskWait> waiting(path);
  const auto file = FileDescriptor::open(path, O_RDONLY);
  for (uint64_t at = from; at < end;) {
    waiting.emplace(path);
    const off_t data = lseek(file.get(), static_cast<off_t>(at), SEEK_DATA);
    if (data < 0 && errno == ENXIO) {
      break;
    }
    waiting.reset();
    at = std::min<uint64_t>(data < 0 ? at : data, end);
    if (!read_copy(path, at, std::min(end - at, kBytesBetweenSeeks),
                   [&](ByteView chunk) { on_data(std::exchange(at, at + chunk.size()) - from, chunk); })) {
      return false;
    }
  }
  return true;
}

}  // namespace

std::string sent_file_name(const ContentId& id) { return fs::path(kSentFolder) / id.name(); }

TwinCheck::TwinCheck(const StrongIds& strong_ids, const ContentId& id)
    : expected_(strong_ids.contains(id) ? strong_ids.at(id) : ""), size_(id.size) {}

bool SentStore::seems_to_hold(const ContentId& id) const {
  const auto stamp = stamp_of(path_of(id));
  return stamp && stamp->size == guest::kept_size_of(id);
}

bool SentStore::holds(const ContentId& id) const {
  if (trusted_.contains(id)) {
    return seems_to_hold(id);
  }
  return checked_.contains(id) || (read_and_check(id, [](uint64_t, ByteView) {}) && checked_.insert(id).second);
}

bool SentStore::reread(const ContentId& id) const {
  return read_and_renew_parity(run_folder_, sent_file_name(id), id.size,
                               [&](const OnData& on_data) { return read_and_check(id, on_data); });
}

bool SentStore::read_and_check(const ContentId& id, const OnData& on_data) const {
  ContentSummer summer;
  const auto add_bytes = [&](uint64_t offset, ByteView bytes) {
    summer.add(offset, bytes);
    // Padding lies between the file and its sums.
    if (offset < id.size) {
      on_data(offset, bytes.first(std::min<uint64_t>(bytes.size(), id.size - offset)));
    }
    on_progress_();
  };
  const auto add_sums = [&](uint64_t offset, ByteView sums) {
    for (size_t at = 0; at + sizeof(uint64_t) <= sums.size(); at += sizeof(uint64_t)) {
      summer.add_sum((offset + at) / sizeof(uint64_t), load<uint64_t>(sums.data() + at));
    }
  };
  const uint64_t sums_offset = guest::sums_offset_in(id);
  return seems_to_hold(id) && read_data(path_of(id), 0, sums_offset, add_bytes) && summer.finish(id.size) == id &&
         read_data(path_of(id), sums_offset, guest::kept_size_of(id), add_sums) && summer.finish(id.size) == id;
}

std::vector<ContentId> SentStore::lacking(std::vector<ContentId> wanted) const {
  std::erase_if(wanted, [this](const ContentId& id) { return holds(id); });
  return wanted;
}

void SentStore::borrow(const std::vector<ContentId>& wanted, const StrongIds& strong_ids, const fs::path& runs_folder,
                       const std::function<StrongIds(const fs::path&)>& strong_ids_of) const {
  std::vector<ContentId> missing = lacking(wanted);
  std::error_code error;
  for (fs::directory_iterator run(runs_folder, error); !error && !missing.empty() && run != fs::directory_iterator();
       run.increment(error)) {
    SentStore other(run->path(), on_progress_);
    other.trust(trusted_);
    std::optional<StrongIds> theirs;
    const auto has_the_same = [&](const ContentId& id) {
      if (!theirs) {
        theirs = strong_ids_of(run->path());
      }
      if (theirs->contains(id) && strong_ids.contains(id)) {
        return theirs->at(id) == strong_ids.at(id) && other.holds(id);
      }
      TwinCheck check(strong_ids, id);
      return other.read_and_check(id, std::bind_front(&TwinCheck::add, &check)) && check.passes();
    };
    std::erase_if(missing, [&](const ContentId& id) {
      try {
        return run->path() != run_folder_ && other.seems_to_hold(id) && has_the_same(id) && link_from(other, id) &&
               checked_.insert(id).second;
      } catch (const std::system_error&) {
        return false;  // That run is being removed.
      }
    });
  }
}

bool SentStore::link_from(const SentStore& other, const ContentId& id) const try {
  const DiskWait waiting(path_of(id));
  fs::create_directory(run_folder_ / kSentFolder);
  fs::remove(path_of(id));
  fs::create_hard_link(other.path_of(id), path_of(id));
  const std::string parity = parity_name(sent_file_name(id));
  make_folders_for(run_folder_, parity);
  // That run may have none, and one that is here is of the same bytes.
  std::error_code ignored;
  fs::create_hard_link(other.run_folder_ / parity, run_folder_ / parity, ignored);
  return true;
} catch (const std::system_error&) {
  return false;
}

void SentStore::receive(const ContentId& id, const StrongIds& strong_ids,
                        const std::function<void(const OnData&)>& source) const {
  // A coordinator that has been replaced may still be sending. Then one of the two is asked to send again.
  const fs::path part = path_of(id) += ".part";
  fs::create_directory(part.parent_path());
  const std::string parity = parity_name(sent_file_name(id));
  const std::string new_parity = parity + ".part";
  const auto remove_parts = [&] {
    unlink(part.c_str());
    unlink((run_folder_ / new_parity).c_str());
  };
  remove_parts();
  const OnExit tidy(remove_parts);
  Intake intake(run_folder_, part, new_parity, id);
  const auto made = stamp_of(part);
  TwinCheck check(strong_ids, id);
  source([&](uint64_t offset, ByteView bytes) {
    intake.add(offset, bytes);
    check.add(offset, bytes);
  });
  if (intake.finish() && check.passes() && made && stamp_of(part).value_or(FileStamp{}).inode == made->inode) {
    // It may have been mended from the one that it replaces, which may be the last.
    if (stamp_of(path_of(id))) {
      sync_or_forget(part);
    }
    fs::rename(part, path_of(id));
    std::error_code ignored;
    fs::rename(run_folder_ / new_parity, run_folder_ / parity, ignored);
    checked_.insert(id);
  }
}

void SentStore::sync(const std::vector<ContentId>& ids) const {
  if (!ids.empty()) {
    in_parallel(ids.size(), kSyncsAtOnce, [&](size_t item, size_t) { sync_or_forget(path_of(ids[item])); });
    sync_path(run_folder_ / kSentFolder);
    sync_path(run_folder_);
  }
}

}  // namespace simclock::cluster
