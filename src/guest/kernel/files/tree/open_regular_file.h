#pragma once

#include "guest/kernel/files/disk/read_ahead.h"
#include "guest/kernel/files/tree/node_file.h"
#include "guest/kernel/files/tree/position_turn.h"
#include "guest/kernel/files/tree/regular_file.h"

namespace simclock::kernel {

// What the writes of one call have left for it to wait for, or to take back.
struct UnsettledWrites {
  DiskWork work;
  uint64_t moved_by = 0;
};

class OpenRegularFile : public SeekableFile {
 public:
  // What O_DIRECT aligns to.
  static constexpr size_t kSectorBytes = 512;

  static constexpr int64_t kAtPosition = -1;

  OpenRegularFile(std::shared_ptr<Node> node, int flags, FileClaims::Claim claim = {})
      : SeekableFile(std::move(node), flags), claim_(std::move(claim)) {}
  ~OpenRegularFile() override;

  Result<size_t> write(Thread& thread, UserBuffer& buffer) override;
  Result<size_t> read_at(Thread& thread, UserBuffer& buffer, uint64_t offset) override;
  Result<size_t> write_at(Thread& thread, UserBuffer& buffer, uint64_t offset) override;
  Result<int64_t> seek(int64_t offset, int whence) override;
  SyscallResult ioctl(Thread& thread, uint32_t request, uint64_t argument) override;
  SyscallResult fcntl(Thread& thread, int command, uint64_t argument) override;
  Result<std::shared_ptr<machine::Mappable>> mappable(int protection, bool shared) override;

  RegularFile& file() { return static_cast<RegularFile&>(*node()); }

  // What to wait for before a read; its first part has been submitted. The second goes by O_DIRECT.
  DiskWork begin_cached_read(int64_t offset, size_t count);
  DiskWork begin_read(int64_t offset, size_t count);
  // How much of a read comes before the first page that the cache lacks. EIO if that is nothing.
  Result<size_t> cached_part_of(int64_t offset, size_t count);
  // For RWF_NOWAIT. The first may cut the buffer to what is cached. Like the second, it lets a direct transfer wait for
  // its own request, but for nothing else.
  Status check_read_without_waiting(int64_t offset, UserBuffer& buffer);
  Status check_write_without_waiting(int64_t offset, size_t count);
  // What to wait for after the writes since it was last asked.
  DiskWork take_work_of_writes(bool syncs);
  // What those writes did to the position. If they fail it goes back, unless a copy or a ring has gone on from there.
  struct Move {
    uint64_t from, to;
  };
  Move take_move() { return {position_ - std::exchange(writes.moved_by, 0), position_}; }
  void go_back(Move move) { position_ = position_ == move.to ? move.from : position_; }

  PositionTurns position_turns;  // Empty unless a call waits for the disk.
  UnsettledWrites writes;        // No call may leave any here while it waits.
  ReadAhead read_ahead;
  // Gives the offset and the length, within the file.
  std::pair<uint64_t, uint64_t> span_of_read(int64_t offset, size_t count);

 private:
  [[nodiscard]] bool is_direct() const { return (status_flags & O_DIRECT) != 0; }
  [[nodiscard]] bool appends() const { return (status_flags & O_APPEND) != 0 && backing_node()->type() == S_IFREG; }
  // Cuts the buffer to what the disk will let the write have. Gives false if that is nothing.
  bool ask_disk(const FilePages& pages, UserBuffer& buffer, uint64_t offset);
  void note_write(FilePages& pages, uint64_t offset, size_t count);
  Status check_alignment(const UserBuffer& buffer, uint64_t offset);

  FileClaims::Claim claim_;
  uint64_t end_of_last_read_ = 0;
};

// Holds a file of `size` bytes against RLIMIT_FSIZE, and raises SIGXFSZ if it is too large.
Status check_size_limit(Thread& thread, uint64_t size);

}  // namespace simclock::kernel
