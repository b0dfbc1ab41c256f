#include "core/transport/mac/slot_choice.h"

#include <cmath>
#include <utility>

#include "core/base/trial.h"
#include "core/transport/mac/signal.h"

namespace emberline {

namespace {

constexpr int tries = 48;
constexpr int slots_max = 12;
// A relay with one neighbour has only reports for it, which would pass for a good supply of fragments.
constexpr int dead_end_slots_max = 3;
// A listener's hardship is the cube of its shortfall from this many clean slots, so the worst-off rule.
constexpr float clean_slots_wanted = 19;
constexpr float shortfall_weight = 6.7F;
// A console keeps driving into collisions that nobody knows of yet, so it needs clean slots to spare.
constexpr float mobile_weight = 3;
// More together would take the slots of the relays that carry their commands away.
constexpr int post_consoles = 3;
// The order waits for every console, so a link from one counts as a neck.
constexpr int console_common_max = 3;
constexpr float hunger_weight = 1;
// A hungry listener's other neighbours are as hungry as itself, if some of its links are necks.
constexpr float hungry_peer_worth = 0.4F;
// Every link wants a clean slot or two; a neck's links want more.
constexpr float link_weight = 1;
constexpr float neck_common = 8;
// A node that few can hear cannot say what it lacks, and starves however much it receives.
constexpr float unheard_price = 300;
// At moderate load only forwarders send, and listeners should do well then too.
constexpr float backbone_weight = 0.4F;
// Weak neighbours show that frames carry further than they can be read, so that each slot harms strangers.
// The price must not follow the local hardship, or those who serve a starving listener would pay most.
constexpr float weak_link_price = 1200;
// Only hunger shows the listeners that those strangers drown out.
constexpr float weak_link_hunger_weight = 2;
// A console's links are soon stale, and the order waits for each of them.
constexpr float mobile_price_share = 0.2F;
// With every slot in use, far senders are this much louder than chance_against() allows for.
constexpr float full_load_din = 3;
constexpr float open_chance = 0.05F;

bool has(SlotSet slots, int slot) {
    return (slots >> slot & 1U) != 0;
}

// One listener's slots, with the chooser silent in each and with it sending.
class Listener {
public:
    // If the chooser is not among the links, it is the listener.
    Listener(const Hello& hello, SlotSet deaf, NodeId chooser, float weight, bool steep = false)
        : weight_(weight), steep_(steep) {
        const std::vector<Link>& links = hello.links;
        pocket_ = steep && hello.pocket ? static_cast<float>(*hello.pocket) : 1000;
        const bool is_supplied = hello.hunger > 0 && std::ranges::count(links, 0, &Link::common) > 0;
        std::array<float, cycle_slots> total{};
        std::array<float, cycle_slots> strongest{};
        bonus_ = KNOB(FEW, 4) * std::max(0.F, 3 - static_cast<float>(links.size()));
        shift_ = hello.claims_heard > 0 ? KNOB(CW, 0) : 0;
        Outcome mine;
        for (std::size_t index = 0; index < links.size(); ++index) {
            const Link& link = links[index];
            const float power = power_of(link.signal_db);
            const float narrowness = neck_common / static_cast<float>(2 + link.common);
            link_weights_[index] =
                (KNOB(FN,0) > 0 ? link.worth : 1) * link_weight * narrowness * narrowness * narrowness * chance_against(power, 0);
            link_hardship_ += 2 * link_weights_[index];
            necks_ |= link.common == 0 && KNOB(NS, 0) > 0 ? std::uint64_t{1} << index : 0;
            suppliers_ |= link.supplier ? std::uint64_t{1} << index : 0;
            link_worths_[index] = is_supplied ? (link.common > 0 ? hungry_peer_worth : 1) : link.worth;
            if (link.from == chooser) {
                mine = {index, power};
                chooser_link_ = index;
                continue;
            }
            for (SlotSet left = link.schedule.slots; left != 0; left &= left - 1) {
                const int slot = std::countr_zero(left);
                total[slot] += power;
                if (power > strongest[slot]) {
                    strongest[slot] = power;
                    silent_[slot].link = index;
                }
            }
        }
        for (int slot = 0; slot < cycle_slots; ++slot) {
            if (has(deaf | hello.spoilt, slot)) {
                continue;
            }
            total[slot] += full_load_din;
            const float others = total[slot] - strongest[slot];
            silent_[slot].chance = chance_against(strongest[slot], others);
            count(silent_[slot], 1);
            if (mine.chance > strongest[slot]) {
                sending_[slot] = {mine.link, chance_against(mine.chance, total[slot])};
                open_ |= sending_[slot].chance > open_chance ? SlotSet{1} << slot : 0;
            } else if (mine.chance > 0) {
                sending_[slot] = {silent_[slot].link, chance_against(strongest[slot], others + mine.chance)};
            }
        }
    }

