#include "guest/vm/input_log.h"

#include <fcntl.h>

#include "guest/kernel/files/storage/host_io.h"
#include "guest/kernel/files/storage/host_room.h"

namespace simclock::vm {
namespace {

constexpr size_t kBatchBytes = 65536;

struct EntryHeader {
  Instant due;
  uint64_t size = 0;  // Zero ends a saved log.
};

}  // namespace

InputLog::InputLog(std::filesystem::path file)
    : path_(std::move(file)), file_(FileDescriptor::open(path_, O_WRONLY | O_CREAT | O_TRUNC)) {
  XXH3_64bits_reset(&written_);
}

void InputLog::add(Instant due, ByteView packet) {
  append(unwritten_, bytes_of(EntryHeader{due, packet.size()}));
  append(unwritten_, packet);
  if (unwritten_.size() >= kBatchBytes) {
    flush();
  }
}

void InputLog::flush() {
  kernel::take_host_room(unwritten_.size());
  XXH3_64bits_update(&written_, unwritten_.data(), unwritten_.size());
  file_.write_all(unwritten_);
  unwritten_.clear();
}

void InputLog::save(ByteSink& image) {
  flush();
  const FileDescriptor file = FileDescriptor::open(path_, O_RDONLY);
  Bytes batch(kBatchBytes);
  XXH3_state_t found{};
  XXH3_64bits_reset(&found);
  while (const size_t size = file.read_fully(batch)) {
    XXH3_64bits_update(&found, batch.data(), size);
    image.write(ByteView(batch).first(size));
  }
  if (XXH3_64bits_digest(&found) != XXH3_64bits_digest(&written_)) {
    kernel::end_worker("this host's disk has changed " + path_.native() + ", which holds a VM's packets");
  }
  image.write(bytes_of(EntryHeader{}));
}

void InputLog::read(ByteSource& image, const std::function<void(Instant, ByteView)>& take) {
  Bytes packet;
  EntryHeader header;
  for (image.read(mutable_bytes_of(header)); header.size != 0; image.read(mutable_bytes_of(header))) {
    packet.resize(header.size);
    image.read(packet);
    take(header.due, packet);
  }
}

}  // namespace simclock::vm
