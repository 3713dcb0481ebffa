#include "guest/kernel/stacks/wait_names.h"

#include <sys/syscall.h>

#include <algorithm>
#include <initializer_list>

#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/net/inet/inet_socket.h"

namespace simclock::kernel {
namespace {

bool is_in(const Thread& thread, std::initializer_list<uint64_t> calls) {
  return std::ranges::count(calls, thread.context.registers.rax) > 0;
}

std::string kind_of_file(Thread& thread) {
  File* file = thread.call.file ? thread.call.file.get()
                                : thread.descriptors().find(static_cast<int>(thread.context.registers.rdi));
  if (file != nullptr && file->as_socket() != nullptr) {
    return dynamic_cast<InetSocket*>(file) != nullptr ? "network" : "local socket";
  }
  return file != nullptr && file->link_text().starts_with("pipe:") ? "pipe" : "descriptor";
}

}  // namespace

std::string cause_of_wait(Thread& thread) {
  if (thread.state_letter() == 'T') {
    return "stopped";
  }
  if (thread.state_letter() == 'D') {
    return thread.call.awaits_child ? "child" : "disk";
  }
  if (thread.step != Step::kCall) {
    return "other";
  }
  if (is_in(thread, {SYS_futex, SYS_futex_waitv, SYS_flock, SYS_fcntl, SYS_semop, SYS_semtimedop})) {
    return "lock or condition";
  }
  if (is_in(thread, {SYS_write, SYS_writev, SYS_sendto, SYS_sendmsg, SYS_sendmmsg, SYS_sendfile})) {
    return kind_of_file(thread) + ", room to send";
  }
  if (is_in(thread, {SYS_read, SYS_readv, SYS_recvfrom, SYS_recvmsg, SYS_recvmmsg})) {
    return kind_of_file(thread) + ", data";
  }
  if (is_in(thread, {SYS_connect, SYS_accept, SYS_accept4})) {
    return kind_of_file(thread) + ", connection";
  }
  if (is_in(thread, {SYS_epoll_wait, SYS_epoll_pwait, SYS_epoll_pwait2, SYS_poll, SYS_ppoll, SYS_select, SYS_pselect6,
                     SYS_io_uring_enter})) {
    return "events";
  }
  return is_in(thread, {SYS_io_getevents, SYS_io_pgetevents})                 ? "disk"
         : is_in(thread, {SYS_nanosleep, SYS_clock_nanosleep})                ? "sleep"
         : is_in(thread, {SYS_wait4, SYS_waitid})                             ? "child"
         : is_in(thread, {SYS_pause, SYS_rt_sigsuspend, SYS_rt_sigtimedwait}) ? "signal"
                                                                              : "other";
}

}  // namespace simclock::kernel
