#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "core/base/types.h"

namespace emberline {

inline constexpr std::size_t tallied_neighbours_max = 20;  // so that a report fits a rider
inline constexpr unsigned tallied_hellos_max = 255;

// The hellos of the last minutes. Those that one end of a link said and the other heard give its quality.
struct HelloCounts {
    std::uint8_t said = 0;
    std::map<NodeId, std::uint8_t> heard;  // from the neighbours that it heard most
    bool operator==(const HelloCounts&) const = default;
};

// Counts fade at one rate at every node, so that they can be compared.
class HelloTally {
public:
    void count_said() { ++said_; }
    void take_back_said() { said_ = std::max(said_ - 1, 0.0F); }
    void count_heard(NodeId sender, BootId boot = {});
    void fade(Instant now);
    [[nodiscard]] HelloCounts counts() const;
    [[nodiscard]] const std::map<NodeId, BootId>& senders() const { return boots_; }

private:
    float said_ = 0;
    std::map<NodeId, float> heard_;
    std::map<NodeId, BootId> boots_;  // of the same senders
    std::optional<Instant> faded_at_;
};

}  // namespace emberline
