#include "guest/vm/input_log.h"

#include <fcntl.h>

#include "base/hash.h"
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
    : path_(std::move(file)), file_(FileDescriptor::open(path_, O_RDWR | O_CREAT | O_TRUNC)) {}

void InputLog::add(Instant due, ByteView packet) {
  append(unwritten_, bytes_of(EntryHeader{due, packet.size()}));
  append(unwritten_, packet);
  while (unwritten_.size() >= kBatchBytes) {
    const ByteView batch = ByteView(unwritten_).first(kBatchBytes);
    kernel::take_host_room(batch.size());
    file_.write_all(batch);
    sums_.push_back(hash64(batch));
    unwritten_.erase(unwritten_.begin(), unwritten_.begin() + kBatchBytes);
  }
}

void InputLog::save(ByteSink& image) {
  Bytes batch(kBatchBytes);
  for (size_t index = 0; index < sums_.size(); ++index) {
    image.write_named(sums_[index], [&] {
      if (!kernel::read_exactly(file_.get(), index * kBatchBytes, batch) || hash64(batch) != sums_[index]) {
        kernel::end_worker("this host's disk has changed " + path_.native() + ", which holds a VM's packets");
      }
      image.write(batch);
    });
  }
  image.write(unwritten_);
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
