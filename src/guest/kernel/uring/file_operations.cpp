// Requests that open, close, name and sync files.

#include <sys/syscall.h>

#include "guest/kernel/files/calls/calls.h"
#include "guest/kernel/files/calls/disk_wait.h"
#include "guest/kernel/uring/operations.h"
#include "guest/kernel/uring/ring.h"

namespace simclock::kernel {
namespace {

using Entry = const io_uring_sqe&;

uint64_t fd_of(Entry entry) { return static_cast<uint64_t>(entry.fd); }

Status keep_path(RingRequest& request, __u64& address) {
  const std::string path = TRY(read_path({address}));
  address = TRY(request.keep(as_view(std::string_view(path.c_str(), path.size() + 1))));
  return {};
}

Status keep_one_path(Thread&, RingRequest& request) {
  return request.has_flag(IOSQE_FIXED_FILE) ? Errno{EBADF} : keep_path(request, request.entry.addr);
}

Status keep_two_paths(Thread& thread, RingRequest& request) {
  TRY(keep_one_path(thread, request));
  return keep_path(request, request.entry.addr2);
}

Status keep_path_to_open(Thread& thread, RingRequest& request) {
  TRY(check_flags_of_new_file(request, request.entry.open_flags));
  return keep_one_path(thread, request);
}

Status check_socket(Thread&, RingRequest& request) { return check_flags_of_new_file(request, request.entry.off); }

Status keep_path_and_how(Thread& thread, RingRequest& request) {
  TRY(check_flags_of_new_file(request, TRY(UserPtr<uint64_t>{request.entry.addr2}.read())));
  request.entry.addr2 = TRY(request.keep(request.entry.addr2, request.entry.len));
  return keep_one_path(thread, request);
}

Status keep_epoll_event(Thread&, RingRequest& request) {
  if (request.entry.len != EPOLL_CTL_DEL) {
    request.entry.addr = TRY(request.keep(request.entry.addr, sizeof(epoll_event)));
  }
  return {};
}

template <int kCall, SyscallArguments (*kArguments)(Entry)>
SyscallResult call(Thread& thread, RingRequest& request) {
  return make_call(thread, kCall, kArguments(request.entry));
}

// Linux opens with O_NONBLOCK unless it hands the request to a worker, so a FIFO's other end is not waited for.
SyscallResult open_path(Thread& thread, RingRequest& request) {
  Entry entry = request.entry;
  const UserPtr<uint64_t> how{entry.opcode == IORING_OP_OPENAT2 ? entry.addr2 : 0};
  const uint64_t asked = how ? TRY(how.read()) : entry.open_flags;
  const bool has_worker = request.has_flag(IOSQE_ASYNC) || (asked & (O_CREAT | O_TRUNC)) != 0;
  const uint64_t flags = has_worker || (asked & O_PATH) != 0 ? asked : asked | O_NONBLOCK;
  TRY(how.write_if_set(flags));
  const SyscallResult result = make_call(thread, how ? SYS_openat2 : SYS_openat,
                                         {fd_of(entry), entry.addr, how ? how.address : flags, entry.len});
  if (flags != asked && !result.blocked() && result.value() >= 0) {
    File* file =
        request.opened_file ? request.opened_file.get() : thread.descriptors().find(static_cast<int>(result.value()));
    file->status_flags &= ~O_NONBLOCK;
  }
  return place_new_file(request, result);
}

SyscallResult make_socket(Thread& thread, RingRequest& request) {
  Entry entry = request.entry;
  return place_new_file(request, make_call(thread, SYS_socket, {fd_of(entry), entry.off, entry.len}));
}

SyscallArguments to_stat(Entry entry) { return {fd_of(entry), entry.addr, entry.statx_flags, entry.len, entry.addr2}; }
SyscallArguments to_sync_range(Entry entry) { return {fd_of(entry), entry.off, entry.len, entry.sync_range_flags}; }
SyscallArguments to_allocate(Entry entry) { return {fd_of(entry), entry.len, entry.off, entry.addr}; }
SyscallArguments to_advise_file(Entry entry) { return {fd_of(entry), entry.off, entry.len, entry.fadvise_advice}; }
SyscallArguments to_advise_memory(Entry entry) { return {entry.addr, entry.len, entry.fadvise_advice}; }
SyscallArguments to_move(Entry entry) { return {fd_of(entry), entry.addr, entry.len, entry.addr2, entry.rename_flags}; }
SyscallArguments to_unlink(Entry entry) { return {fd_of(entry), entry.addr, entry.unlink_flags}; }
SyscallArguments to_make_folder(Entry entry) { return {fd_of(entry), entry.addr, entry.len}; }
SyscallArguments to_make_symlink(Entry entry) { return {entry.addr, fd_of(entry), entry.addr2}; }
SyscallArguments to_control_epoll(Entry entry) { return {fd_of(entry), entry.len, entry.off, entry.addr}; }
SyscallArguments to_shut_down(Entry entry) { return {fd_of(entry), entry.len}; }

SyscallResult sync(Thread& thread, RingRequest& request) {
  constexpr uint64_t kLast = RegularFile::kLargestSize - 1;
  Entry entry = request.entry;
  TRY(check_flags(entry.fsync_flags, IORING_FSYNC_DATASYNC));
  const bool only_data = entry.fsync_flags != 0;
  charge_as_call(thread, only_data ? SYS_fdatasync : SYS_fsync);
  // Linux takes the sum for the last byte, and not for the end.
  const uint64_t sum = entry.off + entry.len;
  const uint64_t first = std::min<uint64_t>(entry.off, kLast), last = sum == 0 ? kLast : std::clamp(sum, first, kLast);
  const Pages pages = Pages::touched_by(first, last + 1 - first);
  return sync_file(thread, entry.fd, only_data ? GuestDiskWait::Synced::kData : GuestDiskWait::Synced::kAll,
                   pages.first * Pages::kBytesEach, pages.count() * Pages::kBytesEach);
}

SyscallResult close(Thread& thread, RingRequest& request) {
  Entry entry = request.entry;
  if (request.has_flag(IOSQE_FIXED_FILE)) {
    return Errno{EBADF};
  }
  if (entry.file_index != 0) {
    return entry.fd != 0 ? Errno{EINVAL} : request.ring.files.close(entry.file_index);
  }
  const bool is_ring = !thread.call.retried && dynamic_cast<Ring*>(thread.descriptors().find(entry.fd)) != nullptr;
  return is_ring ? Errno{EBADF} : make_call(thread, SYS_close, {fd_of(entry)});
}

}  // namespace

void add_file_operations(Operations& table) {
  constexpr uint8_t kInWorker = Operation::kTakesWorker;
  constexpr uint8_t kOnFileInWorker = Operation::kNeedsFile | kInWorker;
  table[IORING_OP_OPENAT] = {open_path, keep_path_to_open, Operation::kOpensFile};
  table[IORING_OP_OPENAT2] = {open_path, keep_path_and_how, Operation::kOpensFile};
  table[IORING_OP_SOCKET] = {make_socket, check_socket, Operation::kOpensFile};
  table[IORING_OP_CLOSE] = {close};
  table[IORING_OP_SHUTDOWN] = {call<SYS_shutdown, to_shut_down>, nullptr, kOnFileInWorker};
  table[IORING_OP_FSYNC] = {sync, nullptr, kOnFileInWorker};
  table[IORING_OP_SYNC_FILE_RANGE] = {call<SYS_sync_file_range, to_sync_range>, nullptr, kOnFileInWorker};
  table[IORING_OP_FALLOCATE] = {call<SYS_fallocate, to_allocate>, nullptr, kOnFileInWorker};
  table[IORING_OP_FADVISE] = {call<SYS_fadvise64, to_advise_file>, nullptr, kOnFileInWorker};
  table[IORING_OP_MADVISE] = {call<SYS_madvise, to_advise_memory>, nullptr, kInWorker};
  table[IORING_OP_STATX] = {call<SYS_statx, to_stat>, keep_one_path, kInWorker};
  table[IORING_OP_RENAMEAT] = {call<SYS_renameat2, to_move>, keep_two_paths, kInWorker};
  table[IORING_OP_LINKAT] = {call<SYS_linkat, to_move>, keep_two_paths, kInWorker};
  table[IORING_OP_SYMLINKAT] = {call<SYS_symlinkat, to_make_symlink>, keep_two_paths, kInWorker};
  table[IORING_OP_UNLINKAT] = {call<SYS_unlinkat, to_unlink>, keep_one_path, kInWorker};
  table[IORING_OP_MKDIRAT] = {call<SYS_mkdirat, to_make_folder>, keep_one_path, kInWorker};
  table[IORING_OP_EPOLL_CTL] = {call<SYS_epoll_ctl, to_control_epoll>, keep_epoll_event};
}

}  // namespace simclock::kernel
