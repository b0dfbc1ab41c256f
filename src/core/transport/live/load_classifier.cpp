#include "core/transport/live/load_classifier.h"

#include "core/base/trial.h"
#include "core/transport/mac/reserved_slots.h"

namespace emberline {

using namespace std::chrono_literals;

namespace {

// From this load on the weakest nodes need every slot. Below it, mixing generations is quicker and cheaper.
constexpr float heavy_rate = 17;
// A load that is still climbing may well get there, and falling behind at its start is slow to mend.
constexpr float surge_rate = 12;
constexpr float surge_ratio = 1.6F;
constexpr int surge_backlog = 56;
constexpr std::uint64_t heavy_backlog = 40;
constexpr std::uint64_t in_service_fragments = 12;  // more than founding takes
constexpr float sparse_rate = 2;
constexpr Duration starving_time = 1s;

constexpr float hunger_memory_slots = 30;
constexpr float weak_link_rows_per_hunger = 2;  // rows come half as fast where frames spill
constexpr float rows_per_hunger = 4;
constexpr float roomy_rate_max = 8.5F;

// In dense spots and where frames spill, no slot is clean for all, so air runs out long before the budget.
constexpr float weak_link_busy_rate = 7;
constexpr float scarce_air_price = 1.5F;

constexpr float console_slots = 3;  // more would starve its neighbours when a burst begins
constexpr float post_slots = 12;    // for all the consoles that stand together
constexpr float slots_per_own_rate = 0.7F;

}  // namespace

LoadClassifier::LoadClassifier(const TransportContext& context, const Neighbours& neighbours,
                               const NackTimer& nack_timer)
    : order_(context.order),
      neighbours_(neighbours),
      nack_timer_(nack_timer),
      console_(context.config.role == Role::console),
      rate_estimator_(context.now),
      own_rate_estimator_(context.now) {}

void LoadClassifier::count(Instant now, int fragments, bool own) {
    fragments_ += fragments;
    rate_estimator_.count(now, fragments);
    own_rate_estimator_.count(now, own && console_ ? fragments : 0);
}

void LoadClassifier::update(Instant now, bool has_straggler, int lag) {
    // Heavy load's choice of generation counts on frequent reports and on knowing which slots collide. Where
    // frames spill, neither holds.
    heavy_ = !neighbours_.has_weak_links() && (is_loaded(now) || (KNOB(STRAG, 1) > 0 && has_straggler));
    hunger_ += ((heavy_ || neighbours_.has_weak_links() || is_starved(now) ? static_cast<float>(lag) : 0) -
                hunger_) /
               hunger_memory_slots;
}

bool LoadClassifier::is_loaded(Instant now) const {
    const float rate = rate_estimator_.quick_rate(now);
    return rate >= KNOB(HEAVY, heavy_rate) ||
           (KNOB(SURGE1, 1) > 0 && rate >= surge_rate && worst_backlog_ >= surge_backlog) ||
           (KNOB(SURGE2, 1) > 0 &&
            rate >= std::max(surge_rate, surge_ratio * rate_estimator_.steady_rate(now))) ||
           (order_.backlog() >= KNOB(HBACK, heavy_backlog) && !nack_timer_.is_stuck(now));
}

bool LoadClassifier::is_starved(Instant now) const {
    return nack_timer_.behind_for(now) > starving_time;
}

float LoadClassifier::price_min(Instant now) const {
    const bool is_scarce = neighbours_.is_dense() || (neighbours_.has_weak_links() &&
                                                      rate_estimator_.steady_rate(now) > weak_link_busy_rate);
    return is_scarce ? scarce_air_price : 0;
}

// A console needs slots for what it stamps, and spare ones for its clock and for those that turn out jammed.
// Heavy load leaves no room for spares, but in a dense spot a single slot would not get its fragments out.
int LoadClassifier::slots_needed(Instant now) const {
    const bool has_spares = console_ && (!heavy_ || neighbours_.is_dense());
    if (console_ && neighbours_.mobile_count() >= post_neighbours_min) {
        return 1;
    }
    const auto consoles_here = static_cast<float>(1 + neighbours_.mobile_count());
    const float least = has_spares ? std::min(console_slots, post_slots / consoles_here) : 0;
    return static_cast<int>(std::max({1.F, least, slots_per_own_rate * own_rate_estimator_.quick_rate(now)}));
}

bool LoadClassifier::has_room(Instant now) const {
    return rate_estimator_.steady_rate(now) < roomy_rate_max && !neighbours_.has_weak_links();
}

Load LoadClassifier::load(Instant now) const {
    return {.in_service = fragments_ >= in_service_fragments,
            .heavy = is_loaded(now),
            .sparse = rate_estimator_.steady_rate(now) < sparse_rate,
            .originates = order_.membership().voter_index_of(neighbours_.self()).has_value(),
            .slots_needed = slots_needed(now),
            .starved = is_starved(now),
            .hunger = std::min(hunger_max, static_cast<int>(hunger_ / (neighbours_.has_weak_links()
                                                                           ? weak_link_rows_per_hunger
                                                                           : rows_per_hunger)))};
}

}  // namespace emberline
