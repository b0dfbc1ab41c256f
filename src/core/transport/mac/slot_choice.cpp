#include "core/transport/mac/slot_choice.h"

#include <utility>

#include "core/transport/mac/listener.h"
#include "core/transport/mac/reserved_slots.h"

namespace emberline {

namespace {

constexpr int tries = 48;
constexpr int slots_max = 12;
// A relay with one neighbour has only reports for it, which would pass for a good supply of fragments.
constexpr int dead_end_slots_max = 1;
// A console keeps driving into collisions that nobody knows of yet, so it needs clean slots to spare.
constexpr float mobile_weight = 3;
// More together would take the slots of the relays that carry their commands away.
constexpr int post_consoles = 3;
// The order waits for every console, so a link from one counts as a neck. A milder one, that is, where a
// post's links or weak ones would otherwise take all slots.
constexpr int console_common = 1;
constexpr int mild_console_common = 3;
// At moderate load only forwarders send, and listeners should do well then too.
constexpr float backbone_weight = 0.1F;
// A node that few can hear cannot say what it lacks, and starves however much it receives.
constexpr float unheard_price = 300;
constexpr float slot_price = 0.3F;  // so that a slot that helps nobody is given up
// Weak neighbours show that frames carry further than they can be read, so that each slot harms strangers.
// The price must not follow the local hardship, or those who serve a starving listener would pay most.
constexpr float weak_link_price = 900;
// A console's links are soon stale, and the order waits for each of them.
constexpr float mobile_price_share = 0.2F;

// The mean wait for one of these slots, in half cycles.
float mean_wait(SlotSet slots) {
    if (slots == 0) {
        return 2;  // worse than any slot
    }
    float squares = 0;
    for (SlotSet left = slots; left != 0; left &= left - 1) {
        const int gap = 1 + std::countr_zero(std::rotr(slots, std::countr_zero(left) + 1));
        squares += static_cast<float>(gap * gap);
    }
    return squares / (cycle_slots * cycle_slots);
}

class SlotGame {
public:
    SlotGame(const Neighbours& neighbours, const Hello& own, const SlotWishes& wishes)
        : neighbours_(neighbours),
          steep_(!neighbours.has_weak_links()),
          own_(own),
          consoles_(neighbours.mobile_count() + (own.mobile ? 1 : 0)),
          fixed_(wishes.fixed),
          planned_(wishes.planned),
          loyalty_(wishes.loyalty),
          wait_price_(wishes.haste),
          slot_price_(slot_price +
                      weak_link_price * (own.mobile ? mobile_price_share : 1) * neighbours.weak_share()) {
        listeners_.reserve(2 * (neighbours.count() + 1));
        add(own, 0);
        for (const Neighbour& neighbour : neighbours.table()) {
            if (neighbour.hello && !neighbour.is_follower()) {
                add(refreshed(neighbour), neighbour.slots());
            }
        }
        const auto count = static_cast<float>(1 + neighbours.count());
        usual_ /= count;
        useful_ = planned_;
        for (const Listener& listener : listeners_) {
            useful_ |= listener.open();
        }
    }

    [[nodiscard]] float hardship(SlotSet chosen) {
        chosen |= fixed_;
        float sum = wait_price_ * mean_wait(chosen & useful_) +
                    slot_price_ * static_cast<float>(std::popcount(chosen)) +
                    loyalty_ * usual_ * static_cast<float>(std::popcount(chosen ^ planned_));
        for (Listener& listener : listeners_) {
            listener.change(chosen);
            sum += listener.hardship();
        }
        float audience = 0;
        for (std::size_t index = 0; index < listeners_.size(); index += own_.schedule.forwarder ? 2 : 1) {
            audience += listeners_[index].hears_chooser();
        }
        return sum + unheard_price / ((1 + audience) * (1 + audience));
    }
    // Slots that reach somebody. One that is already jammed for all harms nobody further, so without this
    // test every node of a tight cluster would pile into it.
    [[nodiscard]] SlotSet useful() const { return useful_; }
    [[nodiscard]] bool is_steep() const { return steep_; }
    [[nodiscard]] float usual_hardship() const { return usual_; }

private:
    // A neighbour's hello, with what this node knows at first hand, and with this node in it.
    [[nodiscard]] Hello refreshed(const Neighbour& neighbour) const {
        Hello hello = *neighbour.hello;
        if (hello.link_from(neighbours_.self()) == nullptr) {
            hello.links.push_back(
                {.from = neighbours_.self(), .signal_db = neighbour.signal_db, .common = cycle_slots});
        }
        for (Link& link : hello.links) {
            link.schedule =
                link.from == neighbours_.self() ? own_.schedule : neighbours_.newest_schedule(link);
        }
        return hello;
    }

    [[nodiscard]] bool is_console(NodeId node) const {
        const Neighbour* const known = neighbours_.find(node);
        return node == neighbours_.self() ? own_.mobile : known != nullptr && known->is_mobile();
    }

    void add(Hello hello, SlotSet deaf) {
        const int common_max =
            steep_ && consoles_ < post_neighbours_min ? console_common : mild_console_common;
        for (Link& link : hello.links) {
            if (consoles_ > 0 && !hello.mobile && is_console(link.from)) {
                link.common = std::min(link.common, common_max);
            }
        }
        const float weight = (hello.mobile && consoles_ <= post_consoles ? mobile_weight : 1) +
                             static_cast<float>(hello.hunger);
        listeners_.emplace_back(hello, deaf, neighbours_.self(), weight, steep_).change(own_.schedule.slots);
        usual_ += listeners_.back().hardship();
        if (own_.schedule.forwarder) {
            std::erase_if(hello.links, [](const Link& link) { return !link.schedule.forwarder; });
            deaf = hello.schedule.forwarder ? deaf : 0;
            listeners_.emplace_back(hello, deaf, neighbours_.self(), backbone_weight, false)
                .change(own_.schedule.slots);
        }
    }

