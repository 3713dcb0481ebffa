#include "guest/kernel/files/tree/open_regular_file.h"

#include <linux/fs.h>
#include <signal.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include "guest/kernel/core/process.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/tree/volume.h"

namespace simclock::kernel {

Status check_size_limit(Thread& thread, uint64_t size) {
  if (size > thread.process().limits[RLIMIT_FSIZE].rlim_cur) {
    thread.raise(SIGXFSZ);
    return Errno{EFBIG};
  }
  return {};
}

OpenRegularFile::~OpenRegularFile() {
  if (OrderedData* data = static_cast<RegularFile&>(*backing_node()).ordered_data()) {
    data->note_close();
  }
}

Status OpenRegularFile::check_alignment(const UserBuffer& buffer, uint64_t offset) {
  const bool direct = is_direct() && file().is_on_disk();
  if (direct && (offset % kSectorBytes != 0 || !buffer.aligned_to(kSectorBytes))) {
    return Errno{EINVAL};
  }
  return {};
}

Result<size_t> OpenRegularFile::write(Thread& thread, UserBuffer& buffer) {
  const uint64_t before = position_;
  const size_t written = TRY(SeekableFile::write(thread, buffer));
  if (appends() && written > 0) {
    position_ = file().size();
  }
  writes.moved_by += position_ - before;
  return written;
}

Result<size_t> OpenRegularFile::read_at(Thread& /*thread*/, UserBuffer& buffer, uint64_t offset) {
  if (offset < file().size()) {
    TRY(check_alignment(buffer, offset));
  }
  if (is_direct() && file().pages() != nullptr) {
    file().pages()->drop_failed(offset, buffer.remaining());
  }
  return file().read(offset, buffer);
}

Result<size_t> OpenRegularFile::write_at(Thread& thread, UserBuffer& buffer, uint64_t offset) {
  if (buffer.remaining() == 0) {
    return 0;
  }
  if (appends()) {
    offset = file().size();  // Linux does so for pwrite too.
  }
  TRY(check_alignment(buffer, offset));
  if (file().type() == S_IFREG) {
    TRY(check_size_limit(thread, offset + 1));
    buffer.limit(thread.process().limits[RLIMIT_FSIZE].rlim_cur - offset);
  }
  buffer.limit(file().room_for(offset, buffer.remaining()));
  if (buffer.remaining() == 0) {
    return Errno{ENOSPC};
  }
  file().hold_caller_for_lock(/*is_sole=*/!is_direct());
  file().drop_set_id_bits(thread.process().credentials);
  if (file().pages() != nullptr && !ask_disk(*file().pages(), buffer, offset)) {
    // The call fails once it has waited for the disk's answer.
    const size_t count = buffer.remaining();
    buffer.skip(count);
    return count;
  }
  const uint64_t old_end = machine::page_ceil(std::max(file().size(), machine::page_floor(offset)));
  if (!is_direct()) {
    file().before_cached_change(offset, buffer.remaining());
  } else if (file().pages() != nullptr) {
    file().loans().end(Pages::touched_by(offset, buffer.remaining()));
  }
  const uint64_t old_size = file().size();
  const size_t written = TRY(file().write(offset, buffer));
  if (offset > old_size && !is_direct()) {
    file().note_zeroing_at(old_size);
  }
  const uint64_t added = machine::page_ceil(file().size()) - old_end;
  thread.kernel().charge(&scenario::Profile::file_page, added / machine::kPageSize);
  if (FilePages* pages = file().pages()) {
    note_write(*pages, offset, written);
  }
  return written;
}

bool OpenRegularFile::ask_disk(const FilePages& pages, UserBuffer& buffer, uint64_t offset) {
  bool& is_doomed = writes.work.is_doomed;
  if (is_doomed) {
    return false;
  }
  if (is_direct()) {
    pages.drop_failed(offset, buffer.remaining());
    is_doomed = pages.disk().will_fail_direct_write(buffer.remaining());
  } else if (const uint64_t writable = pages.fetch_edges(offset, buffer.remaining(), writes.work); writable > 0) {
    buffer.limit(writable);
    file().lock_until(/*is_sole=*/true, writes.work.answered);
  } else {
    is_doomed = true;
  }
  return !is_doomed;
}

void OpenRegularFile::note_write(FilePages& pages, uint64_t offset, size_t count) {
  OrderedData& data = *file().ordered_data();
  data.before_data(offset, count, is_direct());
  if (is_direct()) {
    pages.note_direct_write(offset, count, writes.work);
    data.note_direct_write(offset, count);
    count_io(file().volume().kernel(), kBytesToDisk, count);
  } else {
    pages.note_write(offset, count, writes.work);
  }
  const Pages written = pages.touched_by(offset, count);
  Pages& all = writes.work.to_write;
  all = {all.empty() ? written.first : all.first, written.end};
}

DiskWork OpenRegularFile::take_work_of_writes(bool syncs) {
  DiskWork work = std::exchange(writes.work, {});
  work.disk = file().drive().disk().number();
  work.flush = syncs && !work.to_write.empty();
  work.to_write = syncs ? work.to_write : Pages{};
  return work;
}

std::pair<uint64_t, uint64_t> OpenRegularFile::span_of_read(int64_t offset, size_t count) {
  const uint64_t start = std::min(offset == kAtPosition ? position_ : offset, file().size());
  return {start, std::min(count, file().size() - start)};
}

DiskWork OpenRegularFile::begin_cached_read(int64_t offset, size_t count) {
  const auto [start, length] = span_of_read(offset, count);
  const FilePages* pages = length > 0 ? file().pages_to_read() : nullptr;
  if (pages == nullptr) {
    return {};
  }
  DiskWork work{.to_read = pages->touched_by(start, length)};
  // Reading a page in several pieces is one use of it.
  const bool goes_on_in_page = std::exchange(end_of_last_read_, start + length) == start && start % kBlockBytes != 0;
  work.first_used = work.to_read.first + (goes_on_in_page ? 1 : 0);
  const Pages whole = pages->touched_by(0, file().size());
  Pages ahead = read_ahead.after(work.to_read, whole);
  if (ahead.empty()) {
    ahead = read_ahead.after_cached_run(work.to_read, whole, pages->disk().cache);
  }
  pages->disk().advance(work);
  pages->disk().start_reading(ahead);
  return work;
}

DiskWork OpenRegularFile::begin_read(int64_t offset, size_t count) {
  if (!is_direct()) {
    return begin_cached_read(offset, count);
  }
  const auto [start, length] = span_of_read(offset, count);
  file().hold_caller_for_lock(/*is_sole=*/false);
  const bool will_be_refused = (start | count) % kSectorBytes != 0;
  DiskWork work = will_be_refused ? DiskWork{} : file().pages()->direct_read(start, length);
  count_io(file().volume().kernel(), kBytesFromDisk, work.direct_bytes);
  return work;
}

Result<size_t> OpenRegularFile::cached_part_of(int64_t offset, size_t count) {
  const auto [start, length] = span_of_read(offset, count);
  const FilePages& pages = *file().pages();
  for (uint64_t at = start; at < start + length; at = machine::page_floor(at) + kBlockBytes) {
    if (const Pages page = pages.touched_by(at, 1);
        pages.disk().with_data.contains(page) && !pages.disk().has_in_memory(page)) {
      return at > start ? Result<size_t>(at - start) : Errno{EIO};
    }
  }
  return count;
}

Status OpenRegularFile::check_read_without_waiting(int64_t offset, UserBuffer& buffer) {
  if (is_direct()) {
    const auto [start, length] = span_of_read(offset, buffer.remaining());
    const FilePages& pages = *file().pages();
    const bool is_dirty = !pages.disk().cache.dirty().first_in(pages.touched_by(start, length)).empty();
    return is_dirty || pages.disk().is_solely_locked(pages.all()) ? Errno{EAGAIN} : Status{};
  }
  const DiskWork work = begin_cached_read(offset, buffer.remaining());
  if (work.has_transfers() || work.failed || work.answered > file().volume().kernel().now()) {
    const Result<size_t> cached = cached_part_of(offset, buffer.remaining());
    if (!cached) {
      return Errno{EAGAIN};
    }
    buffer.limit(*cached);
  }
  return {};
}

// ext4 lets through only an overwrite of pages that have their place, and that are not cached.
Status OpenRegularFile::check_write_without_waiting(int64_t offset, size_t count) {
  if (!is_direct()) {
    return Errno{EOPNOTSUPP};
  }
  const uint64_t start = appends() ? file().size() : offset == kAtPosition ? position_ : offset;
  const FilePages& pages = *file().pages();
  const Novelty novelty = pages.novelty_of(start, count);
  const bool changes_layout = start + count > file().size() || novelty == Novelty::kDataAndRoom ||
                              (novelty == Novelty::kData && (start | count) % kBlockBytes != 0);
  const bool would_wait = (changes_layout && file().type() == S_IFREG) || pages.disk().is_solely_locked(pages.all()) ||
                          pages.disk().cache.has_any_of(pages.touched_by(start, count));
  return would_wait ? Errno{EAGAIN} : Status{};
}

Result<int64_t> OpenRegularFile::seek(int64_t offset, int whence) {
  if ((whence != SEEK_DATA && whence != SEEK_HOLE) || static_cast<uint64_t>(offset) >= file().size()) {
    return SeekableFile::seek(offset, whence);
  }
  return whence == SEEK_DATA ? SeekableFile::seek(static_cast<int64_t>(file().next_data(offset)), SEEK_DATA)
                             : SeekableFile::seek(static_cast<int64_t>(file().next_hole(offset)), SEEK_SET);
}

SyscallResult OpenRegularFile::ioctl(Thread& thread, uint32_t request, uint64_t argument) {
  switch (request) {
    case FIONREAD:
      return UserPtr<int>{argument}.write(static_cast<int>(file().size() - position_));
    case FS_IOC_SETFLAGS:
      thread.kernel().warn("ioctl: the flags of chattr are not supported");
      [[fallthrough]];
    default:
      return Errno{ENOTTY};
  }
}

SyscallResult OpenRegularFile::fcntl(Thread& /*thread*/, int command, uint64_t argument) {
  if (file().is_on_disk() || (command != F_GET_SEALS && command != F_ADD_SEALS)) {
    return Errno{EINVAL};
  }
  if (command == F_GET_SEALS) {
    return file().seals;
  }
  return open_for_writing() ? file().add_seals(static_cast<int>(argument)) : Errno{EPERM};
}

Result<std::shared_ptr<machine::Mappable>> OpenRegularFile::mappable(int protection, bool shared) {
  const bool writes = shared && (protection & PROT_WRITE) != 0;
  if (!open_for_reading() || (writes && !open_for_writing())) {
    return Errno{EACCES};
  }
  if (writes && file().is_sealed_against_writes()) {
    return Errno{EPERM};
  }
  return file().map(shared && open_for_writing() && !file().is_sealed_against_writes(), writes, claim_);
}

}  // namespace simclock::kernel
