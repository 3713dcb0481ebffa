#include "guest/kernel/files/calls/source_wait.h"

#include <sys/mman.h>

#include <algorithm>

#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/files/terminal/terminal_file.h"
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/kernel/files/tree/volume.h"
#include "guest/kernel/net/socket/socket.h"
#include "guest/machine/address_space.h"

namespace simclock::kernel {
namespace {

using machine::Range;

constexpr size_t kPieceOfStream = 64 * machine::kKiB;
constexpr size_t kLargestWhole = Pages::kPerGroup * Pages::kBytesEach;

Range pages_around(Range range) { return {machine::page_floor(range.start), machine::page_ceil(range.end)}; }

const MappedReads* reads_of(const machine::Region& region) {
  return region.file && region.protection != PROT_NONE ? RegularFile::reads_of(*region.file) : nullptr;
}

bool has_type(File& file, uint32_t type) { return file.node() != nullptr && file.node()->type() == type; }

// Submits the reads for the next `count` bytes. It gives all of the buffer as readable unless one of them fails.
machine::Mappable::Fetched fetch(const machine::AddressSpace& memory, const UserBuffer& buffer, size_t count) {
  machine::Mappable::Fetched fetched;
  for (const Range part : buffer.ranges(count)) {
    for (const machine::Region& region : memory.regions().overlapping(pages_around(part))) {
      if (reads_of(region) == nullptr) {
        continue;
      }
      for (const Range run : memory.parts_from_file(region, region.range.within(pages_around(part)))) {
        const auto [bytes, at] = region.file->fetch(region.offsets_of(run).start, run.size());
        fetched.at = std::max(fetched.at, at);
        if (bytes < run.size()) {
          return {fetched.bytes + std::max(run.start + bytes, part.start) - part.start, fetched.at};
        }
      }
    }
    fetched.bytes += part.size();
  }
  return {buffer.remaining(), fetched.at};
}

}  // namespace

// A write that has begun to wait for its source is past this, even if a stop has since cost it its turn.
bool waits_for_turn(Thread& thread, const Node* node) {
  const auto* file = dynamic_cast<const RegularFile*>(node);
  const std::shared_ptr<WriteTurn> turn = file != nullptr ? file->write_turn.lock() : nullptr;
  if (!turn || awaits_source(thread)) {
    return false;
  }
  thread.wait_on(turn->next);
  return true;
}

bool has_cold_source(Thread& thread, File& file, const UserBuffer& buffer) {
  if (thread.kernel().files().volume().file_memory().mapped.count() == 0 || buffer.out_of_range()) {
    return false;
  }
  const bool ignores_bytes = has_type(file, S_IFCHR) && dynamic_cast<TerminalFile*>(&file) == nullptr;
  if (ignores_bytes) {
    return false;
  }
  for (const Range part : buffer.ranges(buffer.remaining())) {
    for (const machine::Region& region : thread.process().memory->regions().overlapping(pages_around(part))) {
      const MappedReads* reads = reads_of(region);
      const Range offsets = region.offsets_of(region.range.within(pages_around(part)));
      if (reads != nullptr &&
          !reads->pages().disk().is_at_hand(reads->pages().touched_by(offsets.start, offsets.size()))) {
        return true;
      }
    }
  }
  return false;
}

// A piece that has been waited for is not looked at again, so the call makes progress even if its pages have gone. Nor
// does the copy ask again for a page that has failed.
Result<size_t> take_cold_source(Thread& thread, File& file, UserBuffer& buffer,
                                const std::function<Result<size_t>(UserBuffer&)>& take) {
  CallState& call = thread.call;
  const bool is_regular = file.node() != nullptr && file.node()->is_regular_or_raw();
  const bool is_stream = file.as_socket() != nullptr ? file.as_socket()->is_stream() : !is_regular;
  for (size_t taken = 0;;) {
    UserBuffer piece = buffer;
    piece.limit(is_stream ? kPieceOfStream : is_regular ? kLargestWhole : SIZE_MAX);
    const size_t size = piece.remaining();
    if (!awaits_source(thread)) {
      const auto [readable, due] = fetch(*thread.process().memory, piece, std::min(size, kLargestWhole));
      call.readable_source = readable;
      call.source_due = due;
    }
    if (call.source_due > thread.kernel().now()) {
      return taken > 0 ? Result<size_t>(taken) : Errno{EAGAIN};
    }
    call.source_due = kNever;
    piece.spoil_after(call.readable_source);
    const Result<size_t> count = take(piece);
    if (!count) {
      return taken > 0 ? taken : count;
    }
    buffer.skip(*count);
    taken += *count;
    if (*count < size || buffer.remaining() == 0) {
      return taken;
    }
  }
}

}  // namespace simclock::kernel