    const Neighbours& neighbours_;
    // Weak links carry further than they can be read, so a steep game would only move the harm to strangers.
    bool steep_;
    const Hello& own_;
    std::ptrdiff_t consoles_;  // the chooser and its neighbours
    SlotSet fixed_;
    SlotSet planned_;
    float loyalty_;
    float wait_price_;
    float slot_price_;
    SlotSet useful_ = 0;
    std::vector<Listener> listeners_;
    float usual_ = 0;
};

SlotSet sole_slots(const Neighbours& neighbours) {
    SlotSet sole = 0;
    for (const Neighbour& neighbour : neighbours.table()) {
        sole |= std::has_single_bit(neighbour.slots()) ? neighbour.slots() : 0;
    }
    return sole;
}

// When every slot is taken, none will ever be offered. So a node that reaches nobody moves in on the
// neighbour with the most slots, which then finds that one useless and gives it up.
SlotSet seized(const Neighbours& neighbours, SlotSet own, SlotSet allowed, Random& random) {
    SlotSet rich = 0;
    SlotSet taken = 0;
    SlotSet shared = ~allowed | sole_slots(neighbours);
    for (const Neighbour& neighbour : neighbours.table()) {
        const SlotSet theirs = neighbour.slots();
        rich = std::popcount(theirs) > std::popcount(rich) ? theirs : rich;
        shared |= taken & theirs;
        taken |= theirs;
    }
    const bool awaits_retreat = (own & taken & ~shared) != 0;
    return awaits_retreat || (rich & ~shared) == 0 ? own : one_of(rich & ~shared, random);
}

struct Bounds {
    SlotSet allowed = 0;
    int count_min = 0;
    int count_max = 0;
};

// Takes, drops and moves slots at random. Returns where that led, and by how much the hardship fell. A steep
// game makes one change a turn, so that few are made on stale news. A gentle one walks on from each.
std::pair<SlotSet, float> search(SlotGame& game, SlotSet start, Bounds bounds, float daring, Random& random) {
    const float before = game.hardship(start);
    SlotSet best = start;
    float found = before;
    float bar = before;
    for (int attempt = 0; attempt < tries; ++attempt) {
        const SlotSet from = game.is_steep() ? start : best;
        const SlotSet taken =
            attempt % 4 == 0 || from == bounds.allowed ? 0 : one_of(bounds.allowed & ~from, random);
        const SlotSet dropped = attempt % 4 == 1 ? 0 : one_of(from, random);
        const SlotSet tried = (from | taken) & ~dropped;
        if (std::popcount(tried) < bounds.count_min || std::popcount(tried) > bounds.count_max) {
            continue;
        }
        const float slack = daring * game.usual_hardship() * static_cast<float>(random.fraction());
        if (const float hardship = game.hardship(tried); hardship - slack < bar) {
            best = tried;
            found = hardship;
            bar = game.is_steep() ? hardship - slack : hardship;
        }
    }
    return {best, before - found};
}

}  // namespace

SlotSet one_of(SlotSet slots, Random& random) {
    for (auto skipped = random.below(std::popcount(slots)); skipped > 0; --skipped) {
        slots &= slots - 1;
    }
    return slots & -slots;
}

SlotSet choose_slots(const Neighbours& neighbours, const Hello& own, SlotWishes wishes, Random& random) {
    SlotGame game{neighbours, own, wishes};
    const SlotSet old = own.schedule.slots;
    SlotSet allowed = ~wishes.barred;
    // A busy console takes slots whatever the harm, but never a neighbour's only one.
    if (const SlotSet spare = allowed & ~sole_slots(neighbours);
        wishes.count_min > 1 && std::popcount(spare) > 1) {
        allowed = spare;
    }
    const SlotSet useful = game.useful() & allowed;
    SlotSet best = old & allowed;
    const int count_min = std::min({wishes.count_min, slots_max, std::popcount(allowed) / 2});
    while (std::popcount(best) < count_min) {
        best |= one_of(((useful & ~best) != 0 ? useful : allowed) & ~best, random);
    }
    while (std::popcount(best) > count_min && (best & ~useful) != 0) {
        best &= ~one_of(best & ~useful, random);
    }
    const bool is_dead_end = !own.mobile && neighbours.count() == 1;
    const int ration = std::clamp(is_dead_end ? dead_end_slots_max : wishes.count_max, count_min, slots_max);
    while (std::popcount(best) > ration) {
        best &= ~one_of(best, random);
    }
    if (wishes.haste > 0 && (best & useful) == 0) {
        const SlotSet taken =
            useful != 0 ? one_of(useful, random) : seized(neighbours, best, allowed, random);
        return (best & taken) != 0 ? best : (best & ~one_of(best, random)) | taken;
    }
    // Growing slowly keeps nodes that choose at the same moment from all taking the same free slots.
    const Bounds bounds{allowed, count_min, std::min(ration, std::popcount(best) + 2)};
    const auto [found, gain] = search(game, best, bounds, wishes.daring, random);
    return best != old || gain > (wishes.inertia - wishes.daring) * game.usual_hardship() ? found : old;
}

}  // namespace emberline
