#pragma once

#include <functional>
#include <list>
#include <optional>
#include <string>
#include <variant>

#include "guest/kernel/files/tree/lent_bytes.h"
#include "guest/kernel/memory/held_bytes.h"
#include "guest/kernel/net/socket/socket.h"

namespace simclock::kernel {

// What all Unix sockets have: a name, and a queue of messages that their peers add to directly.
class UnixSocket : public Socket,
                   public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // What a bound socket is found by: the inode number of a node in the file tree, or its type and an abstract name.
  using Key = std::variant<uint64_t, std::pair<int, std::string>>;

  ~UnixSocket() override;

  // socketpair(2). The other is of the same class.
  virtual void pair_with(const Process& creator, UnixSocket& other) = 0;

  Status bind(Thread& thread, const SocketAddress& address) final;
  [[nodiscard]] SocketAddress local_address() const final { return address_of(name_); }
  Result<Bytes> get_option(int level, int name) final;
  [[nodiscard]] const std::string& name() const { return name_; }

  // Visits each reference that this socket has to a Unix socket, with the number of all references to that one.
  using HeldSocketVisitor = std::function<void(const UnixSocket& held, long holders)>;
  virtual void visit_held_sockets(const HeldSocketVisitor& visit) const;
  // Moves out the files of all queued messages.
  void give_up_files(FileList& files);
  void drop_messages();

 protected:
  struct Message {
    HeldBytes bytes;
    size_t consumed = 0;
    FileList files;
    ucred sender{};
    std::string sender_name;
    Duration realtime{};
    LentBytes lent;  // Only in a stream.

    [[nodiscard]] ByteView unread() const { return bytes.view().subspan(consumed); }
    [[nodiscard]] size_t unread_size() const { return bytes.size() - consumed; }
  };

  UnixSocket(Kernel& kernel, uint8_t type);

  static SocketAddress address_of(const std::string& name);
  static ucred credentials_of(const Process& process);
  // The socket of this one's type that has the address.
  Result<UnixSocket*> look_up(Thread& thread, const SocketAddress& address) const;

  Result<Message> compose(Thread& thread, UserBuffer& buffer, size_t size, const SendControls* controls,
                          const UnixSocket& receiver) const;
  // With SO_PASSCRED, a socket takes a name before it connects or sends.
  void bind_if_passing_credentials(Thread& thread);
  // SO_PEEK_OFF: how many queued bytes a receive passes over, and the move of that mark afterwards.
  [[nodiscard]] size_t bytes_to_skip(const Incoming& incoming) const;
  void move_peek_offset(const Incoming& incoming, size_t count);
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
  void keep_error(int code) final { error_ = code; }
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
  bool unaccepted_ = false;

 private:
  Result<Key> key_for_new(Thread& thread, const std::string& name) const;
  [[nodiscard]] std::string free_abstract_name() const;

  std::optional<Key> key_;
  BufferMemory::Charge own_charge_;
};

}  // namespace simclock::kernel
