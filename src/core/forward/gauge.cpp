#include "core/forward/gauge.h"

namespace emberline {

using namespace std::chrono_literals;

namespace {

// From this load on the weakest nodes need every slot. Below it, mixing batches is quicker and cheaper.
constexpr float heavy_rate = 17;
// A load that is still climbing may well get there, and falling behind at its start is slow to mend.
constexpr float surge_rate = 12;
constexpr float surge_ratio = 1.6F;
constexpr int surge_backlog = 56;
constexpr std::uint64_t heavy_backlog = 40;
constexpr std::uint64_t in_service_pieces = 12;  // more than founding takes
constexpr float sparse_rate = 2;
constexpr Duration starving_time = 1s;

constexpr float hunger_memory_slots = 30;
constexpr float spill_rows_per_hunger = 2;  // rows come half as fast where frames spill
constexpr float rows_per_hunger = 4;
constexpr float roomy_rate_max = 8.5F;
constexpr float console_slots = 6;  // more would starve its neighbours when a burst begins
// Even where slots are rationed, a console that stamps often gets more than one.
constexpr float console_slots_min = 1.6F;
constexpr float own_steady_slots = 0.9F;
constexpr float post_slots = 26;  // for all the consoles that stand together
constexpr float slots_per_own_rate = 0.7F;

}  // namespace

Gauge::Gauge(const TransportContext& context, const Neighbours& neighbours, const Shortfall& shortfall)
    : order_(context.order),
      neighbours_(neighbours),
      shortfall_(shortfall),
      console_(context.config.role == Role::console),
      tempo_(context.now),
      own_tempo_(context.now) {}

void Gauge::count(Instant now, int pieces, bool own) {
    pieces_ += pieces;
    tempo_.count(now, pieces);
    own_tempo_.count(now, own && console_ ? pieces : 0);
}

void Gauge::update(Instant now, bool has_straggler, int lag) {
    heavy_ = is_loaded(now) || has_straggler;
    hunger_ +=
        ((heavy_ || neighbours_.spills() ? static_cast<float>(lag) : 0) - hunger_) / hunger_memory_slots;
}

bool Gauge::is_loaded(Instant now) const {
    const float rate = tempo_.quick_rate(now);
    return rate >= heavy_rate || (rate >= surge_rate && worst_backlog_ >= surge_backlog) ||
           rate >= std::max(surge_rate, surge_ratio * tempo_.steady_rate(now)) ||
           (order_.backlog() >= heavy_backlog && !shortfall_.is_stuck(now));
}

// Everything that a console stamps must cross its first hop, in slots that it chose on a map that its own
// driving keeps making stale. So it owns spare ones, while the air has room for them.
int Gauge::slots_needed(Instant now) const {
    const float own = slots_per_own_rate * own_tempo_.quick_rate(now);
    const auto consoles_here = 1 + neighbours_.mobile_count();
    const float spare = console_ && !heavy_ && !neighbours_.is_dense()
                            ? std::min(console_slots, post_slots / static_cast<float>(consoles_here))
                            : 1;
    const float rationed =
        std::min(console_slots, console_slots_min + own_steady_slots * own_tempo_.steady_rate(now));
    const float least = console_ && !heavy_ && !neighbours_.is_crowded() ? rationed : 1;
    return static_cast<int>(std::max({least, own, spare}));
}

bool Gauge::has_room(Instant now) const {
    return tempo_.steady_rate(now) < roomy_rate_max && !neighbours_.spills();
}

Load Gauge::load(Instant now) const {
    return {.in_service = pieces_ >= in_service_pieces,
            .heavy = is_loaded(now),
            .sparse = tempo_.steady_rate(now) < sparse_rate,
            .originates = std::ranges::count(order_.lineup().seats, neighbours_.self()) > 0,
            .slots_needed = slots_needed(now),
            .starved = shortfall_.behind_for(now) > starving_time,
            .hunger = std::min(
                hunger_max,
                static_cast<int>(hunger_ / (neighbours_.spills() ? spill_rows_per_hunger : rows_per_hunger))),
            .berths = berths_around(order_.lineup(), neighbours_)};
}

}  // namespace emberline
