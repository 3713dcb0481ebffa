#include "cluster/transport/wire.h"

#include "base/serialize.h"
#include "cluster/protocol/messages.h"
#include "cluster/transport/bounded_input.h"
#include "cluster/transport/greeting.h"

namespace simclock::cluster {

template <class Message>
std::string to_wire(const Message& message) {
  return encode(message);
}

template <class Message>
Message from_wire(ByteView bytes) {
  if constexpr (requires { Message::wire_version; }) {
    if (bytes.size() < sizeof kWireVersion || simclock::load<uint32_t>(bytes.data()) != kWireVersion) {
      throw NetworkError("it runs a different build of simclock");
    }
  }
  try {
    Message message{};
    BoundedInput{bytes}(message);
    return message;
  } catch (const std::exception&) {
    throw NetworkError("it sent a message that makes no sense");
  }
}

#define SIMCLOCK_WIRE_MESSAGE(Message)          \
  template std::string to_wire(const Message&); \
  template Message from_wire(ByteView)

SIMCLOCK_WIRE_MESSAGE(Greeting);
SIMCLOCK_WIRE_MESSAGE(JoinedAs);
SIMCLOCK_WIRE_MESSAGE(Facts);
SIMCLOCK_WIRE_MESSAGE(Join);
SIMCLOCK_WIRE_MESSAGE(Joined);
SIMCLOCK_WIRE_MESSAGE(ReadRequest);
SIMCLOCK_WIRE_MESSAGE(BookingRequest);
SIMCLOCK_WIRE_MESSAGE(BookedByOthers);
SIMCLOCK_WIRE_MESSAGE(SpeedTrial);
SIMCLOCK_WIRE_MESSAGE(SoundCopies);
SIMCLOCK_WIRE_MESSAGE(FolderAnswer);
SIMCLOCK_WIRE_MESSAGE(CaretakerNews);
SIMCLOCK_WIRE_MESSAGE(Vote);
SIMCLOCK_WIRE_MESSAGE(HostAnswer);
SIMCLOCK_WIRE_MESSAGE(Order);
SIMCLOCK_WIRE_MESSAGE(Notice);

}  // namespace simclock::cluster