    [[nodiscard]] float hardship() const {
        if (steep_) {
            // The mesh goes at the pace of its worst listener, so little else may count.
            const auto want = [&](float clean) {
                const float ratio = (KNOB(WANT, 20) - shift_ + 4) / (std::max(clean, KNOB(KNEE, 8)) + 4);
                const float cube = ratio * ratio * ratio;
                const float power = KNOB(STEEP, 12) > 9 ? cube * cube * cube * cube : cube * cube;
                return KNOB(SW, 3) * power * (1 + 0.5F * std::max(0.F, KNOB(KNEE, 8) - clean));
            };
            float necks = 0;
            for (auto left = necks_; left != 0; left &= left - 1) {
                necks += want(KNOB(NS, 0) + KNOB(NM, 1) * clean_by_link_[std::countr_zero(left)]);
            }
            return weight_ * (necks + want(clean_ + bonus_) + (pocket_ < 500 ? KNOB(PW, 1) * want(pocket_) : 0) +
                              KNOB(LW, 6) * link_hardship_);
        }
        const float shortfall = clean_slots_wanted / (clean_ + 1);
        return weight_ * (shortfall_weight * shortfall * shortfall * shortfall + link_hardship_);
    }

    // The slots in which the chooser would get through.
    [[nodiscard]] SlotSet open() const { return open_; }

    // The chance that it hears the chooser in some slot, roughly.
    [[nodiscard]] float hears_chooser() const { return std::min(1.F, clean_by_link_[chooser_link_]); }

    void set_sending(int slot, bool sending) {
        count(sending ? silent_[slot] : sending_[slot], -1);
        count(sending ? sending_[slot] : silent_[slot], 1);
    }

private:
    struct Outcome {
        std::size_t link = 0;
        float chance = 0;
    };

    void count(Outcome outcome, float sign) {
        float& clean = clean_by_link_[outcome.link];
        const float before = clean;
        clean += sign * outcome.chance;
        clean_ += sign * outcome.chance * link_worths_[outcome.link];
        pocket_ += (suppliers_ >> outcome.link & 1U) != 0 ? sign * outcome.chance : 0;
        link_hardship_ += 2 * link_weights_[outcome.link] * (before - clean) / ((before + 1) * (clean + 1));
    }

    std::array<Outcome, cycle_slots> silent_{};
    std::array<Outcome, cycle_slots> sending_{};
    std::array<float, neighbours_max + 1> link_weights_{};
    std::array<float, neighbours_max + 1> link_worths_{};  // of a clean slot
    std::array<float, neighbours_max + 2> clean_by_link_{};
    SlotSet open_ = 0;
    std::size_t chooser_link_ = neighbours_max + 1;
    float clean_ = 0;
    float pocket_ = 0;
    std::uint64_t suppliers_ = 0;
    std::uint64_t necks_ = 0;
 float bonus_ = 0; float shift_ = 0;
    float link_hardship_ = 0;
    float weight_;
    bool steep_;
};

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
    SlotGame(const Neighbours& neighbours, const Hello& own, float haste, SlotSet fixed)
        : neighbours_(neighbours),
          own_(own),
          consoles_(neighbours.mobile_count() + (own.mobile ? 1 : 0)),
          fixed_(fixed),
          chosen_(own.schedule.slots) {
        listeners_.reserve(2 * (neighbours.count() + 1));
        add(own, 0);
        for (const Neighbour& neighbour : neighbours.table()) {
            if (neighbour.hello && !neighbour.is_follower()) {
                add(refreshed(neighbour), neighbour.hello->schedule.slots);
            }
        }
        const auto count = static_cast<float>(1 + neighbours.count());
        usual_ /= count;
        for (const Listener& listener : listeners_) {
            useful_ |= listener.open();
        }
        wait_price_ = haste;
        slot_price_ = KNOB(WPRICE, 1) * weak_link_price * (own.mobile ? mobile_price_share : 1) *
                          neighbours.weak_share() +
                      KNOB(SLOT_PRICE, 0.3F);
    }

