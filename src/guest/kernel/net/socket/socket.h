#pragma once

#include <sys/socket.h>

#include <bit>
#include <cstdint>
#include <memory>

#include "guest/kernel/core/process.h"
#include "guest/kernel/files/file.h"
#include "guest/kernel/net/socket/control_messages.h"
#include "guest/kernel/net/socket/options.h"
#include "guest/kernel/net/socket/socket_address.h"
#include "guest/kernel/poll/events.h"

namespace simclock::kernel {

class Kernel;

// What goes with the bytes of a send or a receive. A pointer is null when the caller has no such part.
struct Outgoing {
  int flags = 0;
  const SocketAddress* destination = nullptr;
  const SendControls* controls = nullptr;
  bool has_begun = false;  // The call has sent part of it, and so will return a count and no error.
};

struct Incoming {
  int flags = 0;
  SocketAddress* source = nullptr;
  ControlWriter* controls = nullptr;
  bool can_wait = false;  // The call would block on EAGAIN, and its time, a signal or a stop has not come.
  int result_flags = 0;
  bool carried_files = false;      // That ends even a MSG_WAITALL receive.
  bool meets_urgent_mark = false;  // So does that.

  [[nodiscard]] bool has(int flag) const { return (flags & flag) != 0; }
};

struct SocketKind {
  uint8_t family;
  uint8_t type;
  uint8_t protocol;
};

// Unix sockets and datagram sockets add a band to the usual two events.
inline constexpr Events kWritableInAnyBand = kWritable | EPOLLWRBAND;

inline constexpr uint32_t kDefaultBufferBytes = 212992;  // net.core.rmem_default and wmem_default
inline constexpr uint32_t kMaxBacklog = 4096;            // net.core.somaxconn

// What Linux charges to a socket's buffer for a message: a rounded allocation, and the record that describes it.
constexpr size_t buffer_cost(size_t message_bytes) {
  constexpr size_t kHeadroom = 384, kRecord = 256, kLargestRounded = 16384;
  const size_t allocation = message_bytes + kHeadroom;
  return (allocation <= kLargestRounded ? std::bit_ceil(allocation) : allocation) + kRecord;
}

// Nothing here waits. A call that would fails with EAGAIN (connect also with EINPROGRESS or EALREADY), and `waiters` is
// notified when it is worth trying again.
class Socket : public File {
 public:
  virtual Status bind(Thread& thread, const SocketAddress& address) = 0;
  virtual Status connect(Thread& thread, const SocketAddress& address) = 0;
  virtual Status listen(Thread&, uint32_t /*backlog*/) { return Errno{EOPNOTSUPP}; }
  virtual Result<std::shared_ptr<Socket>> accept(SocketAddress& /*peer*/) { return Errno{EOPNOTSUPP}; }
  virtual Status shutdown(bool /*receiving*/, bool /*sending*/) { return Errno{EOPNOTSUPP}; }
  [[nodiscard]] virtual SocketAddress local_address() const = 0;
  [[nodiscard]] virtual Result<SocketAddress> peer_address() const = 0;

  virtual Result<size_t> send(Thread& thread, UserBuffer& buffer, const Outgoing& message) = 0;
  virtual Result<size_t> receive(UserBuffer& buffer, Incoming& message) = 0;

  // The pending errno or 0, which it clears.
  virtual int take_error() { return 0; }
  // Leaves one for the next call.
  virtual void keep_error(int /*code*/) {}

  // An override takes its own options and hands the rest on to these.
  virtual Status set_option(int level, int name, ByteView value);
  virtual Result<Bytes> get_option(int level, int name);

