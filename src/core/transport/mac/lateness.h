#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <optional>

#include "core/base/types.h"

namespace emberline {

// How long after their time in the slot the neighbours' frames seem to start. A delay that a radio does not
// report shows twice at the node whose clock leads, since the others follow that clock late.
class Lateness {
public:
    void note(Duration lateness) {
        // Further off is a node that has just started, and needs the time.
        if (std::chrono::abs(lateness) < slots_off_max * stamp_tick) {
            recent_.at(count_++ % recent_.size()) = lateness;
        }
    }

    // The median by size; negative if early. Nothing until enough frames have come.
    [[nodiscard]] std::optional<Duration> usual() const {
        if (count_ <= recent_.size() / 2) {
            return std::nullopt;
        }
        auto sorted = recent_;
        auto* const middle = sorted.begin() + (sorted.size() / 2);
        std::ranges::nth_element(sorted, middle, {}, [](Duration each) { return std::chrono::abs(each); });
        return *middle;
    }

private:
    static constexpr int slots_off_max = 32;

    std::array<Duration, 15> recent_{};
    std::uint64_t count_ = 0;
};

// The neighbours whose frames all miss their slots, however far. One that has just started takes the time
// from the first hello that it hears. One that stays behind is on a slow link, or hears nobody.
class LateNeighbours {
public:
    void note_timely(NodeId node) { spells_.erase(node); }

    // `slot` is the frame's own, so a replay does not count.
    void note_late(Instant now, NodeId node, BootId boot, Stamp slot) {
        std::erase_if(spells_, [&](const auto& each) { return now - each.second.last > memory; });
        Spell& spell = spells_[node];
        if (spell.frames == 0 || spell.boot != boot) {
            spell = {boot, now, now, slot, 1};
        } else if (slot > spell.slot) {
            spell = {boot, spell.first, now, slot, spell.frames + 1};
        }
    }

    [[nodiscard]] std::vector<NodeId> list(Instant now) const {
        std::vector<NodeId> nodes;
        for (const auto& [node, spell] : spells_) {
            if (spell.frames >= frames_min && spell.last - spell.first >= span_min &&
                now - spell.last <= memory) {
                nodes.push_back(node);
            }
        }
        return nodes;
    }

private:
    struct Spell {
        BootId boot{};
        Instant first;
        Instant last;
        Stamp slot = 0;
        std::uint64_t frames = 0;
    };

    static constexpr std::uint64_t frames_min = 5;
    static constexpr Duration span_min = std::chrono::seconds{15};
    static constexpr Duration memory = std::chrono::minutes{3};  // five of its hellos

    std::map<NodeId, Spell> spells_;
};

}  // namespace emberline
