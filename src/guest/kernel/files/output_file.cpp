#include "guest/kernel/files/output_file.h"

#include <array>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/storage/host_io.h"

namespace simclock::kernel {

Result<size_t> OutputFile::write(Thread& thread, UserBuffer& buffer) {
  std::array<uint8_t, kChunkBytes> chunk;
  size_t done = 0;
  while (buffer.remaining() > 0) {
    const auto bytes = std::span(chunk).first(std::min(chunk.size(), buffer.remaining()));
    if (!buffer.copy_in(bytes)) {
      return done > 0 ? Result<size_t>(done) : Errno{EFAULT};
    }
    thread.kernel().write_output(stream_, bytes);
    done += bytes.size();
  }
  return done;
}

Result<std::shared_ptr<File>> OutputFile::reopen(int flags) {
  return std::make_shared<OutputFile>(stream_, inode_, owner_, flags);
}

}  // namespace simclock::kernel
