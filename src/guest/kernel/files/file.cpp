#include "guest/kernel/files/file.h"

#include "guest/kernel/files/signal_owner.h"

namespace simclock::kernel {

File::File(int flags) : status_flags(flags) {}

File::~File() { waiters.notify(kFileGone); }

}  // namespace simclock::kernel
