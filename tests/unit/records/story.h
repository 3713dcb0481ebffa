#pragma once

// A made-up run, and the means to record it as workers would.

#include <filesystem>
#include <string>
#include <vector>

#include "base/random.h"
#include "records/recorder.h"
#include "records/store/results_writer.h"
#include "support/scratch_folder.h"

namespace simclock::records {

struct StoryPacket {
  GuestId source = 0;
  GuestId destination = 0;
  Instant sent;
  Instant arrival;  // A dropped packet is recorded at this time too.
  Instant delivered;
  Fate fate = Fate::kDelivered;
  Bytes bytes;
  bool seen_sent = true;
  bool seen_received = true;
};

struct StoryOutput {
  GuestId guest = 0;
  Instant at;
  std::string text;
  guest::OutputStream stream = guest::OutputStream::kStdout;
};

struct StoryGrant {
  GuestId guest = 0;
  Instant horizon;
  Instant latest_read;
};

struct StoryFile {
  GuestId guest = 0;
  std::string path;
  uint32_t mode = 0;
  std::string contents;
  bool is_as_earlier = false;  // It only refers to a file with the same contents.
};

// Four guests, g0 to g3. The even ones are on one router and the odd ones on another, 30 ms away.
struct Story {
  scenario::Scenario scenario;
  Instant end;
  std::vector<StoryPacket> packets;  // By arrival.
  std::vector<StoryOutput> outputs;
  std::vector<StoryGrant> grants;
  std::vector<StoryFile> files;
};

// A second of TCP traffic with a few drops, and some output.
Story make_story(const std::string& settings = "", int packets = 2000);

struct TcpFields {
  uint16_t source_port = 40000;
  uint32_t sequence = 0;
  uint32_t ack = 0;
  uint32_t clock = 0;
  uint32_t echo = 0;
  uint16_t id = 0;
};
Bytes tcp_packet(Ipv4Address source, Ipv4Address destination, const TcpFields& fields, ByteView payload);

struct Epoch {
  uint64_t number = 0;
  std::vector<std::vector<GuestId>> workers = {{0, 1, 2, 3}};
  Instant from;
  Instant until = kNever;
  int intervals_in_segment = 2;
  bool early_segments = false;  // Also cut one in the middle of each interval.
  Instant abridged_until;
};

struct TapeSegment {
  TapeId tape;
  Segment segment;
};

std::vector<TapeSegment> record(const Story& story, const Epoch& epoch = {});

class ResultsFolder : public ScratchFolder {
 public:
  ResultsFolder() = default;
  // Holds the whole of `story`, completed.
  explicit ResultsFolder(const Story& story, const Epoch& epoch = {});

  void write_summary(const std::string& status, Instant saved_until, const Totals& summed);
  [[nodiscard]] std::string csv() const;

  Totals totals;
};

class TextSink final : public ByteSink {
 public:
  void write(ByteView bytes) override { text += as_text(bytes); }
  std::string text;
};

void add_all(ResultsWriter& writer, const std::vector<TapeSegment>& segments);

}  // namespace simclock::records