  Result<size_t> read(Thread& thread, UserBuffer& buffer) override;
  Result<size_t> write(Thread& thread, UserBuffer& buffer) override;
  Result<size_t> take_spliced(Thread& thread, UserBuffer& buffer, bool more) final;
  [[nodiscard]] Duration timeout(Events direction) const final;
  SyscallResult ioctl(Thread& thread, uint32_t request, uint64_t argument) override;
  Socket* as_socket() final { return this; }
  [[nodiscard]] InodeFacts inode_facts() const final { return {Mount::kSockets, inode_, S_IFSOCK | 0777, uid_, gid_}; }
  [[nodiscard]] bool can_signal() const final { return true; }
  int signal_reason(Events happened) final;
  [[nodiscard]] std::string link_text() const final { return "socket:[" + std::to_string(inode_) + "]"; }

  [[nodiscard]] bool can_wait(const Thread& thread, int flags) const;
  // Goes on receiving until it has `least` bytes, of which earlier attempts have brought `done`.
  Result<size_t> receive_at_least(size_t least, UserBuffer& buffer, Incoming& message, int64_t& done);
  // What a read that can wait goes on for. TCP holds its bytes back instead, as its poll does.
  [[nodiscard]] size_t least_to_read() const {
    return kind_.family == AF_UNIX && is_stream() ? options_[option::kReceiveLowWater] : 1;
  }
  [[nodiscard]] SocketKind kind() const { return kind_; }
  [[nodiscard]] bool is_stream() const { return kind_.type == SOCK_STREAM; }
  void raise_sigpipe(Thread& writer) const;
  [[nodiscard]] uint32_t inode() const { return inode_; }
  [[nodiscard]] uint32_t uid() const { return uid_; }
  void set_creator(const Credentials& creator) {
    uid_ = creator.file_uid;
    gid_ = creator.file_gid;
  }
  [[nodiscard]] const OptionStore& options() const { return options_; }
  [[nodiscard]] virtual bool is_listening() const { return false; }

 protected:
  Socket(Kernel& kernel, SocketKind kind);

  // FIONREAD and SIOCOUTQ.
  [[nodiscard]] virtual Result<size_t> unread_bytes() const = 0;
  [[nodiscard]] virtual size_t unsent_bytes() const { return 0; }
  // SIOCATMARK. A read that has bytes already goes no further.
  [[nodiscard]] virtual bool is_at_urgent_mark() const { return false; }
  // `which` is option::kSendBuffer or option::kReceiveBuffer.
  [[nodiscard]] virtual uint32_t buffer_size(const Option& which) const;
  [[nodiscard]] virtual bool has_option_level(int level) const = 0;

  // Hands over one whole message, and gives the result of the call.
  static Result<size_t> copy_message(ByteView contents, UserBuffer& buffer, Incoming& message);
  // SO_TIMESTAMP and SO_TIMESTAMPNS.
  void add_timestamp(Duration realtime, ControlWriter& controls) const;

  Kernel& kernel_;
  OptionStore options_;

 private:
  Status set_socket_option(int name, ByteView value);
  Result<Bytes> get_socket_option(int name);
  Status set_plain_option(int level, int name, ByteView value);
  [[nodiscard]] Result<Bytes> get_plain_option(int level, int name) const;
  Status bind_to_device(std::string_view name);
  Status set_linger(::linger wanted);

  uint32_t inode_;
  uint32_t uid_ = 0;
  uint32_t gid_ = 0;
  SocketKind kind_;
};

template <class T>
Result<T> option_value(ByteView value) {
  return value.size() >= sizeof(T) ? Result<T>(load<T>(value.data())) : Errno{EINVAL};
}

template <class T>
Bytes option_bytes(const T& value) {
  return {bytes_of(value).begin(), bytes_of(value).end()};
}

// Tells a socket's waiters, once, that a queue elsewhere has room again.
class RoomRelay final : public Waiter {
 public:
  explicit RoomRelay(File& file) : file_(file) {}

  void wait_on(WaitQueue& queue) {
    unlink();
    queue.add(*this);
  }

  void on_events(Events) override {
    unlink();
    was_told = true;
    file_.waiters.notify(kWritable);
  }

  bool was_told = false;

 private:
  File& file_;
};

}  // namespace simclock::kernel
