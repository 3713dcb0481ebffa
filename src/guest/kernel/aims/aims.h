#pragma once

#include <deque>
#include <list>
#include <map>
#include <string>
#include <tuple>

#include "events/outcome_note.h"
#include "guest/kernel/aims/novelty.h"
#include "guest/kernel/core/timer.h"
#include "scenario/scenario.h"

namespace simclock::kernel {

class Kernel;
class Thread;

// Watches a guest's calls and packets for its events with an `upon`, and keeps back or loses packets as those say.
// A guest has one only from its first such event on, and it lasts through kills.
class Aims {
 public:
  class Striker {
   public:
    // The place is that of the kAim, and the number its own in Scenario::aims.
    virtual void strike(events::EventPlace place, uint32_t number, const std::string& cause) = 0;

   protected:
    ~Striker() = default;
  };

  Aims(Kernel& kernel, Striker& striker) : kernel_(kernel), striker_(striker) {}

  void begin_to_watch(events::EventPlace place, uint32_t number);

  // The call has succeeded. Gives how long its thread is to be held, if at all.
  Duration note_call(Thread& thread, uint32_t number);
  // For another guest.
  void note_sent(const PacketData& data);
  // For one from the link. Returns whether the protocols are to get it now.
  bool admit(ByteView packet);

  // Each call that cuts it off has one that ends that.
  void set_cut_off(bool is_cut_off) { cut_offs_ += is_cut_off ? 1 : -1; }
  [[nodiscard]] bool is_cut_off() const { return cut_offs_ > 0; }

 private:
  struct Watch {
    events::EventPlace place;
    uint32_t number = 0;
    scenario::Aim aim;
    Instant until;
    uint32_t met = 0;
    CallNovelty calls;
    PacketNovelty packets;
  };
  // The packets that have come on a connection since it was held, in order.
  struct Held final : Timer {
    explicit Held(Kernel& owner);
    void on_expiry() override;

    Kernel& kernel;
    std::deque<Bytes> packets;
  };
  using Connection = std::tuple<uint32_t, uint8_t, uint16_t, uint16_t>;

  // Strikes for each watch that this completes, and gives the longest hold among them.
  template <class Counts, class Describe>
  Duration count(Counts counts, Describe describe);
  Duration note_packet(const PacketData& data, scenario::Aim::Subject subject);

  Kernel& kernel_;
  Striker& striker_;
  std::list<Watch> watches_;
  std::map<Connection, Held> held_;
  int cut_offs_ = 0;
};

}  // namespace simclock::kernel
