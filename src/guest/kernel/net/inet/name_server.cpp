#include "guest/kernel/net/inet/name_server.h"

#include <arpa/inet.h>
#include <arpa/nameser.h>

#include <algorithm>
#include <string>

#include "base/ascii.h"
#include "guest/kernel/net/ip/interfaces.h"

namespace simclock::kernel {
namespace {

constexpr std::string_view kReverseZone = ".in-addr.arpa";
constexpr std::string_view kLocalName = "localhost";
constexpr uint16_t kPointerToQuestion = 0xc000 | sizeof(HEADER);
// For how long a resolver may keep an answer: as Docker tells a service, and as CoreDNS tells a pod.
constexpr uint16_t kSecondsForAService = 600;
constexpr uint16_t kSecondsForOthers = 5;
constexpr size_t kLargestDatagram = 65'507;
constexpr size_t kExtensionBytes = 1 + NS_RRFIXEDSZ;

struct Question {
  std::string name;
  uint16_t type = 0;
  uint16_t dns_class = 0;
  size_t end = 0;  // Its place in the message.
};

struct Record {
  uint16_t type;
  Bytes data;
};

std::optional<Question> parse_question(ByteView message) {
  Question question;
  size_t at = sizeof(HEADER);
  for (; at < message.size() && message[at] != 0; at += 1 + message[at]) {
    if (message[at] > NS_MAXLABEL || at + 1 + message[at] > message.size()) {
      return std::nullopt;
    }
    question.name += question.name.empty() ? "" : ".";
    question.name += as_text(message.subspan(at + 1, message[at]));
  }
  question.end = at + 1 + NS_QFIXEDSZ;
  if (question.end > message.size()) {
    return std::nullopt;
  }
  question.type = ntohs(load<uint16_t>(&message[at + 1]));
  question.dns_class = ntohs(load<uint16_t>(&message[at + 3]));
  return question;
}

// EDNS (RFC 6891).
struct Extension {
  uint16_t datagram_bytes = 0;
  uint8_t version = 0;
};

std::optional<Extension> parse_extension(const HEADER& header, ByteView rest) {
  if (header.arcount == 0 || rest.size() < kExtensionBytes || rest[0] != 0 ||
      ntohs(load<uint16_t>(&rest[1])) != ns_t_opt) {
    return std::nullopt;
  }
  return Extension{ntohs(load<uint16_t>(&rest[3])), rest[6]};
}

void append16(Bytes& to, uint16_t value) { append(to, bytes_of(htons(value))); }

Record address_record(Ipv4Address address) {
  Record record{ns_t_a};
  append(record.data, bytes_of(htonl(address.value)));
  return record;
}

Record name_record(std::string_view name) {
  Record record{ns_t_ptr};
  while (!name.empty()) {
    const std::string_view label = name.substr(0, name.find('.'));
    record.data.push_back(label.size());
    append(record.data, as_view(label));
    name.remove_prefix(std::min(label.size() + 1, name.size()));
  }
  record.data.push_back(0);
  return record;
}

std::vector<Record> look_up_reversed(const guest::NameBook& book, const NameServer::State& state, GuestId asker,
                                     const guest::NameBook::IsListed& is_listed, const std::string& reversed_address) {
  in_addr reversed{};
  if (inet_pton(AF_INET, reversed_address.c_str(), &reversed) != 1) {
    return {};
  }
  const Ipv4Address address{le32toh(reversed.s_addr)};
  if (const std::optional<GuestId> id = book.find(address);
      id && state.address_of(book, *id) == address && !book.are_apart(asker, *id) && is_listed(*id)) {
    return {name_record(book.entries()[*id].names.front())};
  }
  return address == kLoopbackAddress ? std::vector{name_record(kLocalName)} : std::vector<Record>{};
}

// All are of one type.
std::vector<Record> look_up(const guest::NameBook& book, const NameServer::State& state, GuestId asker,
                            const guest::NameBook::IsListed& is_listed, const std::string& name) {
  const std::string folded = lower_case(name);
  if (folded.ends_with(kReverseZone)) {
    return look_up_reversed(book, state, asker, is_listed, folded.substr(0, folded.size() - kReverseZone.size()));
  }
  std::vector<Record> records;
  for (const GuestId guest : book.find(name, asker, is_listed)) {
    if (!book.are_apart(asker, guest) && is_listed(guest)) {
      records.push_back(address_record(state.address_of(book, guest)));
    }
  }
  return folded == kLocalName ? std::vector{address_record(kLoopbackAddress)} : records;
}

void append_answer(Bytes& message, const Record& record, uint16_t seconds) {
  for (const size_t field : {size_t{kPointerToQuestion}, size_t{record.type}, size_t{ns_c_in}, size_t{0},
                             size_t{seconds}, record.data.size()}) {
    append16(message, field);
  }
  append(message, record.data);
}

void append_extension(Bytes& message, bool is_version_known) {
  constexpr size_t kBadVersion = (ns_r_badvers >> 4) << 8;
  message.push_back(0);
  for (const size_t field :
       {size_t{ns_t_opt}, kLargestDatagram, is_version_known ? 0 : kBadVersion, size_t{0}, size_t{0}}) {
    append16(message, field);
  }
}

}  // namespace

std::optional<Bytes> NameServer::answer(const guest::NameBook& book, const guest::NameBook::IsListed& is_listed,
                                        const Query& query, uint64_t fault_seed) {
  const ByteView message = query.message;
  if (message.size() < sizeof(HEADER) || load<HEADER>(message.data()).qr ||
      dice_.strikes(state.settings.loss, fault_seed)) {
    return std::nullopt;
  }
  const auto asked = load<HEADER>(message.data());
  HEADER header{.id = asked.id, .rd = asked.rd, .aa = 1, .opcode = asked.opcode, .qr = 1, .ra = 1};
  const std::optional<Question> question = ntohs(asked.qdcount) == 1 ? parse_question(message) : std::nullopt;
  const auto extension = question ? parse_extension(asked, message.subspan(question->end)) : std::nullopt;
  Bytes reply(message.begin(), message.begin() + (question ? question->end : sizeof header));
  const auto is_known = [&](GuestId guest) {
    return guest == query.asker || question->dns_class == guest::kClassOfAllGuests || is_listed(guest);
  };
  if (!question || asked.opcode != ns_o_query) {
    header.rcode = question ? ns_r_notimpl : ns_r_formerr;
  } else if (extension && extension->version != 0) {
    header.rcode = ns_r_badvers & 15;  // The extension holds the rest.
  } else if (dice_.strikes(state.settings.errors, fault_seed)) {
    header.rcode = ns_r_servfail;
  } else if (std::vector<Record> records = look_up(book, state, query.asker, is_known, question->name);
             records.empty()) {
    header.rcode = ns_r_nxdomain;
  } else if (question->type == records.front().type || question->type == ns_t_any) {
    // As Docker's does, it varies the order.
    std::rotate(records.begin(), records.begin() + random_.below(records.size()), records.end());
    const size_t most = query.is_by_tcp ? NS_MAXMSG
                                        : std::clamp<size_t>(extension.value_or(Extension{}).datagram_bytes,
                                                             NS_PACKETSZ, kLargestDatagram);
    const size_t room = (most - std::min(reply.size() + (extension ? kExtensionBytes : 0), most)) /
                        (sizeof kPointerToQuestion + NS_RRFIXEDSZ + records.front().data.size());
    header.tc = records.size() > room ? 1 : 0;
    records.resize(std::min(records.size(), room));
    header.ancount = htons(records.size());
    for (const Record& record : records) {
      append_answer(reply, record, book.entries()[query.asker].is_service ? kSecondsForAService : kSecondsForOthers);
    }
  }
  if (extension) {
    header.arcount = htons(1);
    append_extension(reply, extension->version == 0);
  }
  header.qdcount = htons(question ? 1 : 0);
  std::memcpy(reply.data(), &header, sizeof header);
  return reply;
}

std::optional<Bytes> NameServer::take_message(Bytes& stream) {
  const size_t end = NS_INT16SZ + (stream.size() < NS_INT16SZ ? 0 : ntohs(load<uint16_t>(stream.data())));
  if (stream.size() < end) {
    return std::nullopt;
  }
  Bytes message(stream.begin() + NS_INT16SZ, stream.begin() + end);
  stream.erase(stream.begin(), stream.begin() + end);
  return message;
}

Bytes NameServer::with_size(ByteView message) {
  Bytes bytes;
  append16(bytes, message.size());
  append(bytes, message);
  return bytes;
}

}  // namespace simclock::kernel
