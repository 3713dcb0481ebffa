#include "member.h"

#include <arpa/inet.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <stdexcept>

namespace corvid {
namespace {

// A flag for compression, and the length.
constexpr size_t kMessagePrefixBytes = 5;
constexpr int32_t kReceiveWindow = 1 << 24;

// The numbers of fields in etcd's rpc.proto and kv.proto.
constexpr int kRequestKey = 1, kRequestValue = 2;
constexpr int kResponseHeader = 1, kResponsePairs = 2;
constexpr int kHeaderRevision = 3, kPairValue = 5;

nghttp2_nv header(std::string_view name, std::string_view value) {
  const auto bytes = [](std::string_view text) { return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data())); };
  return {bytes(name), bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

std::string_view text_of(const uint8_t* bytes, size_t size) { return {reinterpret_cast<const char*>(bytes), size}; }

Member::Answer parse(std::string_view response) {
  Member::Answer answer;
  for (protozero::pbf_reader fields(response.data(), response.size()); fields.next();) {
    if (fields.tag() == kResponseHeader) {
      protozero::pbf_reader header = fields.get_message();
      answer.revision = header.next(kHeaderRevision) ? header.get_int64() : 0;
    } else if (fields.tag() == kResponsePairs) {
      protozero::pbf_reader pair = fields.get_message();
      const protozero::data_view value = pair.next(kPairValue) ? pair.get_view() : protozero::data_view{};
      answer.value = {value.data(), value.size()};
    } else {
      fields.skip();
    }
  }
  return answer;
}

}  // namespace

nghttp2_session_callbacks* Member::callbacks() {
  static const auto call_of = [](nghttp2_session* session, int32_t stream) {
    return static_cast<Call*>(nghttp2_session_get_stream_user_data(session, stream));
  };
  nghttp2_session_callbacks* all = nullptr;
  nghttp2_session_callbacks_new(&all);
  nghttp2_session_callbacks_set_on_header_callback(
      all, [](nghttp2_session* session, const nghttp2_frame* frame, const uint8_t* name, size_t name_size,
              const uint8_t* value, size_t value_size, uint8_t, void*) {
        if (text_of(name, name_size) == "grpc-status") {
          call_of(session, frame->hd.stream_id)->status = text_of(value, value_size);
        } else if (text_of(name, name_size) == "grpc-message") {
          call_of(session, frame->hd.stream_id)->message = text_of(value, value_size);
        }
        return 0;
      });
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(
      all, [](nghttp2_session* session, uint8_t, int32_t stream, const uint8_t* bytes, size_t size, void*) {
        call_of(session, stream)->received += text_of(bytes, size);
        return 0;
      });
  nghttp2_session_callbacks_set_on_stream_close_callback(
      all, [](nghttp2_session* session, int32_t stream, uint32_t, void* self) {
        Member& member = *static_cast<Member*>(self);
        member.closed_.splice(member.closed_.end(), member.open_, call_of(session, stream)->place);
        return 0;
      });
  return all;
}

Member::Member(int socket, std::string address) : socket_(socket), address_(std::move(address)) {
  static nghttp2_session_callbacks* const kCallbacks = callbacks();
  nghttp2_session_client_new(&session_, kCallbacks, this);
  const nghttp2_settings_entry window{NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kReceiveWindow};
  nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, &window, 1);
  nghttp2_session_set_local_window_size(session_, NGHTTP2_FLAG_NONE, 0, kReceiveWindow);
  flush();
}

Member::~Member() {
  nghttp2_session_del(session_);
  close(socket_);
}

void Member::get(const std::string& key, Answered answered) {
  std::string request;
  protozero::pbf_writer(request).add_bytes(kRequestKey, key);
  call("/etcdserverpb.KV/Range", request, std::move(answered));
}

void Member::put(const std::string& key, const std::string& value, Answered answered) {
  std::string request;
  protozero::pbf_writer fields(request);
  fields.add_bytes(kRequestKey, key);
  fields.add_bytes(kRequestValue, value);
  call("/etcdserverpb.KV/Put", request, std::move(answered));
}

void Member::call(std::string_view path, const std::string& request, Answered answered) {
  const uint32_t length = htonl(request.size());
  Call& call = open_.emplace_front(Call{.unsent = std::string(1, '\0'), .answered = std::move(answered)});
  call.unsent.append(reinterpret_cast<const char*>(&length), sizeof length).append(request);
  call.place = open_.begin();
  const std::array headers{header(":method", "POST"),
                           header(":scheme", "http"),
                           header(":path", path),
                           header(":authority", address_),
                           header("content-type", "application/grpc"),
                           header("te", "trailers")};
  const nghttp2_data_provider body{
      {.ptr = &call},
      [](nghttp2_session*, int32_t, uint8_t* to, size_t room, uint32_t* flags, nghttp2_data_source* source, void*) {
        std::string& unsent = static_cast<Call*>(source->ptr)->unsent;
        const size_t size = unsent.copy(reinterpret_cast<char*>(to), room);
        *flags |= unsent.erase(0, size).empty() ? NGHTTP2_DATA_FLAG_EOF : NGHTTP2_DATA_FLAG_NONE;
        return static_cast<ssize_t>(size);
      }};
  if (nghttp2_submit_request(session_, nullptr, headers.data(), headers.size(), &body, &call) < 0) {
    throw std::runtime_error(address_ + " takes no more calls");
  }
  flush();
}

void Member::flush() {
  const uint8_t* bytes = nullptr;
  for (ssize_t size = 0; (size = nghttp2_session_mem_send(session_, &bytes)) > 0;) {
    unsent_ += text_of(bytes, size);
  }
  if (!unsent_.empty()) {
    unsent_.erase(0, std::max<ssize_t>(send(socket_, unsent_.data(), unsent_.size(), MSG_NOSIGNAL), 0));
  }
}

void Member::exchange() {
  static std::array<uint8_t, 1 << 16> block;
  for (ssize_t size = block.size(); size == std::ssize(block);) {
    size = read(socket_, block.data(), block.size());
    if (size == 0 || (size < 0 && errno != EAGAIN) ||
        (size > 0 && nghttp2_session_mem_recv(session_, block.data(), size) < 0)) {
      throw std::runtime_error("the connection to " + address_ + " broke");
    }
  }
  flush();
  for (; !closed_.empty(); closed_.pop_front()) {
    finish(closed_.front());
  }
}

void Member::finish(const Call& call) const {
  if (call.status != "0" || call.received.size() < kMessagePrefixBytes) {
    throw std::runtime_error(address_ + " failed a call: " + call.message);
  }
  call.answered(parse(std::string_view(call.received).substr(kMessagePrefixBytes)));
}

}  // namespace corvid
