#include "core/transport/mac/pocket.h"

#include <boost/container/flat_map.hpp>
#include <cmath>
#include <limits>

namespace emberline {

namespace {

// A frame that two members hear is the likelier to reach one of them.
constexpr float second_hearer_worth = 0.3F;
constexpr float inflow_max = 24;  // clean slots; a group that gets more is no pocket
constexpr float inflow_hysteresis = 1;

float worth(SlotSet once, SlotSet twice) {
    return static_cast<float>(std::popcount(once)) +
           second_hearer_worth * static_cast<float>(std::popcount(twice));
}

// The clean slots that a group of listeners gets from senders outside it, as it grows.
class Inflow {
public:
    struct Listener {
        NodeId id{};
        std::size_t sender = 0;                              // its own number as one
        std::vector<std::pair<std::size_t, SlotSet>> clean;  // by sender
    };

    // The first is this node.
    void add(NodeId id, const Hello& hello, const auto& slots_of) {
        SlotSet owned = 0;
        SlotSet lost = hello.schedule.slots;
        std::vector<std::pair<std::size_t, SlotSet>> clean;
        for (const Link& link : hello.links) {
            const SlotSet slots = clean.emplace_back(number_of(link.from), slots_of(link)).second;
            lost |= owned & slots;
            owned |= slots;
        }
        for (auto& [sender, slots] : clean) {
            slots &= ~lost;
        }
        listeners_.push_back({id, number_of(id), std::move(clean)});
    }

    // The group becomes this node alone.
    void restart() {
        senders_.assign(numbers_.size(), {});
        total_ = 0;
        join(listeners_.front());
    }
    void join(const Listener& listener) {
        total_ += change_by(listener);
        senders_[listener.sender].inside = true;
        for (const auto& [sender, clean] : listener.clean) {
            senders_[sender].twice |= senders_[sender].once & clean;
            senders_[sender].once |= clean;
        }
    }
    // The listener outside the group that would leave it the least.
    [[nodiscard]] const Listener* worst_addition() const {
        const Listener* worst = nullptr;
        float least = std::numeric_limits<float>::max();
        for (const Listener& listener : listeners_) {
            if (const float change = senders_[listener.sender].inside ? least : change_by(listener);
                change < least) {
                worst = &listener;
                least = change;
            }
        }
        return worst;
    }

    [[nodiscard]] const std::vector<Listener>& listeners() const { return listeners_; }
    [[nodiscard]] float total() const { return total_; }

private:
    struct Sender {
        SlotSet once = 0;   // in which a member hears it
        SlotSet twice = 0;  // and a second one
        bool inside = false;
    };

    std::size_t number_of(NodeId node) { return numbers_.try_emplace(node, numbers_.size()).first->second; }

    [[nodiscard]] float change_by(const Listener& listener) const {
        float sum = -worth(senders_[listener.sender].once, senders_[listener.sender].twice);
        for (const auto& [number, clean] : listener.clean) {
            const Sender& sender = senders_[number];
            sum += sender.inside ? 0 : worth(clean & ~sender.once, clean & sender.once & ~sender.twice);
        }
        return sum;
    }

    boost::container::flat_map<NodeId, std::size_t> numbers_;
    std::vector<Listener> listeners_;
    std::vector<Sender> senders_;
    float total_ = 0;
};

// Grows the group greedily. If at some size it gets less than `bound`, that becomes `members`.
std::optional<float> search(Inflow& inflow, float bound, std::vector<NodeId>& members) {
    std::optional<float> least;
    std::vector<NodeId> grown;
    inflow.restart();
    while (const Inflow::Listener* const next = inflow.worst_addition()) {
        inflow.join(*next);
        grown.push_back(next->id);
        if (inflow.total() < least.value_or(bound)) {
            least = inflow.total();
            members = grown;
        }
    }
    return least;
}

}  // namespace

void Pocket::describe(const Neighbours& neighbours, Hello& own, double search_chance, Random& random) {
    const bool had_one = std::exchange(own.pocket, std::nullopt).has_value();
    const bool searches = random.chance(search_chance);
    if ((!searches && !had_one) || own.mobile || own.crowded || own.is_follower() ||
        neighbours.has_weak_links()) {
        return;
    }
    const auto is_member = [&](NodeId node) { return std::ranges::count(members_, node) > 0; };
    const auto slots_of = [&](const Link& link) {
        return (link.from == neighbours.self() ? own.schedule : neighbours.newest_schedule(link)).slots;
    };
    Inflow inflow;
    inflow.add(neighbours.self(), own, slots_of);
    for (const Neighbour& neighbour : neighbours.table()) {
        if (neighbour.hello && !neighbour.is_follower() && !neighbour.absent && !neighbour.hello->crowded &&
            (searches || is_member(neighbour.id))) {
            inflow.add(neighbour.id, *neighbour.hello, slots_of);
        }
    }
    inflow.restart();
    for (const Inflow::Listener& listener : inflow.listeners()) {
        if (is_member(listener.id)) {
            inflow.join(listener);
        }
    }
    float least = members_.empty() ? std::numeric_limits<float>::max() : inflow.total();
    if (searches) {
        least = search(inflow, least - inflow_hysteresis, members_).value_or(least);
    }
    if (least > inflow_max) {
        return;
    }
    // Choosers work out this node's own share from its links.
    for (std::size_t index = 0; index < own.links.size(); ++index) {
        Link& link = own.links[index];
        link.supplier = !is_member(link.from);
        least -= link.supplier ? worth(inflow.listeners().front().clean[index].second, 0) : 0;
    }
    own.pocket = std::clamp(static_cast<int>(std::lround(least)), 0, cycle_slots - 1);
}

}  // namespace emberline
