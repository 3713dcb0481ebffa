#pragma once

// Distances in a large network of small parts. A *block* is a part that no one router's loss would split, such as a
// site's fabric. Blocks meet only at single routers and so form a tree, and a path has to be searched for only in the
// one block where the ways up from its ends meet.

#include <cstdint>
#include <optional>
#include <span>
#include <unordered_map>
#include <vector>

namespace simclock::records {

class ShortestPaths {
 public:
  struct Link {
    uint32_t a = 0;
    uint32_t b = 0;
    int64_t length = 0;  // Both ways.
  };
  ShortestPaths(uint32_t routers, const std::vector<Link>& links);

  // One thread's last search in each block. Questions are cheapest in the order of `turn_of` their `from`.
  struct Searches {
    std::unordered_map<uint32_t, std::pair<uint32_t, std::vector<int64_t>>> last;
    uint64_t routers_searched = 0;
  };
  [[nodiscard]] uint32_t turn_of(uint32_t router) const { return nodes_[router].turn; }
  // Nothing if there is no path.
  std::optional<int64_t> distance(uint32_t from, uint32_t to, Searches& searches) const;

 private:
  // Each router's neighbours, and how far they are.
  struct Graph {
    Graph(uint32_t routers, const std::vector<Link>& links);
    [[nodiscard]] auto from(uint32_t router) const {
      return std::span(steps).subspan(starts[router], starts[router + 1] - starts[router]);
    }

    std::vector<uint32_t> starts;
    std::vector<std::pair<uint32_t, int64_t>> steps;
  };
  // A block's router that is nearest the tree's root is its *head*, and belongs to the block above.
  struct Node {
    uint32_t rank = 0;   // From 1, in a depth-first search.
    uint32_t turn = 0;   // The rank of the first with the same neighbours, such as a leaf of its pod.
    uint32_t block = 0;  // Named by its first router after the head.
    uint32_t head = 0;
    uint32_t depth = 0;       // How many heads are above it.
    uint32_t far_head = 0;    // One of those, so that any is reached in a logarithmic number of steps.
    uint32_t place = 0;       // In `blocks_`, where a block is a copy of its head and then its routers.
    uint32_t block_size = 1;  // In the router that names it.
    int64_t from_root = 0;
  };

  // Gives the routers in order of rank.
  std::vector<uint32_t> find_blocks(const Graph& graph);
  void separate_blocks(const std::vector<uint32_t>& ranked, std::vector<Link> links);
  // To each place of the block, counted from its head's.
  [[nodiscard]] std::vector<int64_t> search(uint32_t block, uint32_t from_place) const;
  [[nodiscard]] uint32_t place_of_head(uint32_t block) const { return nodes_[block].place - 1; }

  std::vector<Node> nodes_;
  Graph blocks_{0, {}};
};

}  // namespace simclock::records