    [[nodiscard]] float hardship(SlotSet chosen) {
        chosen |= fixed_;
        float sum = wait_price_ * mean_wait(chosen & useful_) +
                    slot_price_ * static_cast<float>(std::popcount(chosen));
        for (Listener& listener : listeners_) {
            change(listener, chosen_, chosen);
            sum += listener.hardship();
        }
        chosen_ = chosen;
        float audience = 0;
        for (std::size_t index = 0; index < listeners_.size(); index += own_.schedule.forwarder ? 2 : 1) {
            audience += listeners_[index].hears_chooser();
        }
        return sum + unheard_price / ((1 + audience) * (1 + audience));
    }
    // Slots that reach somebody. One that is already jammed for all harms nobody further, so without this
    // test every node of a tight cluster would pile into it.
    [[nodiscard]] bool has_weak_links() const { return neighbours_.has_weak_links(); }
    [[nodiscard]] SlotSet useful() const { return useful_; }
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

    static void change(Listener& listener, SlotSet from, SlotSet to) {
        for (SlotSet left = from ^ to; left != 0; left &= left - 1) {
            listener.set_sending(std::countr_zero(left), has(to, std::countr_zero(left)));
        }
    }

    [[nodiscard]] bool is_console(NodeId node) const {
        const Neighbour* const known = neighbours_.find(node);
        return node == neighbours_.self() ? own_.mobile : known != nullptr && known->is_mobile();
    }

    void add(Hello hello, SlotSet deaf) {
        for (Link& link : hello.links) {
            if (consoles_ > 0 && !hello.mobile && is_console(link.from)) {
                link.common = std::min(link.common, neighbours_.has_weak_links() || consoles_ >= 8
                                                        ? console_common_max
                                                        : static_cast<int>(KNOB(CCOMMON, 1)));
            }
        }
        const float weight = (hello.mobile && consoles_ <= post_consoles ? mobile_weight : 1) +
                             (neighbours_.has_weak_links() ? weak_link_hunger_weight : hunger_weight) *
                                 static_cast<float>(hello.hunger);
        change(listeners_.emplace_back(hello, deaf, neighbours_.self(), weight,
                                       KNOB(ONEGAME, 0) > 0 || !neighbours_.has_weak_links()),
               0, chosen_);
        usual_ += std::min(KNOB(USUAL, 1e9F), listeners_.back().hardship());
        if (own_.schedule.forwarder) {
            std::erase_if(hello.links, [](const Link& link) { return !link.schedule.forwarder; });
            deaf = hello.schedule.forwarder ? deaf : 0;
            change(listeners_.emplace_back(hello, deaf, neighbours_.self(),
                                           neighbours_.has_weak_links() ? backbone_weight : KNOB(BW, 0.1F)),
                   0, chosen_);
        }
    }

