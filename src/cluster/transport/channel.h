#pragma once

#include <memory>
#include <optional>
#include <string>

#include "cluster/transport/compressor.h"
#include "cluster/transport/key.h"
#include "cluster/transport/socket.h"
#include "engine/host_engine.h"

struct ssl_st;

namespace simclock::cluster {

// The machine's configuration could weaken or break a link, and OpenSSL reads it at its first use, even for a hash.
// So a program calls this before anything else.
void shut_out_openssl_configuration();

// Messages over TLS 1.3, with the cluster's key as the pre-shared key, so that each end has proved that it has the key
// before a message is read. For one thread at a time. Failures throw NetworkError.
class Channel final : public engine::PeerLink {
 public:
  static std::unique_ptr<Channel> dial(const HostAddress& address, const Key& key, const Patience& patience);

  // The other end, which never waits. The second returns the poll event after which to call it again, or 0 once it is
  // done.
  static std::unique_ptr<Channel> begin_answering(FileDescriptor socket, const Key& key);
  short go_on_shaking_hands();

  // Starts OpenSSL, which takes milliseconds, so that the first channel need not.
  static void warm_up();

  Channel(FileDescriptor socket, const Key& key);
  ~Channel() override;

  // For what is sent from now on. Channels of one thread share it.
  void compress_with(std::shared_ptr<Compressor> compressor) { compressor_ = std::move(compressor); }

  [[nodiscard]] int descriptor() const override { return socket_.get(); }
  void send(ByteView message) override;
  bool flush() override;
  void receive(const std::function<void(ByteView)>& on_message) override;
  void expect_idleness() override { stop_probing_for_cuts(socket_.get()); }

  // Sends it at the next flush.
  void queue(ByteView message);
  // Sends bytes that are no message. They renew the patience of a peer that is waiting for one.
  void reassure();
  // From now on, await_message reassures a peer with that patience whenever it gets on. Buffers on the way may hide any
  // amount of work from a peer that sends much.
  void reassure_while_reading(Duration patience) { reassures_every_ = time_between_reassurances(patience); }
  // What the peer sends meanwhile renews the patience, and is kept for the next reader.
  void send_and_wait(ByteView message, const Patience& patience);
  // Takes no more from the socket than this message, so that a later reader may wait on the descriptor.
  // The view is good until the next call.
  ByteView await_message(const Patience& patience);
  // The same without waiting.
  std::optional<ByteView> take_message();
  // A failure to send is otherwise passed over.
  void throw_if_broken() const;

  // RFC 8446 (5.5) allows an AES-GCM key about 24 million full records.
  static constexpr uint64_t kRecordsForAKey = 1 << 16;
  [[nodiscard]] uint64_t keys_renewed() const { return keys_renewed_; }

 private:
  bool write_records();
  void renew_key_if_due();
  void shake_hands(const Patience& patience);
  // Returns the poll event that a TLS call is waiting for; 0 if it failed for good, with the cause in broken_.
  short blocked_on(int result);
  bool read_more();
  void note_reading();
  std::optional<ByteView> next_message();
  ByteView expand(ByteView compressed);

  FileDescriptor socket_;
  Key key_;
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> tls_;
  std::string broken_;
  std::shared_ptr<Compressor> compressor_;
  std::string decompressed_;
  Bytes unsent_;
  size_t unsent_from_ = 0;
  std::optional<Duration> reassures_every_;
  WallTime reassured_at_;
  uint64_t records_with_key_ = 0;
  uint64_t keys_renewed_ = 0;
  Bytes received_;
  size_t received_from_ = 0;
  size_t received_until_ = 0;
};

}  // namespace simclock::cluster
