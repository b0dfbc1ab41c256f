#include "core/transport/mac/pocket.h"

#include <cmath>

#include "core/base/trial.h"

namespace emberline {

void find_pocket(const Neighbours& neighbours, Hello& own, std::vector<NodeId>& members, bool searches) {
    const bool had_one = std::exchange(own.pocket, std::nullopt).has_value();
    if (KNOB(POCKET, 1) == 0 || (!searches && !had_one) || own.mobile || own.crowded ||
        neighbours.has_weak_links()) {
        return;
    }
    struct Member {
        NodeId id{};
        std::size_t sender = 0;
        std::vector<std::pair<std::size_t, SlotSet>> clean;  // by sender
    };
    boost::container::flat_map<NodeId, std::size_t> senders;
    const auto sender_of = [&](NodeId node) {
        return senders.try_emplace(node, senders.size()).first->second;
    };
    std::vector<Member> all;
    const auto add = [&](NodeId id, const Hello& hello) {
        const auto slots_of = [&](const Link& link) {
            return link.from == neighbours.self() ? own.schedule.slots
                                                  : neighbours.newest_schedule(link).slots;
        };
        SlotSet owned = 0;
        SlotSet lost = hello.schedule.slots;
        for (const Link& link : hello.links) {
            lost |= owned & slots_of(link);
            owned |= slots_of(link);
        }
        Member& member = all.emplace_back(id, sender_of(id));
        for (const Link& link : hello.links) {
            if (const SlotSet clean = slots_of(link) & ~lost; clean != 0) {
                member.clean.emplace_back(sender_of(link.from), clean);
            }
        }
    };
    add(neighbours.self(), own);
    for (const Neighbour& neighbour : neighbours.table()) {
        if (neighbour.hello && !neighbour.is_follower() && !neighbour.absent && !neighbour.hello->crowded &&
            (searches || std::ranges::count(members, neighbour.id) > 0)) {
            add(neighbour.id, *neighbour.hello);
        }
    }
    // A frame that two members hear is the likelier to reach one of them.
    constexpr float second = 0.3F;
    const auto worth = [](SlotSet once, SlotSet twice) {
        return static_cast<float>(std::popcount(once)) + second * static_cast<float>(std::popcount(twice));
    };
    std::vector<SlotSet> once;
    std::vector<SlotSet> twice;
    std::vector<char> inside;
    const auto restart = [&] {
        once.assign(senders.size(), 0);
        twice.assign(senders.size(), 0);
        inside.assign(senders.size(), 0);
    };
    const auto change = [&](const Member& member) {
        float sum = -worth(once[member.sender], twice[member.sender]);
        for (const auto& [sender, clean] : member.clean) {
            sum +=
                inside[sender] != 0 ? 0 : worth(clean & ~once[sender], clean & once[sender] & ~twice[sender]);
        }
        return sum;
    };
    const auto join = [&](const Member& member) {
        const float sum = change(member);
        inside[member.sender] = 1;
        for (const auto& [sender, clean] : member.clean) {
            twice[sender] |= once[sender] & clean;
            once[sender] |= clean;
        }
        return sum;
    };
    restart();
    float least = join(all.front());
    for (const Member& member : all) {
        least += std::ranges::count(members, member.id) > 0 ? join(member) : 0;
    }
    least = members.empty() ? 1000 : least;
    const float last = least;
    restart();
    float inflow = join(all.front());
    std::vector<NodeId> grown;
    while (searches && grown.size() + 1 < all.size()) {
        const Member* next = nullptr;
        float best = 0;
        for (const Member& member : all) {
            if (const float sum = inside[member.sender] != 0 ? 1e9F : change(member);
                next == nullptr || sum < best) {
                next = &member;
                best = sum;
            }
        }
        inflow += join(*next);
        grown.push_back(next->id);
        if (inflow < std::min(least, last - KNOB(POCKET_STAY, 1))) {
            least = inflow;
            members = grown;
        }
    }
    if (least > KNOB(POCKET_MAX, 24)) {
        return;
    }
    for (Link& link : own.links) {
        link.supplier = std::ranges::count(members, link.from) == 0;
        for (const auto& [sender, clean] : all.front().clean) {
            const auto known = senders.find(link.from);
            least -= link.supplier && known != senders.end() && known->second == sender ? worth(clean, 0) : 0;
        }
    }
    own.pocket = std::clamp(static_cast<int>(std::lround(least)), 0, cycle_slots - 1);
}

}  // namespace emberline
