#pragma once

#include <list>
#include <optional>
#include <string>

#include "guest/kernel/net/socket/socket.h"
#include "guest/kernel/net/unix/unix_names.h"

namespace simclock::kernel {

// What all Unix sockets have: a name, and a queue of messages that their peers add to directly.
class UnixSocket : public Socket {
 public:
  ~UnixSocket() override;

  // socketpair(2). The other is of the same class.
  virtual void pair_with(const Process& creator, UnixSocket& other) = 0;

  Status bind(Thread& thread, const SocketAddress& address) final;
  [[nodiscard]] SocketAddress local_address() const final { return address_of(name_); }
  Result<Bytes> get_option(int level, int name) final;
  [[nodiscard]] const std::string& name() const { return name_; }

 protected:
  struct Message {
    Bytes bytes;
    size_t consumed = 0;
    FileList files;
    ucred sender{};
    std::string sender_name;
    Duration realtime{};

    [[nodiscard]] ByteView unread() const { return ByteView(bytes).subspan(consumed); }
  };

  UnixSocket(Kernel& kernel, uint8_t type) : Socket(kernel, {AF_UNIX, type, 0}) {}

  static SocketAddress address_of(const std::string& name);
  static ucred credentials_of(const Process& process);
  // The socket of this one's type that has the address.
  Result<UnixSocket*> look_up(Thread& thread, const SocketAddress& address) const;

  Result<Message> compose(Thread& thread, UserBuffer& buffer, size_t size, const SendControls* controls) const;
  void enqueue(Message message);
  void drop_first();
  // Gives the caller all of a message but its bytes.
  void describe_message(const Message& message, Incoming& incoming) const;
  // Takes the first message whole.
  Result<size_t> receive_record(UserBuffer& buffer, Incoming& incoming);
  // The queue has got shorter.
  virtual void on_room() = 0;

  [[nodiscard]] Result<size_t> unread_bytes() const override;
  int take_error() final { return std::exchange(error_, 0); }
  [[nodiscard]] bool has_option_level(int) const final { return false; }
  [[nodiscard]] Events common_events() const;
  [[nodiscard]] size_t largest_record() const { return buffer_size(option::kSendBuffer) - 32; }

  std::string name_;  // As in sun_path: an abstract one starts with a zero byte.
  std::list<Message> queue_;
  size_t queued_cost_ = 0;
  std::optional<ucred> peer_credentials_;
  int error_ = 0;
  bool receive_shut_ = false;
  bool send_shut_ = false;

 private:
  Result<UnixNames::Key> key_for_new(Thread& thread, const std::string& name) const;
  [[nodiscard]] std::string free_abstract_name() const;

  std::optional<UnixNames::Key> key_;
};

}  // namespace simclock::kernel
