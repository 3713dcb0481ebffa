#include "guest/kernel/files/calls/calls.h"

#include "guest/kernel/syscall_groups.h"

namespace simclock::kernel {

void add_file_syscalls(SyscallTable& table) {
  add_async_io_calls(table);
  add_attribute_calls(table);
  add_copy_calls(table);
  add_descriptor_calls(table);
  add_extended_attribute_calls(table);
  add_handle_calls(table);
  add_inotify_calls(table);
  add_lock_calls(table);
  add_message_queue_calls(table);
  add_name_calls(table);
  add_open_calls(table);
  add_status_calls(table);
  add_storage_calls(table);
  add_transfer_calls(table);
}

}  // namespace simclock::kernel
