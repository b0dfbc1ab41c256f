#include "core/transport/mac/backbone.h"

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>

#include "core/transport/mac/signal.h"

namespace emberline {

namespace {

// A forwarder costs one frame a command. It must save this many expected misses to be worth that, since a
// miss costs a NACK, its answers, and time. The gap between the two keeps roles from flapping.
constexpr float misses_saved_to_join = 0.22F;
constexpr float misses_saved_to_stay = 0.16F;
// A crowd has many listeners but few slots: this gives it about four forwarders.
constexpr float crowd_weight = 4;
// Beyond this many, a dense spot's forwarders collide. Its links then look poor, which would call for yet
// more.
constexpr std::ptrdiff_t dense_forwarders_max = 7;
// The backbone must hang together on good links, and on poor ones where there are no others.
constexpr float good_link = 0.33F;
constexpr float poor_link = 0.1F;
constexpr float link_hysteresis = 0.8F;

// What a link is worth in a busy mesh, whatever it delivered in a quiet one.
float strength(const Link& link) {
    return link.mutual ? std::min(link.quality, chance_alone(link.signal_db)) : 0;
}

// First-hand news of a role is fresher than a neighbour's list.
bool is_other_forwarder(const Neighbours& neighbours, const Link& link) {
    const Neighbour* const known = neighbours.find(link.from);
    return link.from != neighbours.self() &&
           (known != nullptr ? known->is_forwarder() : link.schedule.forwarder);
}

float miss_chance(const Neighbours& neighbours, const Hello& listener) {
    float chance = 1;
    for (const Link& link : listener.links) {
        chance *= is_other_forwarder(neighbours, link) ? 1 - strength(link) : 1;
    }
    return chance;
}

// A crowd's lists are too partial to judge by, so each of its members judges only its own cover.
bool is_judged(const Neighbour& neighbour, const Hello& own) {
    return neighbour.hello && !neighbour.is_follower() && !(own.crowded && neighbour.hello->crowded);
}

float misses_saved(const Neighbours& neighbours, const Hello& own) {
    float saved = own.crowded ? crowd_weight * miss_chance(neighbours, own) : 0;
    for (const Neighbour& neighbour : neighbours.table()) {
        const Link* const from_me =
            is_judged(neighbour, own) ? neighbour.hello->link_from(neighbours.self()) : nullptr;
        if (from_me != nullptr && !neighbour.is_mobile()) {
            saved += miss_chance(neighbours, *neighbour.hello) * strength(*from_me);
        }
    }
    return saved;
}

// The forwarders within two hops, other than this node, grouped by the links seen between them.
class Groups {
public:
    NodeId of(NodeId node) const {
        const auto merged = merged_into_.find(node);
        return merged == merged_into_.end() ? node : of(merged->second);
    }
    void merge(NodeId left, NodeId right) {
        if (of(left) != of(right)) {
            merged_into_.emplace(of(left), of(right));
        }
    }

private:
    boost::container::flat_map<NodeId, NodeId> merged_into_;
};

class Surroundings {
public:
    Surroundings(const Neighbours& neighbours, const Hello& own, float strength_min)
        : neighbours_(neighbours), own_(own), strength_min_(strength_min) {
        for (const Neighbour& neighbour : neighbours.table()) {
            if (!neighbour.is_forwarder()) {
                continue;
            }
            for (const NodeId other : forwarders_of(*neighbour.hello)) {
                groups_.merge(neighbour.id, other);
            }
        }
    }

    // Whether one group reaches this node and all its neighbours (the rule of Dai and Wu).
    [[nodiscard]] bool hang_together() const {
        auto common = groups_of(own_);
        bool has_neighbours = false;
        for (const Link& link : own_.links) {
            if (neighbours_.find(link.from) == nullptr) {
                continue;
            }
            const Neighbour& neighbour = *neighbours_.find(link.from);
            // Even a crowd's lists have room for its forwarders.
            if (strength(link) < strength_min_ || !(is_judged(neighbour, own_) || neighbour.is_forwarder())) {
                continue;
            }
            auto theirs = groups_of(*neighbour.hello);
            if (neighbour.is_forwarder()) {
                theirs.insert(groups_.of(neighbour.id));
            } else if (neighbour.is_mobile() && !theirs.empty()) {
                continue;  // its list is soon stale, and any forwarder will do for it
            }
            has_neighbours = true;
            common.erase(std::remove_if(common.begin(), common.end(),
                                        [&](NodeId group) { return !theirs.contains(group); }),
                         common.end());
        }
        return !has_neighbours || !common.empty();
    }

private:
    [[nodiscard]] std::vector<NodeId> forwarders_of(const Hello& hello) const {
        std::vector<NodeId> forwarders;
        for (const Link& link : hello.links) {
            if (is_other_forwarder(neighbours_, link) && strength(link) >= strength_min_) {
                forwarders.push_back(link.from);
            }
        }
        return forwarders;
    }

    [[nodiscard]] boost::container::flat_set<NodeId> groups_of(const Hello& hello) const {
        boost::container::flat_set<NodeId> groups;
        for (const NodeId forwarder : forwarders_of(hello)) {
            groups.insert(groups_.of(forwarder));
        }
        return groups;
    }

    const Neighbours& neighbours_;
    const Hello& own_;
    float strength_min_;
    Groups groups_;
};

// Whether its neighbours fall into groups that no other node joins, whatever its role.
bool is_only_bridge(const Neighbours& neighbours) {
    Groups groups;
    std::vector<NodeId> known;
    for (const Neighbour& neighbour : neighbours.table()) {
        if (!neighbour.hello || neighbour.absent || neighbour.is_follower()) {
            continue;
        }
        known.push_back(neighbour.id);
        for (const Link& link : neighbour.hello->links) {
            if (link.from != neighbours.self() && strength(link) >= poor_link) {
                groups.merge(neighbour.id, link.from);
            }
        }
    }
    return std::ranges::any_of(known,
                               [&](NodeId node) { return groups.of(node) != groups.of(known.front()); });
}

}  // namespace

bool should_forward(const Neighbours& neighbours, const Hello& own) {
    const auto is_needed_on = [&](float strength_min) {
        const auto apart = [&](float least) { return !Surroundings{neighbours, own, least}.hang_together(); };
        const bool strict = apart(strength_min);
        // A link near the bar changes nothing: both readings of it must agree on a new role.
        return strict == own.schedule.forwarder ? strict : apart(strength_min * link_hysteresis);
    };
    // A console may drive off, so it takes the role only where no relay could.
    if (own.mobile) {
        return is_needed_on(poor_link) && (miss_chance(neighbours, own) == 1 || is_only_bridge(neighbours));
    }
    if (!own.schedule.forwarder && neighbours.is_dense() &&
        std::ranges::count_if(neighbours.table(), &Neighbour::is_forwarder) >= dense_forwarders_max) {
        return is_needed_on(poor_link);
    }
    return misses_saved(neighbours, own) >
               (own.schedule.forwarder ? misses_saved_to_stay : misses_saved_to_join) ||
           is_needed_on(good_link) || is_needed_on(poor_link);
}

}  // namespace emberline
