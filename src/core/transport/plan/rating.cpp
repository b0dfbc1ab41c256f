#include "core/transport/plan/rating.h"

#include "core/transport/plan/cut_search.h"

namespace emberline {

namespace {

constexpr float cycles_per_s =
    std::chrono::duration<float>{std::chrono::seconds{1}} / (cycle_slots * stamp_tick);
// A flow overrates a frame that several members hear, so sets are sought a little above the least rate.
constexpr float search_margin = 1.08F;
constexpr int searches = 2;

const Cuts::Cut& narrowest(const Cuts& cuts) {
    return *std::ranges::min_element(cuts.all(), {}, &Cuts::Cut::rate);
}

}  // namespace

Rating rate_schedule(const FieldModel& field, std::span<const SlotSet> slots, std::uint64_t work_max) {
    Rating rating;
    Coverage coverage{field};
    for (int node = 0; node < field.size(); ++node) {
        for (SlotSet left = slots[node]; left != 0; left &= left - 1) {
            coverage.toggle(node, std::countr_zero(left));
        }
        coverage.keep();
        if (!field.nodes[node].is_served) {
            rating.unserved.push_back(field.nodes[node].id);
        }
    }
    Cuts cuts{field, coverage, 1};
    if (cuts.all().empty()) {
        return rating;
    }
    std::vector<float> rates;
    std::ranges::transform(cuts.all(), std::back_inserter(rates), &Cuts::Cut::rate);
    std::ranges::sort(rates);
    rating.usual_rate = rates[rates.size() / 2] * cycles_per_s;

    Random random{Seed{0}};
    for (int search = 0; search < searches; ++search) {
        const float least = narrowest(cuts).rate();
        TightSets tight =
            find_tight_sets(field, coverage, search_margin * least, 1, work_max / searches, random);
        rating.work += tight.work;
        cuts.renew(std::move(tight.sets), least);
    }
    const Cuts::Cut& cut = narrowest(cuts);
    rating.rate = cut.rate() * cycles_per_s;
    for (const int node : cut.members) {
        rating.behind.push_back(field.nodes[node].id);
    }
    rating.work += cuts.work();
    return rating;
}

}  // namespace emberline
