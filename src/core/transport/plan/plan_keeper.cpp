#include "core/transport/plan/plan_keeper.h"

#include "core/transport/plan/plan_codec.h"

namespace emberline {

using namespace std::chrono_literals;

namespace {

constexpr Duration look_gap = 10s;
constexpr Duration meeting_time = 100s;  // after a boot, until it has heard all its neighbours
constexpr std::ptrdiff_t changes_min = 4;
constexpr std::ptrdiff_t neighbours_per_change = 3;

}  // namespace

void PlanKeeper::tend(Instant now, const GossipStore& notices) {
    if (std::exchange(notices_digest_, notices.digest()) != notices.digest()) {
        read_pages(notices);
    }
    if (plan_.summary.number == 0 || now < std::max(next_look_, booted_ + look_gap) ||
        neighbours_.is_mobile() || neighbours_.is_follower() || neighbours_.is_crowded()) {
        return;
    }
    next_look_ = now + look_gap;
    if (now - booted_ < meeting_time) {
        if (is_resumed_ && !neighbours_.is_as_remembered()) {
            plan_.slots = 0;
            plan_.summary.is_outdated = true;
        }
    } else if (!planned_among_) {
        planned_among_ = company();
    } else if (has_company_changed()) {
        plan_.summary.is_outdated = true;
    }
}

void PlanKeeper::hear(const PlanSummary& summary) {
    if (summary <= plan_.summary) {
        return;
    }
    plan_.summary.is_outdated = summary.is_outdated;
    if (summary != plan_.summary) {
        plan_ = {.summary = summary};
        is_resumed_ = false;
        planned_among_.reset();
    }
}

void PlanKeeper::read_pages(const GossipStore& notices) {
    for (auto next = notices.notices().lower_bound({.topic = Topic::slot_plan});
         next != notices.notices().end() && next->first.topic == Topic::slot_plan; ++next) {
        if (std::optional<FieldPlan> page = read_plan_page(next->second)) {
            hear(page->summary);
            page->summary.is_outdated = plan_.summary.is_outdated;
            if (page->summary == plan_.summary && page->slots.contains(neighbours_.self())) {
                plan_.slots = page->slots.at(neighbours_.self());
            }
        }
    }
}

PlanKeeper::Company PlanKeeper::company() const {
    Company company;
    for (const Neighbour& one : neighbours_.table()) {
        company.all.push_back(one.id);
        if (one.hello && !one.is_mobile() && one.signal_db >= sure_signal_db) {
            company.sure.push_back(one.id);
        }
    }
    return company;
}

// As after a fire, a drop or a cut.
bool PlanKeeper::has_company_changed() const {
    const auto missing = [](const Company& of, const Company& in) {
        return std::ranges::count_if(of.sure, [&](NodeId id) { return std::ranges::count(in.all, id) == 0; });
    };
    const Company present = company();
    return missing(*planned_among_, present) + missing(present, *planned_among_) >=
           std::max(changes_min, std::ssize(planned_among_->sure) / neighbours_per_change);
}

}  // namespace emberline