    const Neighbours& neighbours_;
    const Hello& own_;
    std::ptrdiff_t consoles_;  // the chooser and its neighbours
    SlotSet fixed_;
    SlotSet chosen_;
    SlotSet useful_ = 0;
    std::vector<Listener> listeners_;
    float usual_ = 0;
    float wait_price_ = 0;
    float slot_price_ = 0;
};

SlotSet sole_slots(const Neighbours& neighbours) {
    SlotSet sole = 0;
    for (const Neighbour& neighbour : neighbours.table()) {
        sole |= neighbour.hello && std::has_single_bit(neighbour.hello->schedule.slots)
                    ? neighbour.hello->schedule.slots
                    : 0;
    }
    return sole;
}

// When every slot is taken, none will ever be offered. So a node that reaches nobody moves in on the
// neighbour with the most slots, which then finds that one useless and gives it up.
SlotSet claimed(const Neighbours& neighbours, SlotSet own, SlotSet allowed, Random& random) {
    SlotSet rich = 0;
    SlotSet taken = 0;
    SlotSet shared = ~allowed | sole_slots(neighbours);
    for (const Neighbour& neighbour : neighbours.table()) {
        const SlotSet theirs = neighbour.hello ? neighbour.hello->schedule.slots : 0;
        rich = std::popcount(theirs) > std::popcount(rich) ? theirs : rich;
        shared |= taken & theirs;
        taken |= theirs;
    }
    const bool awaits_its_claim = (own & taken & ~shared) != 0;
    return awaits_its_claim || (rich & ~shared) == 0 ? own : one_of(rich & ~shared, random);
}

struct Bounds {
    SlotSet allowed = 0;
    int count_min = 0;
    int count_max = 0;
};

// Takes, drops and moves slots at random. Returns where that led, and by how much the hardship fell.
std::pair<SlotSet, float> search(SlotGame& game, SlotSet best, Bounds bounds, float daring, Random& random) {
    const float before = game.hardship(best);
    float lowest = before;
    // One change a turn, so that few are made on stale news.
    if (KNOB(ONEGAME, 0) > 0 || !game.has_weak_links()) {
        const SlotSet start = best;
        float found = before;
        for (int attempt = 0; attempt < static_cast<int>(KNOB(TRIES, tries)); ++attempt) {
            const SlotSet taken =
                attempt % 4 == 0 || start == bounds.allowed ? 0 : one_of(bounds.allowed & ~start, random);
            const SlotSet dropped = attempt % 4 == 1 ? 0 : one_of(start, random);
            const SlotSet tried = (start | taken) & ~dropped;
            if (std::popcount(tried) < bounds.count_min || std::popcount(tried) > bounds.count_max) {
                continue;
            }
            const float slack = daring * game.usual_hardship() * static_cast<float>(random.fraction());
            if (const float hardship = game.hardship(tried); hardship - slack < lowest) {
                best = tried;
                lowest = hardship - slack;
                found = hardship;
            }
        }
        return {best, before - found};
    }
    for (int attempt = 0; attempt < static_cast<int>(KNOB(TRIES, tries)); ++attempt) {
        const SlotSet taken =
            attempt % 4 == 0 || best == bounds.allowed ? 0 : one_of(bounds.allowed & ~best, random);
        const SlotSet dropped = attempt % 4 == 1 ? 0 : one_of(best, random);
        const SlotSet tried = (best | taken) & ~dropped;
        if (std::popcount(tried) < bounds.count_min || std::popcount(tried) > bounds.count_max) {
            continue;
        }
        const float slack = daring * game.usual_hardship() * static_cast<float>(random.fraction());
        if (const float hardship = game.hardship(tried); hardship < lowest + slack) {
            best = tried;
            lowest = hardship;
        }
    }
    return {best, before - lowest};
}

}  // namespace

SlotSet one_of(SlotSet slots, Random& random) {
    for (auto skipped = random.below(std::popcount(slots)); skipped > 0; --skipped) {
        slots &= slots - 1;
    }
    return slots & -slots;
}

SlotSet choose_slots(const Neighbours& neighbours, const Hello& own, SlotWishes wishes, Random& random) {
    SlotGame game{neighbours, own, wishes.haste, wishes.fixed};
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
    if (wishes.haste > 0 && count_min == 1 && (best & useful) == 0) {
        return useful != 0 ? one_of(useful, random) : claimed(neighbours, best, allowed, random);
    }
    // Growing slowly keeps nodes that choose at the same moment from all taking the same free slots.
    const Bounds bounds{allowed, count_min, std::min(ration, std::popcount(best) + 2)};
    const auto [found, gain] = search(game, best, bounds, wishes.daring, random);
    return best != old || gain > (wishes.inertia - wishes.daring) * game.usual_hardship() ? found : old;
}

}  // namespace emberline
